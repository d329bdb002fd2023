package storage

import (
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// The test is not parallel, because it changes a limit of the process.
func TestFilePoolFitsALowDescriptorLimit(t *testing.T) {
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: original.Max}))
	drawn := drawLimits()
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original))
	require.Equal(t, "maxOpenFileCount", drawn.maxOpenFileCount, 128)
}
