package node

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestOnlyDescriptorsAndMemoryBoundTheClients(t *testing.T) {
	for _, test := range []struct {
		descriptorShare int
		memoryBytes     uint64
		expected        connectionLimit
	}{
		{30000, 4 << 30, connectionLimit{30000, "three quarters of its file descriptors"}},
		{196608, 256 << 20, connectionLimit{10922, "one per 24 KiB of its 256 MiB of memory"}},
		{0, 600 << 20, connectionLimit{25600, "one per 24 KiB of its 600 MiB of memory"}},
	} {
		limit := chooseConnectionLimit(test.descriptorShare, test.memoryBytes)
		require.Equal(t, "the limit", limit, test.expected)
		policy, admittedCount := newPolicy(limit, 1), 0
		for policy.GetAccount(fmt.Sprint("service-", admittedCount)).Acquire(admission.Connections, 1) {
			admittedCount++
		}
		require.Equal(t, "the admitted clients", admittedCount, test.expected.count)
	}
}
