package operations

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// Hosts are often named node-N. A site stands in for such a host here, because its name need not resolve.
func TestStopCheckOfANameThatIsANodeAndADomainDoesNotIgnoreTheDomain(t *testing.T) {
	t.Parallel()
	hosts := []meshdirectory.Host{{Name: "127.0.0.1", Site: "node-1"}, {Name: "127.0.0.2", Site: "node-2"}, {Name: "127.0.0.3", Site: "node-3"}}
	mesh := meshtest.StartMeshWith(t, meshdirectory.Options{NodeCount: 6, Hosts: hosts, AnchorDirectory: t.TempDir()})
	otherNodes, err := meshdirectory.FailureDomain{Site: "node-3"}.SelectNodes(mesh.LoadAddressBook())
	meshtest.RequireNoError(t, err)
	mesh.KillNodes(otherNodes[0])
	// The site node-1 has two of the five running owners, and the group needs four.
	mesh.RunCommand(exitNegative, "status", "--safe-to-stop", "127.0.0.1")
	mesh.RunCommand(exitNegative, "status", "--safe-to-stop", "node-1").RequireText("a host or a site")
	mesh.RunCommand(exitSuccess, "status", "--safe-to-stop", "node-0")
}
