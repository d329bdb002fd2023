package storage

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// BenchmarkCommit times single commits on a real disk, from a new journal, so it includes the extensions.
func BenchmarkCommit(b *testing.B) {
	for _, length := range []int{750, 32 << 10} {
		b.Run(fmt.Sprint(length, " bytes"), func(b *testing.B) {
			store, value := openStore(b, b.TempDir(), nil, nil), make([]byte, length)
			defer store.closeStore()
			require.NoError(b, store.ReleaseJournal())
			for round := uint64(0); b.Loop(); round++ {
				store.Put(Key{Round: round}, 1, value)
				require.NoError(b, store.commitAndWait())
			}
		})
	}
}

func BenchmarkEncodeFrame(b *testing.B) {
	for _, length := range []int{750, 32 << 10} {
		b.Run(fmt.Sprint(length, " bytes"), func(b *testing.B) {
			header, batch := journalHeader{salt: 7}, []extent{{data: make([]byte, length)}}
			var buffer []byte
			for b.Loop() {
				buffer = header.encodeFrame(buffer, &frame{}, batch)
			}
		})
	}
}
