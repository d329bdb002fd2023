package verdicts

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	nodeprocess "github.com/wilhaven/qcmesh/internal/node"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// waitForStatus waits until node's readiness is isReady and its waitingFor contains fragment.
func (m *testMesh) waitForStatus(node topology.NodeID, isReady bool, fragment string) {
	m.t.Helper()
	meshtest.WaitUntil(m.t, func() error {
		status, err := m.getService(node).GetStatus(m.t.Context(), &qcmeshv1.GetStatusRequest{})
		if err == nil && (status.Ready != isReady || !strings.Contains(status.WaitingFor, fragment)) {
			return fmt.Errorf("%s has ready %t and waitingFor %q, expected %t and %q", node, status.Ready, status.WaitingFor, isReady, fragment)
		}
		return err
	})
}

// corruptSignature flips a bit in every stored copy of each half of signature. A checksum in a journal may interrupt one half.
func corruptSignature(node *config.Node, signature certificate.SignatureBytes) error {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "*"))
	journalPaths, journalErr := filepath.Glob(filepath.Join(node.GetAnchorDirectory(), "*.journal"))
	paths, err = append(paths, journalPaths...), errors.Join(err, journalErr)
	isFound := false
	for _, path := range paths {
		content, readErr := os.ReadFile(path)
		corrupted := content
		for half := range slices.Chunk(signature[:], len(signature)/2) {
			corrupted = bytes.ReplaceAll(corrupted, half, append([]byte{half[0] ^ 1}, half[1:]...))
		}
		if err = errors.Join(err, readErr); !bytes.Equal(corrupted, content) {
			isFound = true
			err = errors.Join(err, os.WriteFile(path, corrupted, 0o600))
		}
	}
	if !isFound {
		return fmt.Errorf("no file of %s contains the signature", node.ID)
	}
	return err
}

// Nodes 0 to 2 alone store an acceptance. Node 2 loses it while 0 and 1 are
// paused, so nodes 2 to 4 are a majority that has never seen it.
func TestDamagedDiskDoesNotVoteUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	for _, damage := range []string{"old", "empty", "corrupt"} {
		t.Run(damage, func(t *testing.T) {
			t.Parallel()
			mesh, backupDirectory := startMesh(t, 5), filepath.Join(t.TempDir(), "backup")
			committee, dataDirectory := mesh.RegisterCommittee("eur"), config.GetDataDirectory(mesh.Directory, 2)
			mesh.KillNodes(2)
			meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(backupDirectory, dataDirectory))
			mesh.StartNodes(2)
			mesh.KillNodes(3, 4)
			accepted := meshtest.SignFirst(committee, 1)
			mesh.requireDecision(2, accepted, certificate.ReasonQuorumMet, 7)
			// A later record distinguishes corruption from a torn last write.
			mesh.requireDecision(2, meshtest.SignFirst(committee, 2), certificate.ReasonQuorumMet, 7)

			mesh.pauseNodes(0, 1)
			mesh.KillNodes(2)
			switch damage {
			case "old":
				meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(dataDirectory, backupDirectory))
			case "empty":
				meshtest.RequireNoError(t, os.RemoveAll(dataDirectory))
			case "corrupt":
				meshtest.RequireNoError(t, corruptSignature(mesh.LoadNode(2), accepted.Signatures[5].Signature))
			}
			meshtest.RequireNoError(t, mesh.Start(2, 3, 4))
			mesh.waitForStatus(2, false, "node-0")
			for _, node := range mesh.nodes[2:] {
				mesh.requireHold(node, meshtest.SignConflict(committee, 1), certificate.ReasonNoMajority)
			}

			mesh.signalNodes(syscall.SIGCONT, 0, 1)
			meshtest.RequireNoError(t, mesh.WaitUntilReady(meshtest.NewContext(t)))
			mesh.KillNodes(0, 1)
			mesh.requireConflictRefused(2, committee, 1)
		})
	}
}

func (m *testMesh) pauseNodes(nodes ...topology.NodeID) {
	for _, node := range nodes {
		m.GetProcess(node).Pause()
	}
}

