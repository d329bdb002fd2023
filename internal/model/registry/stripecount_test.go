package registry_test

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// Released logs omit the default, so another value would move their keys to groups without their records.
func TestDefaultStripeCountIsThatOfReleasedLogs(t *testing.T) {
	require.Equal(t, "DefaultStripeCount", registry.DefaultStripeCount, 48)
}
