package operations

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestRestoreSelectsNoGroupThatOnlyWaitsForResume(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartUndeclaredMesh(t, 12)
	committee, nodes := mesh.RegisterCommittee("eur"), mesh.ListOwners(0, 1)
	accepted := meshtest.SignFirst(committee, mesh.FindRound(committee, 1))
	mesh.RequireReason(accepted, certificate.ReasonQuorumMet)
	mesh.KillNodes(nodes...)
	meshtest.RequireNoError(t, mesh.Start(nodes...))
	waitForRecoveryState(t, mesh, "qcmesh resume", nodes...)
	mesh.RunCommand(exitError, "restore", "--yes").RequireText("groups [0 1] wait for that decision", "qcmesh resume", "--all")
	mesh.RunCommand(exitError, "restore", "--yes", "--group", "0").RequireText("groups [1] wait for that decision")
	mesh.RunCommand(exitSuccess, "resume", "--yes")
	mesh.RequireReason(accepted, certificate.ReasonQuorumMet)
}

func TestRestoreServesGroupsThatOnlyWaitForResume(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string][]topology.GroupID{"registry group": {0}, "other group": {1}, "all": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh := meshtest.StartUndeclaredMesh(t, 12)
			committee, nodes, all := mesh.RegisterCommittee("eur"), mesh.ListOwners(restored...), mesh.ListOwners(0, 1)
			round := mesh.FindRound(committee, restored[0])
			mesh.KillNodes(all...)
			rollBack := backUpDirectories(t, listMachineDirectories(mesh, nodes...)...)
			meshtest.RequireNoError(t, mesh.Start(all...))
			mesh.Resume()
			mesh.RequireReason(meshtest.SignFirst(committee, round), certificate.ReasonQuorumMet)
			mesh.KillNodes(all...) // No witness remembers the lost start.
			rollBack()
			meshtest.RequireNoError(t, mesh.Start(all...))
			waitForRecoveryState(t, mesh, "qcmesh resume", all...)
			if len(restored) == 1 {
				_, err := restore.New(membership.New(mesh.OpenAdmin())).Resume(t.Context(), []topology.GroupID{1 - restored[0]}, func(*restore.Resumption) error { return nil })
				meshtest.RequireNoError(t, err)
			}
			result, err := restore.New(membership.New(mesh.OpenAdmin())).Restore(t.Context(), restore.Options{Groups: restored})
			meshtest.RequireNoError(t, err)
			meshtest.RequireEqual(t, "restored groups", result.Groups, restored)
			requireSealedUntilNextEpoch(t, mesh, committee, round, restored[0])
		})
	}
}

func TestRestoreSelectsAGroupThatAsksWhileItWaits(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 12)
	registryOwners, others := mesh.ListOwners(0), mesh.ListOwners(1)
	committee, rollBack := mesh.RegisterCommittee("eur"), mesh.BackUpDisks(mesh.ListOwners(0, 1)...)
	rollBack()
	mesh.KillNodes(registryOwners...)
	waitForRecoveryState(t, mesh, "qcmesh restore", others...)
	operator := mesh.OpenAdmin()
	startRegistryOwners := sync.OnceFunc(func() { meshtest.RequireNoError(t, mesh.Start(registryOwners...)) })
	operator.ReportProgress = func(format string, _ ...any) {
		if strings.HasPrefix(format, "Waiting for the longest") {
			startRegistryOwners()
		} else if strings.HasPrefix(format, "Selecting the groups again") {
			waitForAnswers(t, mesh)
		}
	}
	result, err := restore.New(membership.New(operator)).Restore(t.Context(), restore.Options{})
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "restored groups", result.Groups, []topology.GroupID{0, 1})
	requireSealedUntilNextEpoch(t, mesh, committee, 1, 1)
}

// The other half stays active, and so never asks for a restore.
func TestRestoreSelectsAGroupThatHasLostHalfOfItsMachines(t *testing.T) {
	t.Parallel()
	for _, group := range []topology.GroupID{0, 1} {
		t.Run(fmt.Sprint("group ", group), func(t *testing.T) {
			t.Parallel()
			mesh := meshtest.StartMesh(t, 12)
			committee, lost := mesh.RegisterCommittee("eur"), mesh.ListOwners(group)[:3]
			accepted := meshtest.SignFirst(committee, mesh.FindRound(committee, group))
			mesh.RequireReason(accepted, certificate.ReasonQuorumMet)
			mesh.KillNodes(lost...)
			removeDataDirectories(t, mesh, lost...)
			for _, id := range lost {
				meshtest.RequireNoError(t, os.RemoveAll(mesh.GetAnchorDirectory(id)))
			}
			meshtest.RequireNoError(t, mesh.Start(lost...))
			waitForRecoveryState(t, mesh, "qcmesh restore", lost...)
			mesh.RunCommand(exitSuccess, "restore").RequireText(fmt.Sprintf("Restored groups [%d]", group))
			meshtest.RequireEqual(t, "possibly accepted digests", mesh.RequireReason(accepted, certificate.ReasonSealed).PossiblyAcceptedDigests, []certificate.Digest{accepted.HeadDigest})
			requireSealedUntilNextEpoch(t, mesh, committee, accepted.Round, group)
		})
	}
}
