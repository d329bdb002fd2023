package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func needsOperator(node meshclient.NodeStatus) bool { return node.NeedsResume || node.NeedsRestore }

// copyInPlace overwrites the files of target, which keep their inodes and birth times.
func copyInPlace(t *testing.T, target, source string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), "cp", "-a", source+"/.", target).CombinedOutput(); err != nil {
		t.Fatalf("copy %s to %s: %v\n%s", source, target, err, output)
	}
}

func TestRollbackOfAllMachinesHoldsUntilARestore(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{5, 12} {
		mesh := meshtest.StartUndeclaredMesh(t, nodeCount)
		committee, images := mesh.RegisterCommittee("eur"), t.TempDir()
		nodesDirectory := config.GetNodesDirectory(mesh.Directory)
		mesh.StopAll()
		copyInPlace(t, images, nodesDirectory)
		meshtest.RequireNoError(t, mesh.StartAll(""))
		mesh.Resume()
		mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)

		mesh.StopAll()
		meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(nodesDirectory, images))
		meshtest.RequireNoError(t, mesh.StartAll(""))
		mesh.WaitForStatus(needsResume, mesh.ListOwners(0)...)
		requireHold(t, mesh, meshtest.SignConflict(committee, 1))
		mesh.RunCommand(exitSuccess, "restore", "--all", "--yes")
		mesh.RequireReason(meshtest.SignConflict(committee, 1), certificate.ReasonSealed)
		mesh.StopAll()
	}
}

// The declaration is false here, and the second journal reveals that.
func TestMeshDirectoryRestoredInPlaceHolds(t *testing.T) {
	t.Parallel()
	mesh, backup := meshtest.StartMesh(t, 6), t.TempDir()
	committee, owners := mesh.RegisterCommittee("eur"), mesh.ListOwners(0)
	mesh.StopAll()
	copyInPlace(t, backup, mesh.Directory)
	mesh.StartNodes(owners...)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.StopAll()
	copyInPlace(t, mesh.Directory, backup)

	up := startUp(t, mesh.Directory)
	readLinesUntil(t, up.stderr, "still waiting")
	mesh.WaitForStatus(needsOperator, owners...)
	requireHold(t, mesh, meshtest.SignConflict(committee, 1))
}

// Copies take over two addresses and accept a release. After a power loss the originals start, with true declarations.
func TestReturnOfSupersededMachinesHolds(t *testing.T) {
	t.Parallel()
	mesh, spare := meshtest.StartMesh(t, 6), meshtest.OpenMesh(t, t.TempDir())
	committee := mesh.RegisterCommittee("eur")
	mesh.KillNodes(0, 1)
	for _, id := range []topology.NodeID{0, 1} {
		meshtest.RequireNoError(t, os.CopyFS(config.GetNodeDirectory(spare.Directory, id), os.DirFS(config.GetNodeDirectory(mesh.Directory, id))))
	}
	spare.StartNodes(0, 1)
	mesh.KillNodes(4, 5)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	spare.KillNodes(0, 1)
	mesh.KillNodes(2, 3)

	meshtest.RequireNoError(t, mesh.Start(0, 1, 4, 5))
	mesh.WaitForStatus(func(node meshclient.NodeStatus) bool { return node.KnownStale }, 0, 1)
	mesh.RunCommand(exitError, "resume", "--yes", "--timeout", "3s")
	requireHold(t, mesh, meshtest.SignConflict(committee, 1))
	mesh.StartNodes(2, 3)
	mesh.RequireConflictRefused(committee, 1)
}

func TestResumeOverridesNoStaleDisk(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee, owners := mesh.RegisterCommittee("eur"), mesh.ListOwners(0)
	rollBack := mesh.BackUpDisks(owners...)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	rollBack()
	mesh.WaitForStatus(needsRestore, owners...)
	mesh.RunCommand(exitError, "resume", "--yes").RequireText("known to be stale", "qcmesh restore")
	mesh.RunCommand(exitNegative, "status").RequireText("Group 0 waits for an operator", "qcmesh restore")
	waitForMetric(t, mesh, 0, "qcmesh_needs_restore 1")

	for _, isFirstStart := range []bool{false, true} {
		sendStatement(t, mesh, signStatement(t, mesh, isFirstStart))
	}
	requireHold(t, mesh, meshtest.SignConflict(committee, 1))
	mesh.WaitForStatus(needsRestore, owners...)
}

