package operations

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/node/anchor"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// A process that is resumed without its anchor directory finds a frame in the journal that it has not written.
func TestProcessBehindItsAnchorRecoversWithoutARestart(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee, process := mesh.RegisterCommittee("eur"), mesh.GetProcess(2)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	// After its mark the node has no commit left.
	mesh.WaitForMarks(meshtest.SignFirst(committee, 1))

	process.Pause()
	appendLaterFrames(t, mesh.LoadNode(2))
	process.Signal(syscall.SIGCONT)

	meshtest.WaitUntil(t, func() error {
		log, err := os.ReadFile(process.LogPath)
		if _, since, _ := strings.Cut(string(log), "until the node has recovered again"); err == nil && !strings.Contains(since, `"recovered"`) {
			return errors.New("the log has no recovery after a later frame")
		}
		return err
	})
	mesh.KillNodes(0, 1)
	mesh.RequireConflictRefused(committee, 1)
}

// appendLaterFrames gives the journal of a paused node the frames that a copy of its store writes, and counts a commit as that copy would.
func appendLaterFrames(t *testing.T, node *config.Node) {
	t.Helper()
	dataDirectory, journalDirectory := t.TempDir(), t.TempDir()
	meshtest.RequireNoError(t, errors.Join(os.CopyFS(dataDirectory, os.DirFS(node.DataDirectory)), os.CopyFS(journalDirectory, os.DirFS(node.GetAnchorDirectory()))))
	identity := host.NewIdentity(node.Genesis, node.ID)
	later, err := storage.Open(dataDirectory, storage.Options{JournalDirectory: journalDirectory, Owner: codec.Append(nil, &identity)})
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, errors.Join(later.ReleaseJournal(), later.Close()))
	content, err := os.ReadFile(findCommitJournal(t, journalDirectory))
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, os.WriteFile(findCommitJournal(t, node.GetAnchorDirectory()), content, 0o600))
	// Without the count, a node that was paused during a commit takes the file's modification time for its own.
	var commits anchor.CommitCounter
	meshtest.RequireNoError(t, commits.Open(node.GetAnchorDirectory()))
	meshtest.RequireNoError(t, commits.RecordCommit())
	meshtest.RequireNoError(t, commits.Close())
}

func findCommitJournal(t *testing.T, directory string) string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*.journal"))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "count of journals in "+directory, len(paths), 1)
	return paths[0]
}
