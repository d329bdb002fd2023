package anchor

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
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
	defer file.Close()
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
		{append(make([]byte, 1024), "a volume's superblock"...), owner, "not an anchor"},
		{[]byte(strings.Repeat("x", fileSize)), owner, "not an anchor"},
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

func TestChangedFileIsWrittenAgain(t *testing.T) {
	older := buildContent(t, 10)
	for name, change := range map[string]func(path string) error{
		"overwritten": func(path string) error { return os.WriteFile(path, older, 0o600) },
		"truncated":   func(path string) error { return os.Truncate(path, 0) },
		"replaced":    func(path string) error { return os.Rename(writeContent(t, older), path) },
		"deleted":     os.Remove,
	} {
		path := writeContent(t, buildContent(t, 20))
		file := openFile(t, path)
		require.NoError(t, change(path))
		progress, err := file.Read()
		require.NoError(t, errors.Join(err, file.Close()))
		require.Equal(t, name+": position in memory", progress.Position, 20)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, name+": position in the file", readPosition(t, content), 20)
	}
}

func TestWriteReturnsAfterTheSync(t *testing.T) {
	path, original := writeContent(t, nil), syncFile
	t.Cleanup(func() { syncFile = original })
	var durable []byte
	syncFile = func(*os.File) (err error) {
		durable, err = os.ReadFile(path)
		return err
	}
	file := openFile(t, path)
	defer file.Close()
	require.NoError(t, file.Write(wire.Progress{Incarnation: 7, Position: 30}))
	require.Equal(t, "position after a power loss", readPosition(t, durable), 30)

	syncFile = func(*os.File) error { return syscall.ENOSPC }
	writeErr := file.Write(wire.Progress{Incarnation: 7, Position: 40})
	_, readErr := file.Read()
	require.Equal(t, "Write and Read report a failed sync", errors.Is(writeErr, syscall.ENOSPC) && errors.Is(readErr, syscall.ENOSPC), true)
}

func TestUnreadableAnchorIsWrittenAgain(t *testing.T) {
	path, original := writeContent(t, buildContent(t, 10)), readAt
	t.Cleanup(func() { readAt = original })
	readAt = func(*os.File, []byte, int64) (int, error) {
		readAt = original
		return 0, syscall.EIO
	}
	file := openFile(t, path)
	require.NoError(t, errors.Join(file.Write(wire.Progress{Incarnation: 8, Position: 5}), file.Close()))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "position", readPosition(t, content), 5)
}

func TestOneReadErrorKeepsTheAnchor(t *testing.T) {
	content, original := buildContent(t, 10), readAt
	t.Cleanup(func() { readAt = original })
	readAt = func(*os.File, []byte, int64) (int, error) {
		readAt = original
		return 0, syscall.EIO
	}
	require.Equal(t, "position", readPosition(t, content), 10)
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