func (m *testMesh) signalNodes(signal syscall.Signal, nodes ...topology.NodeID) {
	for _, node := range nodes {
		m.GetProcess(node).Signal(signal)
	}
}

// failingFS fails writes with ENOSPC, or syncs with EIO, while isFailing is set.
type failingFS struct {
	storage.OSFS
	errno     syscall.Errno
	isFailing atomic.Bool
}

type failingFile struct {
	storage.File
	fileSystem *failingFS
}

func (f *failingFS) Create(path string) (storage.File, error) {
	file, err := f.OSFS.Create(path)
	return failingFile{file, f}, err
}

func (f *failingFS) Open(path string) (storage.File, error) {
	file, err := f.OSFS.Open(path)
	return failingFile{file, f}, err
}

func (f *failingFS) OpenDirect(path string) (storage.WritableFile, error) { return f.Open(path) }

func (f failingFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.fileSystem.isFailing.Load() && f.fileSystem.errno == syscall.ENOSPC {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func (f failingFile) Sync() error {
	if f.fileSystem.isFailing.Load() && f.fileSystem.errno == syscall.EIO {
		return syscall.EIO
	}
	return f.File.Sync()
}

// restartInProcess runs node in the test's process, on fileSystem, until the test ends.
func (m *testMesh) restartInProcess(node topology.NodeID, fileSystem storage.FS) {
	m.startInProcess(node, fileSystem)
	m.waitForStatus(node, true, "")
}

func (m *testMesh) startInProcess(node topology.NodeID, fileSystem storage.FS) {
	m.KillNodes(node)
	config, err := config.Load(m.Directory, node)
	meshtest.RequireNoError(m.t, err)
	var running errgroup.Group
	running.Go(func() error {
		return nodeprocess.RunWithFileSystem(m.t.Context(), config, slog.New(slog.DiscardHandler), fileSystem)
	})
	m.t.Cleanup(func() {
		if err := running.Wait(); err != nil && !errors.Is(err, context.Canceled) {
			m.t.Errorf("%s: %v", node, err)
		}
	})
}

func TestFailingDiskAcknowledgesNothingAndRecoversWithoutARestart(t *testing.T) {
	t.Parallel()
	for name, errno := range map[string]syscall.Errno{"full disk": syscall.ENOSPC, "failed fsync": syscall.EIO} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh, fileSystem := startMesh(t, 5), &failingFS{errno: errno}
			committee := mesh.RegisterCommittee("eur")
			mesh.restartInProcess(2, fileSystem)
			// Every majority now includes node-2.
			mesh.pauseNodes(3, 4)
			mesh.requireDecision(0, meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet, 7)

			fileSystem.isFailing.Store(true)
			for _, node := range []topology.NodeID{0, 2} { // the duplicate finds the record in memory
				mesh.requireHold(node, meshtest.SignFirst(committee, 2), certificate.ReasonNoMajority)
			}
			mesh.waitForStatus(2, false, errno.Error())
			// The paused nodes must recover, which needs node-2.
			mesh.signalNodes(syscall.SIGCONT, 3, 4)
			fileSystem.isFailing.Store(false)
			for _, node := range []topology.NodeID{2, 3, 4} {
				mesh.waitForStatus(node, true, "")
			}

			fileSystem.isFailing.Store(true)
			mesh.requireDecision(0, meshtest.SignFirst(committee, 4), certificate.ReasonQuorumMet, 7)
			mesh.waitForStatus(2, false, errno.Error())
			mesh.requireDecision(2, meshtest.SignFirst(committee, 2), certificate.ReasonQuorumMet, 7) // by forwarding

			fileSystem.isFailing.Store(false)
			mesh.waitForStatus(2, true, "")
			mesh.KillNodes(0, 1)
			mesh.requireDecision(2, meshtest.SignFirst(committee, 3), certificate.ReasonQuorumMet, 7)
			mesh.requireConflictRefused(2, committee, 1)
		})
	}
}
