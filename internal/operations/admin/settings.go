package admin

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// getSettingsPath returns the config.json that a command reads in meshDirectory.
func getSettingsPath(meshDirectory string) string {
	if meshdirectory.HasAdminDirectory(meshDirectory) {
		return filepath.Join(meshdirectory.GetAdminDirectory(meshDirectory), config.SettingsFile)
	}
	return filepath.Join(meshdirectory.GetClientDirectory(meshDirectory), config.SettingsFile)
}

// describeGenesisMismatch names the settings that can make a correct registry log fail its check, because its hash chain starts from them.
func (a *Admin) describeGenesisMismatch(ctx context.Context) string {
	path, local := getSettingsPath(a.Mesh.Directory), a.Mesh.Genesis
	switch remote, err := a.FetchTopology(ctx); {
	case err == nil && remote.Mesh != local.Anchor.Mesh:
		return fmt.Sprintf(`"mesh" in %s is %q, but the nodes have %q`, path, local.Anchor.Mesh, remote.Mesh)
	case err == nil && int(remote.Replicas) != local.Replicas && remote.GrowthStep == 0:
		return fmt.Sprintf(`"replicas" in %s is %d, but the nodes have %d`, path, local.Replicas, remote.Replicas)
	}
	return fmt.Sprintf(`the log starts from "authorityPublicKey", "recoveryPublicKey" and "initialGroupCount", so check that %s has the nodes' values`, path)
}
