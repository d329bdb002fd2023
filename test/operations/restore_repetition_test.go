package operations

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// A rollback may have erased a run that reported the interrupted restore's number.
func TestRerunOfARestoreNamesANewUnusedEpoch(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	var interrupted, rerun restore.Result
	_, err := restore.New(membership.New(mesh.OpenAdmin())).Restore(t.Context(), restore.Options{AllGroups: true, Report: func(result *restore.Result) error {
		interrupted = *result
		return io.ErrClosedPipe
	}})
	meshtest.RequireEqual(t, "failure of the report", errors.Is(err, io.ErrClosedPipe), true)
	mesh.RunCommand(exitSuccess, "restore", "--json").DecodeJSON(&rerun)
	meshtest.RequireEqual(t, "count of committees that need an epoch", len(rerun.SealedEpochs), 1)
	committee.Epoch = interrupted.UnusedEpoch
	mesh.RunCommand(exitError, "registry", "apply", writeRegistryFile(t, committee.BuildUpdate())).RequireText(assumeUnusedFlag)
	committee.Epoch = rerun.UnusedEpoch
	mesh.RunCommand(exitSuccess, "registry", "apply", writeRegistryFile(t, committee.BuildUpdate()))
}

func TestRerunOfARestoreReportsTheInterruptedRunsWarnings(t *testing.T) {
	t.Parallel()
	const warning = "an epoch was registered twice"
	mesh := meshtest.StartMesh(t, 5)
	_, err := restore.New(membership.New(mesh.OpenAdmin())).Restore(t.Context(), restore.Options{
		AllGroups: true,
		Review: func(plan *restore.Result) error {
			plan.Warnings = append(plan.Warnings, warning)
			return nil
		},
		Report: func(*restore.Result) error { return io.ErrClosedPipe },
	})
	meshtest.RequireEqual(t, "failure of the report", errors.Is(err, io.ErrClosedPipe), true)
	mesh.RunCommand(exitSuccess, "restore").RequireText(warning)
}

func TestEpochThatWasReviewedBeforeARestoreIsRejected(t *testing.T) {
	t.Parallel()
	mesh, committee := meshtest.StartMesh(t, 5), demo.NewCommittee(meshdirectory.DefaultMesh, "eur")
	_, err := mesh.OpenAdmin().ApplyAfterReview(t.Context(), committee.BuildUpdate(), func(*registryfile.Effects) error {
		mesh.RunCommand(exitSuccess, "restore", "--all")
		return nil
	})
	require.ErrorContains(t, err, "was checked before restore")
	state, err := mesh.OpenAdmin().FetchRegistry(t.Context())
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "count of epochs", state.Epochs.CountRegisteredEpochs(), 0)
}

func TestUpdateThatAnotherCopyResolvedBlocksNoRegistration(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	committee := mesh.RegisterCommittee("eur")
	otherCopy, rollBack := copyAdminDirectory(t, mesh), mesh.BackUpDisks(owners...)
	writeSpare := func(keyName string) string {
		return writeRegistryFile(t, &registry.Update{Lineage: []registry.Declaration{{ID: "spare", PublicKey: registrytest.DerivePublicKey(keyName)}}})
	}
	mesh.RunCommand(exitSuccess, "registry", "apply", writeSpare("lost"))
	removeReceivedFiles(t, mesh)
	rollBack()
	waitForAnswers(t, mesh)
	meshtest.RunCommand(t, exitSuccess, "--directory", otherCopy, "restore", "--all")
	meshtest.RunCommand(t, exitSuccess, "--directory", otherCopy, "registry", "apply", writeSpare("current"))

	committee.Epoch++
	apply := []string{"registry", "apply", assumeUnusedFlag, writeRegistryFile(t, committee.BuildUpdate())}
	mesh.RunCommand(exitError, apply...).RequireText("no epoch can be registered")
	otherAdmin, err := admin.Open(otherCopy)
	meshtest.RequireNoError(t, err)
	defer otherAdmin.Close()
	_, err = otherAdmin.Apply(t.Context(), committee.BuildUpdate())
	require.ErrorContains(t, err, "another copy")
	name := regexp.MustCompile(`0-0-\w+\.resolved`).FindString(err.Error())
	meshtest.RequireNoError(t, os.WriteFile(filepath.Join(meshdirectory.GetAdminDirectory(otherCopy), "journal", name), nil, 0o600))
	meshtest.RunCommand(t, exitSuccess, append([]string{"--directory", otherCopy}, apply...)...)
	committee.Epoch++
	mesh.RunCommand(exitSuccess, "registry", "apply", writeRegistryFile(t, committee.BuildUpdate()))
}

// The rollback of group 1 includes its anchors, so no node notices it.
func TestRestoreAfterALaterRollbackRepeatsNoInterruptedRun(t *testing.T) {
	t.Parallel()
	mesh, nodes := meshtest.StartMesh(t, 10), meshtest.ListOwners(0, 1)
	_, err := restore.New(membership.New(mesh.OpenAdmin())).Restore(t.Context(), restore.Options{Groups: []topology.GroupID{0}, Report: func(*restore.Result) error { return io.ErrClosedPipe }})
	meshtest.RequireEqual(t, "failure of the report", errors.Is(err, io.ErrClosedPipe), true)
	rollBack := backUpForUnnoticedRollback(t, mesh, nodes...)
	rollBack()
	mesh.RunCommand(exitError, "restore").RequireText("of group 1 have restarted", "--all")
	mesh.RunCommand(exitSuccess, "restore", "--all")
}

// The order has no boot ID of group 1, so nothing rules out a later rollback of that group.
func TestRestoreResumesNoRunThatAnotherGroupDidNotAnswer(t *testing.T) {
	t.Parallel()
	mesh, stopped := meshtest.StartMesh(t, 15), meshtest.ListOwners(1)
	mesh.KillNodes(stopped...)
	_, err := restore.New(membership.New(mesh.OpenAdmin())).Restore(t.Context(), restore.Options{Groups: []topology.GroupID{2}, Report: func(*restore.Result) error { return io.ErrClosedPipe }})
	meshtest.RequireEqual(t, "failure of the report", errors.Is(err, io.ErrClosedPipe), true)
	mesh.RunCommand(exitError, "restore").RequireText("of group 1 have restarted", "--all")
	mesh.StartNodes(stopped...)
	mesh.RunCommand(exitError, "restore").RequireText("of group 1 have restarted", "--all")
}

// Two owners of group 1 run throughout. The order has no boot ID of the others, which start after it.
func TestRestoreResumesNoRunThatAMajorityWasDownFor(t *testing.T) {
	t.Parallel()
	mesh, stopped := meshtest.StartMesh(t, 15), meshtest.ListOwners(1)[:3]
	mesh.KillNodes(stopped...)
	_, err := restore.New(membership.New(mesh.OpenAdmin())).Restore(t.Context(), restore.Options{Groups: []topology.GroupID{2}, Report: func(*restore.Result) error { return io.ErrClosedPipe }})
	meshtest.RequireEqual(t, "failure of the report", errors.Is(err, io.ErrClosedPipe), true)
	mesh.StartNodes(stopped...)
	mesh.RunCommand(exitError, "restore").RequireText("of group 1 have restarted", "--all")
}
