package storage

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// A concurrent reader keeps loading the old content into the page cache.
func TestDirectAndBufferedWritesAreCoherent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "segment")
	buffered, err := OSFS{}.Create(path)
	require.NoError(t, err)
	defer buffered.Close()
	direct, err := OSFS{}.OpenDirect(path)
	require.NoError(t, err)
	defer direct.Close()
	t.Logf("OpenDirect returned a %T", direct)
	commit := func(file WritableFile, data []byte, offset int) {
		_, err := file.WriteAt(data, int64(offset))
		require.NoError(t, err)
		require.NoError(t, file.Sync())
	}
	commit(buffered, make([]byte, 3*(4*maxDirectSize)), 0)

	var isDone atomic.Bool
	var reader sync.WaitGroup
	defer reader.Wait()
	defer isDone.Store(true)
	reader.Go(func() {
		for content := make([]byte, (4 * maxDirectSize)); !isDone.Load(); {
			_, _ = buffered.ReadAt(content, 0)
		}
	})
	var expected []byte
	for index := 1; len(expected) < 2*(4*maxDirectSize); index++ {
		data := bytes.Repeat([]byte{byte(index | 1)}, sectorSize*(1+rand.N(9)))
		commit([]WritableFile{direct, direct, buffered}[rand.N(3)], data, len(expected))
		expected = append(expected, data...)
		actual := make([]byte, len(expected))
		_, err := buffered.ReadAt(actual, 0)
		if require.NoError(t, err); !bytes.Equal(actual, expected) {
			t.Fatalf("the first %d bytes differ from what was written after commit %d", len(expected), index)
		}
	}
}

// No device has sectors of 256 bytes, so such a transfer fails as one of 4 KiB does on larger sectors.
func TestOpenAlignedDetectsLargerSectors(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	require.NoError(t, os.WriteFile(path, make([]byte, sectorSize), 0o600))
	memory, err := allocateAligned(sectorSize)
	require.NoError(t, err)
	file, err := openAligned(path, os.O_RDWR, memory[:256])
	if !errors.Is(err, syscall.EINVAL) {
		require.NoError(t, err)
		_, err = file.WriteAt(memory[:256], 256)
		require.NoError(t, errors.Join(err, file.Close()))
	}
}
