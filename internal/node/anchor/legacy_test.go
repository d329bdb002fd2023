package anchor

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

var (
	owner        = host.Identity{GenesisHash: [32]byte{1, 2, 3, 4}, Node: 7}
	olderValue   = wire.Progress{Incarnation: 3, Position: 100}
	newerValue   = wire.Progress{Incarnation: 3, Position: 200}
	validContent = slices.Concat(encodeRecord(legacyVersion, owner, newerValue), encodeRecord(legacyVersion, owner, olderValue))
)

// writeFiles returns the path of the anchor file. The keys of files are suffixes of that path.
func writeFiles(t *testing.T, files map[string][]byte) string {
	path := filepath.Join(t.TempDir(), "anchor.bin")
	for suffix, content := range files {
		require.NoError(t, os.WriteFile(path+suffix, content, 0o600))
	}
	return path
}

func TestLegacyFileHasItsHighestValueAndItsOwnMarkers(t *testing.T) {
	damaged := bytes.Clone(validContent)
	damaged[positionOffset] ^= 1
	marker := wire.Progress{Incarnation: 4, Position: 5}
	for name, test := range map[string]struct {
		files    map[string][]byte
		expected []wire.Progress
	}{
		"missing":      {nil, nil},
		"intact":       {map[string][]byte{"": validContent}, []wire.Progress{newerValue}},
		"damaged copy": {map[string][]byte{"": damaged}, []wire.Progress{olderValue}},
		"markers":      {map[string][]byte{"": validContent, ".01020304-7.4-5": nil, ".01020304-8.9-9": nil, ".01020304-7.earlier-v1": nil}, []wire.Progress{newerValue, marker}},
		"empty":        {map[string][]byte{"": nil, ".01020304-7.4-5": nil}, []wire.Progress{marker}},
	} {
		file, err := ReadLegacyFile(writeFiles(t, test.files), owner)
		require.NoError(t, err)
		require.Equal(t, name+": values", file.Values, test.expected)
		require.Equal(t, name+": IsRetired", file.IsRetired, false)
	}
}

func TestLegacyFileOfAnotherOwnerOrVersionIsRefused(t *testing.T) {
	for expected, content := range map[string][]byte{
		"belongs to node-8": encodeRecord(legacyVersion, host.Identity{GenesisHash: owner.GenesisHash, Node: 8}, newerValue),
		"of another mesh":   encodeRecord(legacyVersion, host.Identity{Node: owner.Node}, newerValue),
		"format version 3":  encodeRecord(retiredVersion+1, owner, newerValue),
	} {
		if _, err := ReadLegacyFile(writeFiles(t, map[string][]byte{"": content}), owner); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one with %q", err, expected)
		}
	}
}

func TestRetireLeavesOnlyARetiredFile(t *testing.T) {
	path := writeFiles(t, map[string][]byte{"": validContent, ".01020304-7.4-5": nil, ".01020304-7.earlier-v1": nil})
	file, err := ReadLegacyFile(path, owner)
	require.NoError(t, err)
	require.NoError(t, file.Retire())
	file, err = ReadLegacyFile(path, owner)
	require.NoError(t, err)
	require.Equal(t, "the file is retired, without values", file.IsRetired && len(file.Values) == 0, true)
	paths, err := filepath.Glob(path + "*")
	require.NoError(t, err)
	require.Equal(t, "files", paths, []string{path})
}

func TestRetireChangesNoOtherFile(t *testing.T) {
	path := writeFiles(t, map[string][]byte{"": []byte("a file that a wrong anchorPath names")})
	file, err := ReadLegacyFile(path, owner)
	require.NoError(t, err)
	require.NoError(t, file.Retire())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "content", string(content), "a file that a wrong anchorPath names")
}
