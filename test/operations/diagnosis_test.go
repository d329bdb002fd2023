package operations

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// startTwoGroups returns groups of three, and a committee on both.
func startTwoGroups(t *testing.T) (*meshtest.Mesh, *demo.Committee) {
	mesh := meshtest.StartMeshWith(t, meshdirectory.Options{NodeCount: 6, Replicas: 3})
	return mesh, mesh.RegisterCommittee("eur")
}

func TestCommandsDescribeAMeshWithoutGroup0(t *testing.T) {
	t.Parallel()
	mesh, eur := startTwoGroups(t)
	heldRound, decidedRound := mesh.FindRound(eur, 0), mesh.FindRound(eur, 1)
	accepted := meshtest.SignFirst(eur, decidedRound)
	mesh.RequireReason(accepted, certificate.ReasonQuorumMet)
	mesh.WaitForMarks(accepted)
	clientOnly := t.TempDir()
	meshtest.RequireNoError(t, os.CopyFS(meshdirectory.GetClientDirectory(clientOnly), os.DirFS(meshdirectory.GetClientDirectory(mesh.Directory))))
	meshtest.RunCommand(t, exitSuccess, "explain", writeCertificate(t, accepted), "--directory", clientOnly).RequireText("would accept")
	mesh.KillNodes(0, 1, 2)
	meshtest.RunCommand(t, exitSuccess, "explain", writeCertificate(t, meshtest.SignFirst(eur, heldRound)), "--directory", clientOnly).
		RequireText("would hold", "Start node-0", "qcmesh node --directory MESH_DIRECTORY --id node-0")

	mesh.RunCommand(exitSuccess, "topology").RequireText("Group 0: active, 1 committee epochs", "node-5", "uses the registry log of node-")
	waitForExplanation(t, mesh, meshtest.SignFirst(eur, heldRound), certificate.ReasonNoMajority,
		"Group 0 has 0 ready owners of 3, and needs 2", "Start node-0, node-1, node-2", "The signatures have weight 7")
	waitForExplanation(t, mesh, meshtest.SignFirst(demo.NewCommittee(eur.Mesh, "usd"), 1), certificate.ReasonNoMajority, "only group 0 can say")
	waitForExplanation(t, mesh, accepted, certificate.ReasonQuorumMet, "may lack the latest changes")

	mesh.RequireConflictRefused(eur, decidedRound)
	otherRound := meshtest.SignFirst(eur, decidedRound+1)
	reader := mesh.OpenAdmin()
	for view := new(reports.KeyView); view.Record == nil; {
		var err error
		otherRound = meshtest.SignFirst(eur, otherRound.Round+1)
		view, err = reports.New(reader).FetchKeyView(meshtest.NewContext(t), otherRound.Key)
		meshtest.RequireNoError(t, err)
	}
	waitForExplanation(t, mesh, otherRound, certificate.ReasonEvidencePending, "only with "+eur.GetMemberID(4), "Group 0 has 0 ready owners")

	mesh.KillNodes(3, 4, 5)
	mesh.RunCommand(exitSuccess, "topology").RequireText("Group 1: state and committee epochs unknown", "node-5", "no node answers")
	waitForExplanation(t, mesh, accepted, certificate.ReasonNoMajority, "No group has a ready majority")
}

func TestPendingSealNamesTheGroupThatItWaitsFor(t *testing.T) {
	t.Parallel()
	mesh, eur := startTwoGroups(t)
	sealed := meshtest.SignFirst(eur, mesh.FindRound(eur, 0))
	mesh.KillNodes(4, 5)
	path := meshtest.WriteFile(t, "seal.jsonl", formatRegistryFile(t, &registry.Update{Seals: []registry.Range{{Committee: "eur", Epoch: 1, ThroughRound: registry.AllRounds}}}))
	const cause = "group 1 (not ready: node-4, node-5)"
	meshtest.WaitUntil(t, func() error { // Under load, the timeout can precede the diagnosis.
		output := mesh.RunCommand(exitError, "registry", "apply", path, "--yes", "--timeout", "2500ms")
		if !strings.Contains(output.Stderr, "timeout after 2.5s: a change in the registry log is pending, and waits for a majority of "+cause) {
			return fmt.Errorf("the command printed %q, expected it to name %s", output.Stderr, cause)
		}
		return nil
	})
	mesh.RunCommand(exitNegative, "status").RequireText("is pending: it waits for " + cause)
	waitForExplanation(t, mesh, sealed, certificate.ReasonSealed, "The seal is still pending", cause)

	mesh.StartNodes(4, 5)
	mesh.RunCommand(exitSuccess, "registry", "apply", path, "--yes")
	meshtest.WaitUntil(t, func() error {
		if awaited := mesh.OpenAdmin().FetchStatus(t.Context()).AwaitedGroups; len(awaited) > 0 {
			return fmt.Errorf("awaited groups are %v, expected none", awaited)
		}
		return nil
	})
}

func TestStatusCountsToleratedFailures(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	for index, node := range mesh.ListOwners(0)[:3] {
		meshtest.WaitUntil(t, func() error {
			group, check := mesh.OpenAdmin().FetchStatus(t.Context()).Groups[0], mesh.OpenAdmin().CheckSafeToStop(t.Context(), node)
			if expected := 2 - index; group.ToleratedFailureCount != expected || check.SafeToStop != (expected > 0) {
				return fmt.Errorf("group is %+v and check is %+v, expected %d tolerated failures", group, check, expected)
			}
			return nil
		})
		mesh.KillNodes(node)
	}
	mesh.RunCommand(exitNegative, "status").RequireText("FURTHER FAILURES TOLERATED", "GiB 0")
}
