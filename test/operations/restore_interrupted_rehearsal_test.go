package operations

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// interruptRestore cancels a restore at the step whose progress message begins with prefix.
func interruptRestore(t *testing.T, mesh *meshtest.Mesh, prefix string, options restore.Options) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	operator := mesh.OpenAdmin()
	operator.ReportProgress = func(format string, _ ...any) {
		if strings.HasPrefix(format, prefix) {
			cancel()
		}
	}
	if _, err := restore.New(membership.New(operator)).Restore(ctx, options); !errors.Is(err, context.Canceled) {
		t.Fatalf("the interrupted restore returned %v, expected %v", err, context.Canceled)
	}
}

func TestDiskOfAnInterruptedRehearsalStopsNoOtherNode(t *testing.T) {
	t.Parallel()
	for _, rehearsed := range []topology.NodeID{1, 7} {
		t.Run(rehearsed.String(), func(t *testing.T) {
			t.Parallel()
			mesh, nodes := meshtest.StartMesh(t, 10), meshtest.ListOwners(0, 1)
			committee := mesh.RegisterCommittee("eur")
			mesh.StopNodes(nodes...)
			endRehearsal := backUpDirectories(t, append(listMachineDirectories(mesh, nodes...), meshdirectory.GetAdminDirectory(mesh.Directory))...)
			mesh.StartNodes(nodes...)
			interruptRestore(t, mesh, "Replaying", restore.Options{AllGroups: true})
			mesh.StopNodes(nodes...)
			installRehearsedDisk := backUpDirectories(t, config.GetDataDirectory(mesh.Directory, rehearsed))
			endRehearsal()
			for range 4 {
				mesh.StopNodes(nodes...)
				meshtest.RequireNoError(t, mesh.Start(nodes...))
				mesh.Resume()
			}
			requireBothGroupsDecide := func() {
				for group := range topology.GroupID(2) {
					mesh.RequireReason(meshtest.SignFirst(committee, mesh.FindRound(committee, group)), certificate.ReasonQuorumMet)
				}
			}
			mesh.KillNodes(rehearsed)
			installRehearsedDisk()
			meshtest.RequireNoError(t, mesh.Start(rehearsed))
			waitForRecoveryEnd(t, mesh, rehearsed)
			requireBothGroupsDecide()

			// A recovering peer reads that disk too.
			mesh.KillNodes(rehearsed + 1)
			mesh.StartNodes(rehearsed + 1)
			mesh.KillNodes(rehearsed)
			removeDataDirectories(t, mesh, rehearsed)
			mesh.StartNodes(rehearsed)
			meshtest.RequireNoError(t, mesh.WaitUntilReady(meshtest.NewContext(t)))
			requireBothGroupsDecide()
		})
	}
}

// waitForRecoveryEnd waits until the node is ready, or waits for an operator.
func waitForRecoveryEnd(t *testing.T, mesh *meshtest.Mesh, id topology.NodeID) {
	t.Helper()
	observer := mesh.OpenAdmin()
	meshtest.WaitUntil(t, func() error {
		node := observer.FetchStatus(t.Context()).Groups[id/meshdirectory.PreviousDefaultReplicas].Nodes[id%meshdirectory.PreviousDefaultReplicas]
		if !node.Ready && !node.NeedsRestore && !strings.Contains(node.WaitingFor, "an operator") {
			return fmt.Errorf("%s waits for %q", id, node.WaitingFor)
		}
		return nil
	})
}

// rehearseAddedGroup leaves the real nodes stopped, and a group running that only their rehearsal has added.
func rehearseAddedGroup(t *testing.T, mesh *meshtest.Mesh) {
	t.Helper()
	owners := meshtest.ListOwners(0)
	mesh.StopNodes(owners...)
	endRehearsal := backUpDirectories(t, append(listMachineDirectories(mesh, owners...), meshdirectory.GetAdminDirectory(mesh.Directory))...)
	mesh.StartNodes(owners...)
	mesh.RunCommand(exitSuccess, "topology", "add", "--nodes", "5")
	mesh.StartNodes(meshtest.ListOwners(1)...)
	mesh.RunCommand(exitSuccess, "topology", "activate")
	mesh.StopNodes(owners...)
	endRehearsal()
}

func TestAddedNodesOfARehearsalChangeNoAddressBookDuringARecovery(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	committee := mesh.RegisterCommittee("eur")
	rehearseAddedGroup(t, mesh)
	meshtest.RequireNoError(t, mesh.Start(owners...))
	waitForRecoveryState(t, mesh, "qcmesh restore", owners...)
	mesh.RunCommand(exitNegative, "status").RequireText("0 of 5 ready")

	// A node rejects `resume` only if a report of a witness has reached it, which depends on timing.
	if exec.CommandContext(t.Context(), meshtest.GetExecutable(t), "--directory", mesh.Directory, "resume", "--yes", "--timeout", "10s").Run() != nil {
		mesh.KillNodes(meshtest.ListOwners(1)...)
		mesh.StopNodes(owners...)
		meshtest.RequireNoError(t, mesh.Start(owners...))
		mesh.RunCommand(exitSuccess, "resume", "--yes")
	}
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	meshtest.RequireNoError(t, mesh.WaitUntilReady(meshtest.NewContext(t), owners...))
	mesh.RunCommand(exitSuccess, "status").RequireText("5 of 5 ready")
}

func TestAddedNodesOfARehearsalChangeNoAddressBook(t *testing.T) {
	t.Parallel()
	mesh, owners := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	committee := mesh.RegisterCommittee("eur")
	rehearseAddedGroup(t, mesh)
	// A node rejects `resume` once a running witness of the rehearsal has reached it.
	mesh.KillNodes(meshtest.ListOwners(1)...)
	meshtest.RequireNoError(t, mesh.Start(owners...))
	mesh.RunCommand(exitSuccess, "resume", "--yes")
	mesh.StartNodes(meshtest.ListOwners(1)...) // A start announces their log and address book to the real nodes.
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.RunCommand(exitSuccess, "status").RequireText("5 of 5 ready")
}
