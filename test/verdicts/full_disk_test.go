package verdicts

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// fullFS is a volume whose only space, while isFull is set, is that of the node's reserve.
type fullFS struct {
	storage.OSFS
	isFull atomic.Bool
}

func (f *fullFS) GetFreeBytes(directory string) (uint64, error) {
	if f.isFull.Load() {
		return 0, nil
	}
	return f.OSFS.GetFreeBytes(directory)
}

func (f *fullFS) Create(path string) (storage.File, error) {
	if _, err := os.Stat(filepath.Join(filepath.Dir(path), "RESERVE")); f.isFull.Load() && err == nil {
		return nil, syscall.ENOSPC
	}
	return f.OSFS.Create(path)
}

func TestNodeStartsAndPrunesOnAFullDisk(t *testing.T) {
	t.Parallel()
	mesh, fileSystem := startMesh(t, 5), new(fullFS)
	pruned, kept := mesh.RegisterCommittee("eur"), mesh.RegisterCommittee("usd")
	for round := range uint64(50) {
		mesh.requireDecision(2, meshtest.SignFirst(pruned, round), certificate.ReasonQuorumMet, 7)
	}
	fileSystem.isFull.Store(true)
	mesh.startInProcess(2, fileSystem)
	mesh.waitForStatus(2, false, "its volume is full")
	mesh.requireDecision(2, meshtest.SignFirst(kept, 1), certificate.ReasonQuorumMet, 7)

	segments, err := filepath.Glob(filepath.Join(config.GetDataDirectory(mesh.Directory, 2), "*.log"))
	meshtest.RequireNoError(t, err)
	// The prune needs a majority of which the full node is a part.
	mesh.KillNodes(0, 1)
	ranges := []registry.Range{{Committee: "eur", Epoch: 1, ThroughRound: registry.AllRounds}}
	mesh.ApplyUpdate(&registry.Update{Seals: ranges, Prunes: ranges})
	meshtest.WaitUntil(t, func() error {
		if _, err := os.Stat(segments[0]); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s still exists", segments[0])
		}
		return nil
	})
	fileSystem.isFull.Store(false)
	mesh.waitForStatus(2, true, "")
	mesh.requireDecision(2, meshtest.SignFirst(kept, 2), certificate.ReasonQuorumMet, 7)
}

func TestSparseReserveIsAllocated(t *testing.T) {
	t.Parallel()
	const reserveBytes, blockBytes = 2 << 20, 512
	mesh := meshtest.StartMesh(t, 5)
	mesh.KillNodes(0)
	path := filepath.Join(config.GetDataDirectory(mesh.Directory, 0), "RESERVE")
	meshtest.RequireNoError(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, reserveBytes)))
	mesh.StartNodes(0)
	meshtest.WaitUntil(t, func() error {
		var stat syscall.Stat_t
		if err := syscall.Stat(path, &stat); err != nil || stat.Blocks*blockBytes < reserveBytes {
			return errors.Join(err, fmt.Errorf("%s has %d allocated bytes, expected %d", path, stat.Blocks*blockBytes, reserveBytes))
		}
		return nil
	})
}
