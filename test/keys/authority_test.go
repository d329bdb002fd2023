package keys

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/keys"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func enrollRecoveryKey(t *testing.T, mesh *meshtest.Mesh) (path string) {
	path = filepath.Join(t.TempDir(), "recovery-key.pem")
	mesh.RunCommand(exitSuccess, "authority", "enroll", "--recovery-key", path).RequireText("Generation: 1")
	return path
}

// requireOldKeyRejected sends node each kind of document from the admin directory in
// oldDirectory. The update would revoke the client identity.
func requireOldKeyRejected(t *testing.T, oldDirectory string, node topology.NodeID) {
	t.Helper()
	old, err := meshdirectory.LoadMesh(oldDirectory)
	meshtest.RequireNoError(t, err)
	httpClient, url, status := waitForNodeStatus(t, old, node)
	old.AddressBook.Version += 100
	service, errs := qcmeshv1connect.NewAdminServiceClient(httpClient, url), make([]error, 3)
	_, errs[0] = service.ApplyUpdate(t.Context(), &qcmeshv1.ApplyUpdateRequest{SignedUpdate: old.Authority.Sign(&registry.Update{Revocations: []string{"client"}})})
	_, errs[1] = service.InstallAddressBook(t.Context(), &qcmeshv1.InstallAddressBookRequest{SignedAddressBook: old.Authority.Sign(&old.AddressBook)})
	order := registry.RestoreOrder{Restore: registry.Restore{ID: 1}, BootIDs: []uint64{status.BootId}}
	_, errs[2] = service.BeginRestore(t.Context(), &qcmeshv1.BeginRestoreRequest{SignedOrder: old.Authority.Sign(&order)})
	for index, err := range errs {
		if err == nil || !strings.Contains(err.Error(), "superseded authority generation") {
			t.Fatalf("%s answered document %d with %v, expected a rejection of the key", node, index, err)
		}
	}
}

func TestLostAuthorityKeyIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	running, firstCopy := startLoad(t, mesh), copyAdminDirectory(t, mesh)
	mesh.RunCommand(exitError, "authority", "rotate", "--recovery-key", "absent").RequireText("absent")
	mesh.RunCommand(exitError, "authority", "enroll", "--recovery-key", getAdminPath(mesh, "recovery.pem")).RequireText("offline")
	recoveryPath, nextPath := enrollRecoveryKey(t, mesh), filepath.Join(t.TempDir(), "next.pem")
	mesh.RunCommand(exitSuccess, "authority", "enroll", "--recovery-key", recoveryPath).RequireText("Generation: 1")
	mesh.RunCommand(exitError, "authority", "enroll", "--recovery-key", nextPath).RequireText("already has the recovery key")
	secondCopy := copyAdminDirectory(t, mesh)
	mesh.RunCommand(exitError, "authority", "rotate", "--recovery-key", getAdminPath(mesh, "authority-key.pem")).RequireText("the recovery key has the public key")
	abandonedKey := readFile(t, getAdminPath(mesh, "authority-key.next.pem"))

	meshtest.RequireNoError(t, os.Remove(getAdminPath(mesh, "authority-key.pem")))
	mesh.RunCommand(exitError, "topology", "activate").RequireText("authority rotate")
	mesh.RunCommand(exitSuccess, "authority", "rotate", "--recovery-key", recoveryPath, "--next-recovery-key", nextPath).RequireText("Generation: 2")
	meshtest.RequireEqual(t, "reuse of a failed rotation's key", string(readFile(t, getAdminPath(mesh, "authority-key.pem"))) == string(abandonedKey), false)
	// A crash between the address book and the rename leaves the key under this name.
	meshtest.RequireNoError(t, os.Rename(getAdminPath(mesh, "authority-key.pem"), getAdminPath(mesh, "authority-key.next.pem")))
	mesh.RegisterCommittee("before-rename")
	for _, node := range meshtest.ListOwners(0, 1) {
		requireOldKeyRejected(t, firstCopy, node)
		requireOldKeyRejected(t, secondCopy, node)
	}
	meshtest.RunCommand(t, exitError, "--directory", secondCopy, "identity", "revoke", "client").RequireText("out of date")
	meshtest.RunCommand(t, exitError, "--directory", secondCopy, "authority", "rotate", "--recovery-key", recoveryPath, "--discard-address-book").RequireText("out of date")
	mesh.RunCommand(exitError, "authority", "rotate", "--recovery-key", recoveryPath).RequireText("the recovery key has the public key")
	mesh.RunCommand(exitSuccess, "authority", "rotate", "--recovery-key", nextPath).RequireText("Generation: 3")

	mesh.KillNodes(7)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-7")
	mesh.StartNodes(7)
	mesh.RequireReason(meshtest.SignFirst(mesh.RegisterCommittee("after-rotation"), 1), certificate.ReasonQuorumMet)
	running.waitForProgress()
}

