package fileowner

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestConcurrentCreatorsAllKeepTheOwner(t *testing.T) {
	const roundCount, creatorCount = 200, 4
	root := t.TempDir()
	if os.Geteuid() == rootID {
		require.NoError(t, os.Chown(root, 900, 900))
	}
	for round := range roundCount {
		directory := filepath.Join(root, strconv.Itoa(round))
		var creators errgroup.Group
		for index := range creatorCount {
			creators.Go(func() error {
				return errors.Join(MakeDirectories(directory, 0o700), WriteFile(filepath.Join(directory, strconv.Itoa(index)), nil, 0o600))
			})
		}
		require.NoError(t, creators.Wait())
		for index := range creatorCount {
			require.Equal(t, "owner", findOwner(filepath.Join(directory, strconv.Itoa(index))), findOwner(root))
		}
	}
	entries, err := os.ReadDir(root)
	require.NoError(t, err)
	require.Equal(t, "directory count", len(entries), roundCount)
}

// A user who owns an element of the path can point it at root's directory for the creation, and at their own afterwards.
func TestLinkThatChangesAfterTheCreationTransfersNoFile(t *testing.T) {
	rootDirectory, userDirectory, link := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "link")
	if os.Geteuid() == rootID {
		require.NoError(t, os.Chown(userDirectory, 900, 900))
	}
	require.NoError(t, os.Symlink(rootDirectory, link))
	file, err := os.Create(filepath.Join(link, "temporary"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, errors.Join(os.Remove(link), os.Symlink(userDirectory, link), os.WriteFile(file.Name(), nil, 0o600)))
	Inherit(file, filepath.Join(link, "config.json"))
	require.Equal(t, "owner", findOwner(filepath.Join(rootDirectory, "temporary")), findOwner(rootDirectory))
}
