package operations

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestRerunOfARestoreListsEveryCommitteeThatItSealed(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	inUse := mesh.RegisterCommittee("eur")
	mesh.ApplyUpdate(&registry.Update{Drains: []topology.GroupID{1}})
	registerNextEpoch(mesh, inUse)

	// This update is in the journal, but has not been sent.
	unsent := demo.NewCommittee(meshdirectory.DefaultMesh, "usd")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := mesh.OpenAdmin().ApplyAfterReview(ctx, unsent.BuildUpdate(), func(*registryfile.Effects) error {
		cancel()
		return nil
	})
	require.ErrorContains(t, err, "is not confirmed")

	_, err = restore.New(membership.New(mesh.OpenAdmin())).Restore(t.Context(), restore.Options{Groups: []topology.GroupID{1}, Report: func(*restore.Result) error { return io.ErrClosedPipe }})
	meshtest.RequireEqual(t, "failure of the report", errors.Is(err, io.ErrClosedPipe), true)
	mesh.RunCommand(exitSuccess, "restore").RequireText("Restored groups [1]", "1 committees need a new epoch", "eur epoch 1 is sealed")
	mesh.RunCommand(exitError, "restore").RequireText("no running group waits")
	mesh.RunCommand(exitSuccess, "registry", "apply", writeRegistryFile(t, unsent.BuildUpdate()))
	mesh.RequireReason(meshtest.SignFirst(unsent, 1), certificate.ReasonQuorumMet)
}

func TestRestoreActivatesNoGroupThatIsNotReady(t *testing.T) {
	t.Parallel()
	mesh, last := meshtest.StartMesh(t, 5), meshtest.ListOwners(2)
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "10")
	removeDataDirectories(t, mesh, last...)
	meshtest.RequireNoError(t, mesh.Start(last...))
	meshtest.WaitUntil(t, func() error {
		_, err := restore.New(membership.New(mesh.OpenAdmin())).Restore(t.Context(), restore.Options{Groups: []topology.GroupID{2}})
		if err == nil {
			t.Fatal("the restore succeeded, expected a refusal to activate group 1")
		}
		if strings.Contains(err.Error(), "the added group 1, but node-5 is not ready") {
			return nil
		}
		return err
	})
}

func TestRestoreIDsFollowTheClockAndIncarnationsExceedErasedStarts(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	verifier, endpoints := mesh.OpenClient()
	var incarnation uint64
	for range 2 {
		mesh.RunCommand(exitSuccess, "restore", "--all")
		status, err := verifier.Service(endpoints[0]).GetStatus(t.Context(), new(qcmeshv1.GetStatusRequest))
		meshtest.RequireNoError(t, err)
		if now, floor := uint64(time.Now().UnixNano()), incarnation+registry.MinRestoreIDStep; status.RestoreId > now || status.Incarnation < floor {
			t.Fatalf("restore ID is %d and incarnation %d, expected at most %d and at least %d", status.RestoreId, status.Incarnation, now, floor)
		}
		incarnation = status.Incarnation
	}
}

func TestRestoreReplaysAnUpdateThatWasRejectedOnceAndStoredLater(t *testing.T) {
	t.Parallel()
	mesh, committee := meshtest.StartMesh(t, 5), demo.NewCommittee(meshdirectory.DefaultMesh, "eur")
	otherCopy, rollBack := copyAdminDirectory(t, mesh), mesh.BackUpDisks(meshtest.ListOwners(0)...)
	clones := *committee
	clones.Parent = "image"
	resent := clones.BuildUpdate()
	members := resent.Committees[0].Members
	members[0], members[1] = members[1], members[0]
	_, err := mesh.OpenAdmin().ApplyAfterReview(t.Context(), resent, func(*registryfile.Effects) error {
		mesh.ApplyUpdate(committee.BuildUpdate())
		return nil
	})
	require.ErrorContains(t, err, "already defined")

	removeReceivedFiles(t, mesh)
	rollBack()
	waitForAnswers(t, mesh)
	meshtest.RunCommand(t, exitSuccess, "--directory", otherCopy, "restore", "--all")
	meshtest.RunCommand(t, exitSuccess, "--directory", otherCopy, "registry", "apply", "--yes", assumeUnusedFlag, writeRegistryFile(t, resent))
	waitForReceivedItems(t, mesh, 2)
	rollBack()
	waitForAnswers(t, mesh)
	mesh.RunCommand(exitSuccess, "restore", "--all", confirmRegistryOwners)
	mesh.RequireReason(meshtest.SignFirst(registerNextEpoch(mesh, committee), 1), certificate.ReasonBelowThreshold)
}

func TestUnfinishedRestoreIsNotReportedOnceItsGroupsServeANewEpoch(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	_, err := restore.New(membership.New(mesh.OpenAdmin())).Restore(t.Context(), restore.Options{AllGroups: true, Report: func(*restore.Result) error { return io.ErrClosedPipe }})
	meshtest.RequireEqual(t, "failure of the report", errors.Is(err, io.ErrClosedPipe), true)
	next := registerNextEpoch(mesh, committee)
	mesh.RunCommand(exitError, "restore").RequireText("--group or --all", "interrupted restore")
	mesh.RunCommand(exitSuccess, "restore", "--all")
	mesh.RequireReason(meshtest.SignFirst(next, 1), certificate.ReasonSealed)
}
