package anchor

import (
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

var (
	owner  = host.Identity{GenesisHash: [32]byte{1, 2}, Node: 3}
	logger = slog.New(slog.DiscardHandler)
)

func openFile(t testing.TB, path string) *File {
	t.Helper()
	file, err := Open(path, owner, logger)
	require.NoError(t, err)
	return file
}

// buildContent returns an anchor to which incarnation 7 has written positions.
func buildContent(t *testing.T, positions ...storage.Position) []byte {
	path := filepath.Join(t.TempDir(), "anchor")
	file := openFile(t, path)
	for _, position := range positions {
		require.NoError(t, file.Write(wire.Progress{Incarnation: 7, Position: position}))
	}
	content, err := os.ReadFile(path) // before Close, as after a kill
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return content
}

func writeContent(t *testing.T, content []byte) (path string) {
	path = filepath.Join(t.TempDir(), "anchor")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func readPosition(t *testing.T, content []byte) storage.Position {
	t.Helper()
	file, err := Open(writeContent(t, content), owner, logger)
	require.NoError(t, err)
	defer file.file.Close()
	progress, err := file.Read()
	require.NoError(t, err)
	return progress.Position
}

func TestFormatIsStable(t *testing.T) {
	expected := hex.EncodeToString([]byte("qcmeshan")) + "01000000" + "03000000" + "0102" + strings.Repeat("00", 30) + "0700000000000000" + "0900000000000000"
	if actual := hex.EncodeToString(buildContent(t, 9, 9)); len(actual) != 2*136 || !strings.Contains(actual, expected) {
		t.Errorf("content is %s, expected 136 bytes that contain %s", actual, expected)
	}
}

func TestAnchorIsNeverLowered(t *testing.T) {
	if position := readPosition(t, buildContent(t, 10, 30, 20, 5)); position != 30 {
		t.Errorf("position is %d, expected 30", position)
	}
}

func TestInterruptedWriteKeepsThePreviousValue(t *testing.T) {
	before, after := buildContent(t, 10, 20), buildContent(t, 10, 20, 30)
	for length := range len(after) {
		if position := readPosition(t, slices.Concat(after[:length], before[length:])); position != 20 && position != 30 {
			t.Fatalf("position after %d new bytes is %d, expected 20 or 30", length, position)
		}
	}
}

func TestDamageNeverRaisesTheAnchor(t *testing.T) {
	content := buildContent(t, 10, 20)
	for offset := range content {
		damaged := slices.Clone(content)
		damaged[offset] ^= 0x40
		if position := readPosition(t, damaged); position != 10 && position != 20 {
			t.Fatalf("position with damage at offset %d is %d, expected 10 or 20", offset, position)
		}
		if position := readPosition(t, content[:offset]); !slices.Contains([]storage.Position{0, 10, 20}, position) {
			t.Fatalf("position of the first %d bytes is %d, expected 0, 10 or 20", offset, position)
		}
	}
}

func TestForeignFileIsRefusedAndUnchanged(t *testing.T) {
	content := buildContent(t, 10)
	newer := slices.Clone(content)
	newer[versionOffset]++
	binary.LittleEndian.PutUint32(newer[checksumOffset:], crc32.Checksum(newer[:checksumOffset], checksumTable))
	for _, test := range []struct {
		content  []byte
		opener   host.Identity
		expected string
	}{
		{content, host.Identity{GenesisHash: owner.GenesisHash, Node: 4}, "belongs to node-3, expected node-4"},
		{content, host.Identity{Node: owner.Node}, "another mesh"},
		{newer, owner, "format version 2"},
		{[]byte("-----BEGIN PRIVATE KEY-----"), owner, "not an anchor"},
	} {
		path := writeContent(t, test.content)
		if _, err := Open(path, test.opener, logger); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected it to contain %q", err, test.expected)
		}
		if actual, _ := os.ReadFile(path); !slices.Equal(actual, test.content) {
			t.Errorf("the file that was refused with %q has changed", test.expected)
		}
	}
}

func TestTruncationWhileOpenIsAnError(t *testing.T) {
	path := writeContent(t, nil)
	file := openFile(t, path)
	defer file.Close()
	require.NoError(t, os.Truncate(path, 0))
	if err := file.Write(wire.Progress{Incarnation: 1}); err == nil || !strings.Contains(err.Error(), "truncated") {
		t.Errorf("error is %v, expected a truncated anchor", err)
	}
}

func TestReadSeesAValueThatThisProcessDidNotWrite(t *testing.T) {
	path := writeContent(t, buildContent(t, 10))
	file := openFile(t, path)
	defer file.Close()
	require.NoError(t, os.WriteFile(path, buildContent(t, 10, 20), 0o600))
	if progress, err := file.Read(); err != nil || progress.Position != 20 {
		t.Errorf("Read returned %+v and %v, expected position 20", progress, err)
	}
}

func BenchmarkWrite(b *testing.B) {
	file := openFile(b, filepath.Join(b.TempDir(), "anchor"))
	defer file.Close()
	for progress := (wire.Progress{Incarnation: 1}); b.Loop(); progress.Position++ {
		if err := file.Write(progress); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkRead(b *testing.B) {
	file := openFile(b, filepath.Join(b.TempDir(), "anchor"))
	defer file.Close()
	for b.Loop() {
		if _, err := file.Read(); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkWriteBySystemCall is the alternative to the mapping.
func BenchmarkWriteBySystemCall(b *testing.B) {
	file := openFile(b, filepath.Join(b.TempDir(), "anchor"))
	defer file.Close()
	for progress := (wire.Progress{Incarnation: 1}); b.Loop(); progress.Position++ {
		if _, err := file.file.WriteAt(file.encodeCopy(0, progress), 0); err != nil {
			b.Fatal(err)
		}
	}
}
