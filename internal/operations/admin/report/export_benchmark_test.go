package report

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/testtools/markscantest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func buildEpochs(count uint32) map[uint32]*registry.Epoch {
	epochs := map[uint32]*registry.Epoch{}
	for id := range count {
		epochs[id] = &registry.Epoch{ID: id, Name: fmt.Sprint("committee-", id), Number: 90, Members: make([]registry.Member, 11)}
		for index := range epochs[id].Members {
			epochs[id].Members[index].PublicKey = registrytest.DerivePublicKey(fmt.Sprint(id, "/", index))
		}
	}
	return epochs
}

// BenchmarkExport exports 6 million acceptances, or 3.3 GB, from owners in this process, to the temporary directory.
func BenchmarkExport(b *testing.B) {
	const pageCount, epochCount = 768, 800
	buildPage := func(pageIndex int) *qcmeshv1.ScanMarksResponse {
		page := new(qcmeshv1.ScanMarksResponse)
		for index := pageIndex * markscantest.BenchmarkPageLength; len(page.EpochMarks) < markscantest.BenchmarkPageLength; index++ {
			digest := sha256.Sum256(binary.AppendUvarint(nil, uint64(index)))
			page.EpochMarks = append(page.EpochMarks, &qcmeshv1.EpochMark{
				EpochId: uint32(digest[0]) * uint32(digest[1]) * epochCount >> 16, Round: uint64(index), HeadDigest: digest[:], MemberBits: 0x7f << (digest[2] % 5),
				UnixTimeMs: 1.8e12 + 3*int64(index), Client: fmt.Sprintf("bank-%d/payments", digest[3]),
			})
		}
		return page
	}
	for _, groupCount := range []int{1, 4, 16} {
		b.Run(fmt.Sprint("groups=", groupCount), func(b *testing.B) {
			owner := &markscantest.Owner{Pages: markscantest.EncodePages(b, pageCount/groupCount, buildPage)}
			mesh, epochs := markscantest.StartOwners(b, groupCount, owner, owner, owner, owner, owner), buildEpochs(epochCount)
			for b.Loop() {
				directory := b.TempDir()
				paths := runExport(b, mesh, directory, epochs, maxExportFileBytes)
				b.StopTimer()
				var byteCount int64
				for _, path := range paths {
					info, err := os.Stat(path)
					require.NoError(b, err)
					byteCount += info.Size()
				}
				b.SetBytes(byteCount)
				require.NoError(b, os.RemoveAll(directory))
				b.StartTimer()
			}
		})
	}
}