// signStatement returns a statement for the running processes of group 0.
func signStatement(t *testing.T, mesh *meshtest.Mesh, isFirstStart bool) *qcmeshv1.ResumeRequest {
	t.Helper()
	statement := registry.ResumeStatement{IsFirstStart: isFirstStart}
	verifier, endpoints := mesh.OpenClient()
	for _, id := range mesh.ListOwners(0) {
		meshtest.WaitUntil(t, func() error {
			status, err := verifier.Service(endpoints[id]).GetStatus(t.Context(), new(qcmeshv1.GetStatusRequest))
			if err == nil {
				statement.BootIDs = append(statement.BootIDs, status.BootId)
			}
			return err
		})
	}
	directory, err := meshdirectory.LoadMesh(mesh.Directory)
	meshtest.RequireNoError(t, err)
	return &qcmeshv1.ResumeRequest{SignedStatement: directory.Authority.Sign(&statement)}
}

// sendStatement returns the number of owners of group 0 that reject request.
func sendStatement(t *testing.T, mesh *meshtest.Mesh, request *qcmeshv1.ResumeRequest) (rejectionCount int) {
	t.Helper()
	for _, id := range mesh.ListOwners(0) {
		meshtest.WaitUntil(t, func() error {
			_, err := mesh.OpenAdminService(id).Resume(t.Context(), request)
			if connect.CodeOf(err) == connect.CodeInvalidArgument {
				rejectionCount++
				return nil
			}
			return err
		})
	}
	return rejectionCount
}

func TestStatementCannotBeReplayedAfterARollback(t *testing.T) {
	t.Parallel()
	mesh, images := meshtest.StartUndeclaredMesh(t, 6), t.TempDir()
	committee, owners, nodesDirectory := mesh.RegisterCommittee("eur"), mesh.ListOwners(0), config.GetNodesDirectory(mesh.Directory)
	mesh.StopAll()
	copyInPlace(t, images, nodesDirectory)
	meshtest.RequireNoError(t, mesh.Start(owners...))
	mesh.WaitForStatus(needsResume, owners...)
	statement := signStatement(t, mesh, false)
	meshtest.RequireEqual(t, "rejections of a forged statement", sendStatement(t, mesh, &qcmeshv1.ResumeRequest{SignedStatement: statement.SignedStatement[1:]}), len(owners))
	sendStatement(t, mesh, statement)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)

	mesh.StopAll()
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(nodesDirectory, images))
	meshtest.RequireNoError(t, mesh.Start(owners...))
	mesh.WaitForStatus(needsResume, owners...)
	meshtest.RequireEqual(t, "rejections of a replayed statement", sendStatement(t, mesh, statement), len(owners))
	requireHold(t, mesh, meshtest.SignConflict(committee, 1))
}

func TestResumeDoesNotVouchForAStartAfterItsQuestion(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartUndeclaredMesh(t, 6)
	owners, authority := mesh.ListOwners(0), mesh.OpenAdmin()
	restart := func() {
		mesh.KillNodes(owners...)
		meshtest.RequireNoError(t, mesh.Start(owners...))
		mesh.WaitForStatus(needsResume, owners...)
	}
	restart()
	_, err := restore.New(membership.New(authority)).Resume(t.Context(), nil, func(*restore.Resumption) error {
		restart()
		authority.Timeout = 3 * time.Second
		return nil
	})
	require.ErrorContains(t, err, "has not taken the statement")
	mesh.WaitForStatus(needsResume, owners...)
}

// All machines are replaced, and get no declaration because the setting was only on the hosts.
func TestReplacementsWithoutTheSettingHoldAfterARollback(t *testing.T) {
	t.Parallel()
	mesh, images := meshtest.StartUndeclaredMesh(t, 5), filepath.Join(t.TempDir(), "images")
	owners, nodesDirectory := mesh.ListOwners(0), config.GetNodesDirectory(mesh.Directory)
	mesh.StopAll()
	mesh.SetAnchorDirectory(t.TempDir(), owners...)
	meshtest.RequireNoError(t, mesh.Start(owners...))
	mesh.Resume()
	mesh.StopAll()
	mesh.SetAnchorDirectory("", owners...)
	for _, id := range owners {
		mesh.RunCommand(exitSuccess, "topology", "replace", id.String(), "--yes", "--without-quorum").RequireText("declare no anchors")
	}
	meshtest.RequireNoError(t, mesh.Start(owners...))
	mesh.WaitForStatus(func(meshclient.NodeStatus) bool { return true }, owners...)
	mesh.RunCommand(exitSuccess, "restore", "--all", "--yes", "--confirm-stopped", "node-0,node-1,node-2,node-3,node-4")
	committee := mesh.RegisterCommittee("eur")

	mesh.StopAll()
	copyInPlace(t, images, nodesDirectory)
	meshtest.RequireNoError(t, mesh.Start(owners...))
	mesh.Resume()
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.StopAll()
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(nodesDirectory, images))
	meshtest.RequireNoError(t, mesh.Start(owners...))
	mesh.WaitForStatus(needsResume, owners...)
	requireHold(t, mesh, meshtest.SignConflict(committee, 1))
}