func TestOldKeyStaysDisabledAfterEveryDiskIsRolledBack(t *testing.T) {
	t.Parallel()
	mesh, nodes := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	oldCopy, rollBack := copyAdminDirectory(t, mesh), mesh.BackUpDisks(nodes...)
	oldKeyCommittee := mesh.RegisterCommittee("old-key")
	mesh.RunCommand(exitSuccess, "authority", "rotate", "--recovery-key", enrollRecoveryKey(t, mesh))
	newKeyCommittee := mesh.RegisterCommittee("new-key")
	for _, node := range nodes { // On another host, no command would have replaced the file.
		oldBook := readFile(t, filepath.Join(meshdirectory.GetAdminDirectory(oldCopy), "address-book.bin"))
		meshtest.RequireNoError(t, os.WriteFile(filepath.Join(config.GetNodeDirectory(mesh.Directory, node), "address-book.bin"), oldBook, 0o600))
	}
	rollBack()
	mesh.KillNodes(nodes...)
	meshtest.RequireNoError(t, os.RemoveAll(config.GetDataDirectory(mesh.Directory, 0)))
	for _, node := range nodes { // The first has an empty disk, and no peer to ask.
		meshtest.RequireNoError(t, mesh.Start(node))
		requireOldKeyRejected(t, oldCopy, node)
	}

	mesh.RunCommand(exitSuccess, "restore", "--all").RequireText("superseded key")
	mesh.RequireReason(meshtest.SignFirst(oldKeyCommittee, 1), certificate.ReasonSealed)
	mesh.RequireReason(meshtest.SignFirst(newKeyCommittee, 1), certificate.ReasonSealed)
	state, err := mesh.OpenAdmin().FetchRegistry(t.Context())
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "revocation count", len(state.Identities.ListRevoked()), 0)
	meshtest.RequireEqual(t, "generation in the log", len(state.GetAuthorityChain()), 2)
	requireOldKeyRejected(t, oldCopy, 0)
}

func TestLostKeyIsReplacedWhileTheMeshWaitsForARestore(t *testing.T) {
	t.Parallel()
	mesh, nodes := meshtest.StartMesh(t, 5), meshtest.ListOwners(0)
	committee, recoveryPath, oldCopy := mesh.RegisterCommittee("eur"), enrollRecoveryKey(t, mesh), copyAdminDirectory(t, mesh)
	mesh.KillNodes(nodes...)
	for _, node := range nodes {
		meshtest.RequireNoError(t, os.RemoveAll(config.GetDataDirectory(mesh.Directory, node)))
	}
	meshtest.RequireNoError(t, mesh.Start(nodes...))
	observer := mesh.OpenAdmin()
	meshtest.WaitUntil(t, func() error {
		_, err := restore.New(membership.New(observer)).Restore(t.Context(), restore.Options{AllGroups: true, DryRun: true})
		return err
	})
	meshtest.RequireNoError(t, os.Remove(getAdminPath(mesh, "authority-key.pem")))
	mesh.RequireTimeoutText("a restore", "authority", "rotate", "--recovery-key", recoveryPath, "--timeout", "2s")
	mesh.RunCommand(exitSuccess, "restore", "--all")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonSealed)
	requireOldKeyRejected(t, oldCopy, 0)
}

