package testlock

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestOnlyPackagesOfOneSharingClassRunTogether(t *testing.T) {
	classes := []Class{Shared, Faults, Exclusive}
	for _, running := range classes {
		for _, next := range classes {
			directory := t.TempDir()
			first, second := flock.New(filepath.Join(directory, string(running))), flock.New(filepath.Join(directory, string(next)))
			requireLock := func(class Class, lock *flock.Flock, expected bool) {
				isLocked, err := tryLock(directory, class, lock)
				require.NoError(t, err)
				require.Equal(t, fmt.Sprintf("lock of %s, with %s first", class, running), isLocked, expected)
			}
			requireLock(running, first, true)
			requireLock(next, second, running == next && next != Exclusive)
			require.NoError(t, second.Unlock())
			require.NoError(t, first.Unlock())
			requireLock(next, second, true)
			require.NoError(t, second.Unlock())
		}
	}
}
