package verdicts

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// A long pause looks like a revert to a memory snapshot, after which only nodes 0 and 1 may have a record.
// An undeclared anchor may have been reverted too.
func TestPausedNodeVotesOnlyAfterARecovery(t *testing.T) {
	t.Parallel()
	mesh := connectToMesh(t, meshtest.StartUndeclaredMesh(t, 5))
	release := meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1)
	mesh.pauseNodes(2)
	mesh.KillNodes(0, 1)
	time.Sleep(host.MaxPauseDuration + 100*time.Millisecond)
	mesh.signalNodes(syscall.SIGCONT, 2)
	mesh.requireHold(3, release, certificate.ReasonNoMajority)
	mesh.waitForStatus(2, false, "qcmesh resume")

	meshtest.RequireNoError(t, mesh.Start(0, 1))
	mesh.Resume()
	mesh.requireDecision(2, release, certificate.ReasonQuorumMet, 7)
}

// freezableFS blocks writes while writeMutex is locked, and the opening of files while openMutex is.
type freezableFS struct {
	storage.OSFS
	writeMutex, openMutex sync.Mutex
}

type freezableFile struct {
	storage.File
	fileSystem *freezableFS
}

func (f *freezableFS) Create(path string) (storage.File, error) {
	file, err := f.OSFS.Create(path)
	return freezableFile{file, f}, err
}

func (f *freezableFS) Open(path string) (storage.File, error) {
	f.openMutex.Lock()
	defer f.openMutex.Unlock()
	file, err := f.OSFS.Open(path)
	return freezableFile{file, f}, err
}

func (f *freezableFS) OpenDirect(path string) (storage.WritableFile, error) { return f.Open(path) }

func (f freezableFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fileSystem.writeMutex.Lock()
	defer f.fileSystem.writeMutex.Unlock()
	return f.File.WriteAt(data, offset)
}

func TestNodeOnAFrozenFileSystemStillAnswers(t *testing.T) {
	t.Parallel()
	mesh, fileSystem := startMesh(t, 5), new(freezableFS)
	committee := mesh.RegisterCommittee("eur")
	mesh.restartInProcess(2, fileSystem)
	fileSystem.writeMutex.Lock()
	fileSystem.openMutex.Lock()
	allowWrites, allowOpens := sync.OnceFunc(fileSystem.writeMutex.Unlock), sync.OnceFunc(fileSystem.openMutex.Unlock)
	defer allowWrites()
	defer allowOpens()
	mesh.requireDecision(2, meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet, 7)
	mesh.waitForStatus(2, false, "frozen or stalled")

	// The loss of the journal fails the verifier, and the store's reopening then blocks too.
	mesh.RemoveAnchor(2)
	allowWrites()
	mesh.waitForStatus(2, false, "the journal lacks its commits")
	time.Sleep(3 * time.Second) // The reopening starts after 2.1 s.
	mesh.requireDecision(2, meshtest.SignFirst(committee, 2), certificate.ReasonQuorumMet, 7)

	allowOpens()
	mesh.waitForStatus(2, true, "")
}
