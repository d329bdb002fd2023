package operations

import (
	"context"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// journalWithoutSending leaves the journal as a command does that is killed just before it sends update.
func journalWithoutSending(t *testing.T, mesh *meshtest.Mesh, update *registry.Update) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := mesh.OpenAdmin().ApplyAfterReview(ctx, update, func(*registryfile.Effects) error { cancel(); return nil })
	meshtest.RequireEqual(t, "failure of the canceled update", err != nil, true)
}

func TestRestoreEndsASuspensionThatItReplays(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	journalWithoutSending(t, mesh, &registry.Update{Suspension: registry.Suspension{ID: 1, Epochs: []registry.Range{{Committee: "eur", Epoch: 1}}}})
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.RunCommand(exitSuccess, "restore", "--all").RequireText("replayed 1 updates")
	state, err := mesh.OpenAdmin().FetchRegistry(t.Context())
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "suspension", state.GetSuspension(), registry.Suspension{ID: 1})
}

func TestKnownIssueRestoreReplaysAPruneThatALostRestoreCanceled(t *testing.T) {
	t.Parallel()
	mesh, nodes := meshtest.StartMesh(t, 10), meshtest.ListOwners(0, 1)
	mesh.RegisterCommittee("eur")
	ranges := []registry.Range{{Committee: "eur", Epoch: 1, ThroughRound: registry.AllRounds}}
	isPruned := func() bool {
		state, err := mesh.OpenAdmin().FetchRegistry(t.Context())
		meshtest.RequireNoError(t, err)
		return state.FindEpoch("eur", 1).IsPruned(1)
	}
	mesh.ApplyUpdate(&registry.Update{Suspension: registry.Suspension{ID: 1, Epochs: ranges}})
	journalWithoutSending(t, mesh, &registry.Update{Seals: ranges, Prunes: ranges, Suspension: registry.Suspension{ID: 1}})
	rollBack := mesh.BackUpDisks(nodes...)
	mesh.RunCommand(exitSuccess, "restore", "--group", "1")
	meshtest.RequireEqual(t, "pruned by the first restore", isPruned(), false)
	rollBack()
	waitForAnswers(t, mesh)
	mesh.RunCommand(exitSuccess, "restore", "--all")
	if !isPruned() {
		t.Error("the canceled prune was not replayed; remove this known issue from README.md, and invert its test")
	}
}
