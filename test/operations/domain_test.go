package operations

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestOneCommandChecksOrReplacesAHostOrASite(t *testing.T) {
	t.Parallel()
	hosts := []meshdirectory.Host{
		{Name: "127.0.0.1", Site: "north"}, {Name: "127.0.0.2", Site: "north"}, {Name: "127.0.0.3", Site: "south"},
		{Name: "127.0.0.4", Site: "south"}, {Name: "127.0.0.5", Site: "west"}, {Name: "127.0.0.6", Site: "west"},
	}
	mesh := meshtest.StartMeshWith(t, meshdirectory.Options{NodeCount: 12, Hosts: hosts, AnchorDirectory: t.TempDir()})
	selectNodes := func(domain meshdirectory.FailureDomain) []topology.NodeID {
		ids, err := domain.SelectNodes(&mesh.LoadNode(0).AddressBook)
		meshtest.RequireNoError(t, err)
		return ids
	}
	committee := mesh.RegisterCommittee("eur")
	round := mesh.FindRound(committee, 1)
	mesh.RequireReason(meshtest.SignFirst(committee, round), certificate.ReasonQuorumMet)
	mesh.RunCommand(exitSuccess, "status", "--safe-to-stop", "south").RequireText("south is safe to stop", "2 groups", "4 nodes")
	mesh.RunCommand(exitError, "status", "--safe-to-stop", "east").RequireText(`no node, host or site "east"`)
	mesh.RunCommand(exitError, "topology", "replace", "--from-site", "south").RequireText("is running")

	hostNodes := selectNodes(meshdirectory.FailureDomain{HostName: "127.0.0.6"})
	mesh.KillNodes(hostNodes...)
	mesh.RunCommand(exitSuccess, "status", "--safe-to-stop", "127.0.0.3")
	mesh.RunCommand(exitSuccess, "status", "--safe-to-stop", "west")
	mesh.RunCommand(exitNegative, "status", "--safe-to-stop", "south").RequireText("2 of 2 groups need its nodes")
	mesh.RunCommand(exitError, "topology", "replace", "node-1", "--from-host", "127.0.0.6").RequireText("exactly one of")
	mesh.RunCommand(exitError, "topology", "replace", "--from-host", "127.0.0.9").RequireText(`no host "127.0.0.9"`)
	mesh.RunCommand(exitSuccess, "topology", "replace", "--from-host", "127.0.0.6", "--host", "127.0.0.7")
	meshtest.RequireEqual(t, "nodes of the new host", selectNodes(meshdirectory.FailureDomain{HostName: "127.0.0.7"}), hostNodes)
	mesh.StartNodes(hostNodes...)

	siteNodes, hostNodes := selectNodes(meshdirectory.FailureDomain{Site: "south"}), selectNodes(meshdirectory.FailureDomain{HostName: "127.0.0.3"})
	mesh.KillNodes(siteNodes...)
	tooMany := meshtest.WriteFile(t, "hosts.txt", "127.0.0.8 east\n127.0.0.9 east\n127.0.0.10 east\n")
	mesh.RunCommand(exitError, "topology", "replace", "--from-site", "south", "--hosts", tooMany).RequireText("expected at most 2")
	var change membership.TopologyChange
	mesh.RunCommand(exitSuccess, "topology", "replace", "--from-site", "south", "--json",
		"--hosts", meshtest.WriteFile(t, "hosts.txt", "127.0.0.8 east\n127.0.0.9 east\n")).DecodeJSON(&change)
	meshtest.RequireEqual(t, "warnings", len(change.Warnings), 0)
	meshtest.RequireEqual(t, "nodes of the new site", selectNodes(meshdirectory.FailureDomain{Site: "east"}), siteNodes)
	book := mesh.LoadNode(siteNodes[0]).AddressBook
	meshtest.RequireEqual(t, "address book version", book.Version, 3)
	meshtest.RequireEqual(t, "host of a former neighbor", meshdirectory.GetHost(book.Nodes[hostNodes[1]]), meshdirectory.GetHost(book.Nodes[hostNodes[0]]))
	mesh.StartNodes(siteNodes...)
	mesh.KillNodes(selectNodes(meshdirectory.FailureDomain{Site: "north"})...)
	mesh.RequireConflictRefused(committee, round)
}

func TestReplacementOfAHostWithAMajorityNeedsAConfirmation(t *testing.T) {
	t.Parallel()
	mesh := meshtest.CreateMesh(t, meshdirectory.Options{NodeCount: 12}, 0)
	mesh.RunCommand(exitError, "topology", "replace", "--from-host", "localhost", "--without-quorum").RequireText("group 0 may lose a majority", "1 more groups", "--yes")
	meshtest.RequireEqual(t, "address book version", mesh.LoadNode(0).AddressBook.Version, 1)
}
