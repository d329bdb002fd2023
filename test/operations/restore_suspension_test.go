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

var wholeFirstEpoch = []registry.Range{{Committee: "eur", Epoch: 1, ThroughRound: registry.AllRounds}}

func isFirstEpochPruned(t *testing.T, mesh *meshtest.Mesh) bool {
	t.Helper()
	state, err := mesh.OpenAdmin().FetchRegistry(t.Context())
	meshtest.RequireNoError(t, err)
	return state.FindEpoch("eur", 1).IsPruned(1)
}

func TestRestoreReplaysNoPruneThatALostRestoreCanceled(t *testing.T) {
	t.Parallel()
	mesh, nodes := meshtest.StartMesh(t, 10), meshtest.ListOwners(0, 1)
	mesh.RegisterCommittee("eur")
	mesh.ApplyUpdate(&registry.Update{Suspension: registry.Suspension{ID: 1, Epochs: wholeFirstEpoch}})
	journalWithoutSending(t, mesh, &registry.Update{Seals: wholeFirstEpoch, Prunes: wholeFirstEpoch, Suspension: registry.Suspension{ID: 1}})
	rollBack := mesh.BackUpDisks(nodes...)
	mesh.RunCommand(exitSuccess, "restore", "--group", "1")
	meshtest.RequireEqual(t, "pruned by the first restore", isFirstEpochPruned(t, mesh), false)
	rollBack()
	waitForAnswers(t, mesh)
	mesh.RunCommand(exitSuccess, "restore", "--all").RequireText("sealing 1 ranges instead of pruning")
	meshtest.RequireEqual(t, "pruned by the second restore", isFirstEpochPruned(t, mesh), false)
	mesh.RegisterCommittee("usd") // It replays the updates that the restore has marked as lost.
	meshtest.RequireEqual(t, "pruned by a later update", isFirstEpochPruned(t, mesh), false)
}

func TestRestoreOnlySealsForAPruneThatWasNeverSent(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	accepted := meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1)
	journalWithoutSending(t, mesh, &registry.Update{Seals: wholeFirstEpoch, Prunes: wholeFirstEpoch})
	mesh.RequireReason(accepted, certificate.ReasonQuorumMet)
	mesh.RunCommand(exitSuccess, "restore", "--all")
	meshtest.RequireEqual(t, "possibly accepted digests", mesh.RequireReason(accepted, certificate.ReasonSealed).PossiblyAcceptedDigests, []certificate.Digest{accepted.HeadDigest})
}

func TestRestoreReplaysAPruneThatTheLogHasApplied(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	mesh.RegisterCommittee("eur")
	rollBack := mesh.BackUpDisks(meshtest.ListOwners(0)...)
	mesh.ApplyUpdate(&registry.Update{Seals: wholeFirstEpoch, Prunes: wholeFirstEpoch})
	rollBack()
	waitForAnswers(t, mesh)
	mesh.RunCommand(exitSuccess, "restore", "--all").RequireText("with 1 prunes")
	meshtest.RequireEqual(t, "pruned", isFirstEpochPruned(t, mesh), true)
}
