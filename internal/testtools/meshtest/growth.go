package meshtest

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// StartGrowableMesh is StartMesh with groups of five, and ports for addedNodeCount more nodes.
func StartGrowableMesh(t testing.TB, groupCount, addedNodeCount int) *Mesh {
	t.Helper()
	mesh := CreateMesh(t, meshdirectory.Options{NodeCount: groupCount * topology.GrowableReplicas, Replicas: topology.GrowableReplicas}, addedNodeCount)
	RequireNoError(t, mesh.StartAll(""))
	RequireNoError(t, mesh.WaitUntilReady(NewContext(t)))
	return mesh
}

// LoadAddressBook returns the book of the admin directory.
func (m *Mesh) LoadAddressBook() *topology.AddressBook { return &m.loadAdminDirectory().AddressBook }

func (m *Mesh) loadAdminDirectory() *meshdirectory.Mesh {
	m.t.Helper()
	mesh, err := meshdirectory.LoadMeshWithoutKeys(m.Directory)
	RequireNoError(m.t, err)
	return mesh
}

// BeginGrowth runs `topology grow` until it has written the added owners' directories, and kills it.
func (m *Mesh) BeginGrowth() {
	m.t.Helper()
	command := exec.CommandContext(m.t.Context(), m.Executable, "--directory", m.Directory, "topology", "grow")
	RequireNoError(m.t, command.Start())
	WaitUntil(m.t, func() error {
		if step := m.LoadAddressBook().Growth; step != topology.GrowthListed {
			return fmt.Errorf("the growth is at step %d, expected %d", step, topology.GrowthListed)
		}
		return nil
	})
	RequireNoError(m.t, command.Process.Kill())
	_ = command.Wait() // It reports the signal.
}

// FinishGrowth follows BeginGrowth. It starts the added owners, and runs the command again.
func (m *Mesh) FinishGrowth() {
	m.t.Helper()
	RequireNoError(m.t, m.Start(m.loadAdminDirectory().ListAddedOwners()...))
	m.RunCommand(0, "topology", "grow").RequireText("Every group has 6 owners")
}
