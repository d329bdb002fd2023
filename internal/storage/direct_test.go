package storage

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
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
