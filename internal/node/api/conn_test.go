package api

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestNewStreamsLetOtherGoroutinesRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	policy := admission.NewPolicy(admission.Config{})
	policy.GetAccount("bystander").RecordActivity(time.Now())
	conn := NewMeteredConn(nil, policy.GetAccount("flooder"), 0)
	require.NoError(t, conn.admitInput([]byte(http2Preface)))
	var hasRun atomic.Bool
	go hasRun.Store(true)
	for index := range byte(100) {
		require.NoError(t, conn.admitInput([]byte{0, 0, 0, frameTypeHeaders, 0, 0, 0, 0, 2*index + 1}))
	}
	require.Equal(t, "whether the other goroutine has run", hasRun.Load(), true)
}
