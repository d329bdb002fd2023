package storage

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/wilhaven/qcmesh/internal/storage/aio"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// A concurrent reader keeps loading the old content into the page cache.
func TestDirectAndBufferedWritesAreCoherent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "segment")
	buffered, err := OSFS{}.Create(path)
	require.NoError(t, err)
	defer buffered.Close()
	completed, err := aio.NewEvent()
	require.NoError(t, err)
	defer completed.Close()
	direct, err := OSFS{}.OpenDirect(path, completed)
	require.NoError(t, err)
	defer direct.Close()
	writeBuffered := func(data []byte, offset int) {
		_, err := buffered.WriteAt(data, int64(offset))
		require.NoError(t, err)
		require.NoError(t, buffered.Sync())
	}
	writeDirect := func(data []byte, offset int) {
		require.NoError(t, direct.SubmitWrite(data, int64(offset)))
		_, err := direct.TakeResult()
		require.NoError(t, err)
	}
	writeBuffered(make([]byte, 3*(4*maxDirectSize)), 0)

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
		[]func([]byte, int){writeDirect, writeDirect, writeBuffered}[rand.N(3)](data, len(expected))
		expected = append(expected, data...)
		actual := make([]byte, len(expected))
		_, err := buffered.ReadAt(actual, 0)
		if require.NoError(t, err); !bytes.Equal(actual, expected) {
			t.Fatalf("the first %d bytes differ from what was written after commit %d", len(expected), index)
		}
	}
}

// A transfer of 256 bytes is to any disk what one of sectorSize is to a disk with larger sectors.
func TestTransfersBelowTheSectorSizeFallBackToThePageCache(t *testing.T) {
	const transferSize = 256
	path := filepath.Join(t.TempDir(), "journal")
	require.NoError(t, os.WriteFile(path, make([]byte, maxDirectSize), 0o600))
	aligned, err := openForTransferSize(path, os.O_RDWR, maxDirectSize, transferSize)
	require.NoError(t, err)
	defer aligned.Close()
	_, err = aligned.file.WriteAt(aligned.memory[:transferSize], transferSize)
	require.NoError(t, err)
}