func TestRotationOverridesTheAddressBookOfAStolenKey(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	recoveryPath := enrollRecoveryKey(t, mesh)
	meshtest.RunCommand(t, exitSuccess, "--directory", copyAdminDirectory(t, mesh), "topology", "add", "--nodes", "5")
	mesh.RunCommand(exitError, "authority", "rotate", "--recovery-key", recoveryPath).RequireText("--discard-address-book")
	var result keys.Authority
	mesh.RunCommand(exitSuccess, "authority", "rotate", "--recovery-key", recoveryPath, "--discard-address-book", "--json").DecodeJSON(&result)
	meshtest.RequireEqual(t, "warnings", result.Warnings, nil)
	response, err := mesh.OpenAdmin().FetchTopology(t.Context())
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "node count", len(response.Nodes), 5)
}

func TestEnrollmentDisablesEarlierCopies(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	oldCopy := copyAdminDirectory(t, mesh)
	enrollRecoveryKey(t, mesh)
	writeFile(t, filepath.Join(meshdirectory.GetAdminDirectory(oldCopy), "address-book.bin"), readFile(t, getAdminPath(mesh, "address-book.bin")))
	meshtest.RunCommand(t, exitError, "--directory", oldCopy, "identity", "revoke", "client").RequireText("is not the key of authority generation 1")
}

func TestInterruptedEnrollmentEndsWithANewKey(t *testing.T) {
	t.Parallel()
	mesh, path := meshtest.StartMesh(t, 5), filepath.Join(t.TempDir(), "recovery.pem")
	mesh.RunCommand(exitSuccess, "keygen", "--output", getAdminPath(mesh, "authority-key.next.pem"), "--id", "interrupted")
	mesh.RunCommand(exitSuccess, "authority", "enroll", "--recovery-key", path).RequireText("Generation: 2")
	mesh.RegisterCommittee("after-enrollment")
}

func TestRotationOfTheRecoveryKeyRunsAgain(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	arguments := []string{"authority", "rotate", "--recovery-key", enrollRecoveryKey(t, mesh), "--next-recovery-key", filepath.Join(t.TempDir(), "next.pem")}
	mesh.RunCommand(exitSuccess, arguments...)
	mesh.RunCommand(exitSuccess, arguments...).RequireText("Generation: 3")
}

func TestEnrollmentKeepsTheRevocationOfAStoppedGroup(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	old := backup{t: t, directory: copyAdminDirectory(t, mesh)}
	mesh.RunCommand(exitSuccess, "identity", "revoke", "node-9", "--force")
	mesh.KillNodes(meshtest.ListOwners(1)...)
	keyArgument := "--recovery-key=" + meshdirectory.GetInitialRecoveryKeyPath(mesh.Directory)
	old.runCommand(exitError, "authority", "enroll", keyArgument).RequireText("only the stopped nodes node-5,node-6,node-7,node-8 have")
	old.runCommand(exitSuccess, "authority", "enroll", keyArgument, "--yes")
	meshtest.RequireEqual(t, "revoked nodes", old.listRevokedOwners(1), []topology.NodeID{9})
}

// waitForNodeStatus returns an administrator's client, and the node's URL and status. The node need not be ready.
func waitForNodeStatus(t *testing.T, mesh *meshdirectory.Mesh, node topology.NodeID) (*http.Client, string, *qcmeshv1.GetStatusResponse) {
	t.Helper()
	tlsCredentials, err := credentials.LoadCredentials(meshdirectory.GetAdminDirectory(mesh.Directory))
	meshtest.RequireNoError(t, err)
	httpClient, url := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsCredentials.ClientConfig()}}, "https://"+mesh.AddressBook.Nodes[node].API
	t.Cleanup(httpClient.CloseIdleConnections)
	var status *qcmeshv1.GetStatusResponse
	meshtest.WaitUntil(t, func() (err error) {
		status, err = qcmeshv1connect.NewVerifierServiceClient(httpClient, url).GetStatus(t.Context(), new(qcmeshv1.GetStatusRequest))
		return err
	})
	return httpClient, url, status
}
