package keys

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func TestCopyOfTheAdminDirectoryCannotEnrollFirst(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	thief := backup{t, filepath.Join(t.TempDir(), "thief.pem"), copyAdminDirectory(t, mesh)}
	thief.runCommand(exitError, "authority", "enroll", "--recovery-key", thief.recoveryPath).RequireText("that `qcmesh init` wrote")

	// The nodes reject the link too, which the authority key signs as in an earlier release.
	stolen, err := meshdirectory.LoadMesh(thief.directory)
	require.NoError(t, err)
	recoveryKey, err := stolen.LoadOrCreateRecoveryKey(thief.recoveryPath)
	require.NoError(t, err)
	signer := stolen.Authority
	signer.Chain, err = signer.Anchor().Extend(nil, signer.PrivateKey, stolen.Genesis.Anchor.PublicKey, authority.GetPublicKey(recoveryKey))
	require.NoError(t, err)
	httpClient, url, _ := waitForNodeStatus(t, stolen, 0)
	_, err = qcmeshv1connect.NewAdminServiceClient(httpClient, url).ApplyUpdate(t.Context(), &qcmeshv1.ApplyUpdateRequest{SignedUpdate: signer.Sign(new(registry.Update))})
	require.ErrorContains(t, err, authority.ErrSignature.Error())

	enrollRecoveryKey(t, mesh)
	require.Equal(t, "presence of the first recovery key", atomicfile.IsPresent(meshdirectory.GetInitialRecoveryKeyPath(mesh.Directory)), false)
	requireOldKeyRejected(t, thief.directory, 0)
}

func TestFirstRotationNeedsNoEnrollmentAndNoAuthorityKey(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	owner, thief := backup{t, filepath.Join(t.TempDir(), "recovery.pem"), mesh.Directory}, backup{t: t, directory: copyAdminDirectory(t, mesh)}
	require.NoError(t, os.Rename(meshdirectory.GetInitialRecoveryKeyPath(mesh.Directory), owner.recoveryPath))
	require.NoError(t, os.Remove(getAdminPath(mesh, "authority-key.pem")))
	thief.runCommand(exitSuccess, "topology", "add", "--nodes", "5")
	nextPath := filepath.Join(t.TempDir(), "next.pem")
	owner.rotateAuthority(exitSuccess, "--next-recovery-key", nextPath).RequireText("Generation: 1")
	requireOldKeyRejected(t, thief.directory, 0)
	owner.runCommand(exitSuccess, "topology", "add", "--nodes", "5")
	require.Equal(t, "nodes that reject the dropped group's keys", owner.listRevokedOwners(1), []topology.NodeID{5, 6, 7, 8, 9})
	owner.rotateAuthority(exitSuccess, "--next-recovery-key", nextPath, "--yes").RequireText("Generation: 2")
}

func TestFirstRotationDoesNotContradictAnInterruptedEnrollment(t *testing.T) {
	t.Parallel()
	mesh, path := meshtest.StartMesh(t, 5), filepath.Join(t.TempDir(), "recovery.pem")
	// The command fails at this lock, after the log has stored its update.
	lockPath := getAdminPath(mesh, config.AddressBookFile+".lock")
	require.NoError(t, os.Symlink("missing/lock", lockPath))
	mesh.RunCommand(exitError, "authority", "enroll", "--recovery-key", path).RequireText(".lock")
	require.NoError(t, os.Remove(lockPath))
	mesh.RunCommand(exitError, "authority", "rotate", "--recovery-key", meshdirectory.GetInitialRecoveryKeyPath(mesh.Directory)).RequireText("authority enroll` again")
	mesh.RunCommand(exitSuccess, "authority", "enroll", "--recovery-key", path)
}
