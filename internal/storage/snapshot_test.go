package storage

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const snapshotRecordCount = 300

// writeSnapshot returns a closed store with sealed segments and runs.
func writeSnapshot(t *testing.T) (directory string) {
	t.Helper()
	directory, load := filepath.Join(t.TempDir(), "data"), newWorkload(1, 100)
	require.NoError(t, Format(directory))
	store := openStore(t, directory, nil, &smallLimits)
	for round := range snapshotRecordCount {
		if load.putValue(store, Key{Space: 1, Round: uint64(round)}, 1000); round%10 == 9 {
			require.NoError(t, load.commitPuts(store))
		}
	}
	store.closeStore()
	return directory
}

func readFileContents(t *testing.T, directory string) map[string]string {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	contents := map[string]string{}
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		require.NoError(t, err)
		contents[entry.Name()] = string(content)
	}
	return contents
}

// verifyUnchangedSnapshot ends the test if VerifySnapshot changes a file.
func verifyUnchangedSnapshot(t *testing.T, directory string) (keyCount int, err error) {
	t.Helper()
	before, keys := readFileContents(t, directory), map[Key]bool{}
	err = VerifySnapshot(directory, func(key Key, _ []byte) error {
		keys[key] = true
		return nil
	})
	require.Equal(t, "files are unchanged", maps.Equal(readFileContents(t, directory), before), true)
	return len(keys), err
}

func TestVerifySnapshotIgnoresATornBatchAndKeepsIt(t *testing.T) {
	directory := writeSnapshot(t)
	var active string
	for name := range readFileContents(t, directory) {
		if _, isSegment := parseSegmentName(name); isSegment {
			active = max(active, name)
		}
	}
	for _, tail := range []string{"", strings.Repeat("torn", 100)} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, active), []byte(readFileContents(t, directory)[active]+tail), 0o600))
		keyCount, err := verifyUnchangedSnapshot(t, directory)
		require.NoError(t, err)
		require.Equal(t, "key count", keyCount, snapshotRecordCount)
	}
}

func TestVerifySnapshotFindsDamageInEveryFile(t *testing.T) {
	directory := writeSnapshot(t)
	contents := readFileContents(t, directory)
	require.Equal(t, "the store has several segments and a run", len(contents) > 3, true)
	for name, content := range contents {
		if content == "" {
			continue
		}
		path, flipped := filepath.Join(directory, name), []byte(content)
		flipped[min(40, len(content)-1)] ^= 1
		for damage, apply := range map[string]func() error{
			"a flipped bit": func() error { return os.WriteFile(path, flipped, 0o600) },
			"a truncation":  func() error { return os.Truncate(path, int64(len(content)/8)) },
			"a deletion":    func() error { return os.Remove(path) },
		} {
			require.NoError(t, apply())
			if _, err := verifyUnchangedSnapshot(t, directory); !errors.Is(err, ErrCorrupt) {
				t.Errorf("the error after %s of %s is %v, expected ErrCorrupt", damage, name, err)
			}
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		}
	}
}
