package keys

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestRotationKeepsAClientRevocationThatASilentNodeMayHave(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	old := takeBackup(t, mesh)
	clientDirectory := meshdirectory.GetClientDirectory(old.directory)
	meshtest.RequireNoError(t, os.CopyFS(clientDirectory, os.DirFS(meshdirectory.GetClientDirectory(mesh.Directory))))
	rotateWithClientRevocation := func(options ...string) (isRevoked bool) {
		writeFile(t, filepath.Join(clientDirectory, credentials.RevokedNodesFile), []byte(`{"formatVersion": 1, "minKeyGenerations": {"node-4": 5}}`))
		old.rotateAuthority(exitSuccess, options...)
		return old.readKeys(4).IsRevoked(0)
	}
	meshtest.RequireEqual(t, "revocation while all nodes answer", rotateWithClientRevocation(), false)
	mesh.KillNodes(0)
	meshtest.RequireEqual(t, "revocation while node-0 is stopped", rotateWithClientRevocation("--yes", "--adopt", "node-4"), true)
}
