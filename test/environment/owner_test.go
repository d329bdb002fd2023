package environment_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

const serviceUserID = 65532

func visitFiles(t *testing.T, directory string, visit func(path string) error) {
	t.Helper()
	meshtest.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return visit(path)
	}))
}

func TestRootKeepsTheOwnerOfEveryFile(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can own a file for another user; package fileowner tests the rule")
	}
	t.Parallel()
	mesh := meshtest.CreateMesh(t, meshdirectory.Options{NodeCount: 6}, 0)
	visitFiles(t, mesh.Directory, func(path string) error { return os.Lchown(path, serviceUserID, serviceUserID) })
	getPath := func(name string) string { return filepath.Join(mesh.Directory, name) }

	mesh.StartNodes(mesh.ListOwners(0)...)
	mesh.RequireReason(meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1), certificate.ReasonQuorumMet)
	mesh.RunCommand(0, "identity", "issue", "payments", "--output", getPath("services/payments"))
	mesh.RunCommand(0, "evidence", "export", "--output", getPath("evidence.jsonl"))
	mesh.RunCommand(0, "keygen", "--output", getPath("signer.pem"))
	mesh.RunCommand(0, "sign", getPath("signer.pem"), "--create-history", "--history", getPath("history"), "--mesh=local", "--committee=eur", "--epoch=1", "--round=1",
		"--payload", getPath("client/config.json"), "--output", getPath("certificate.json"))
	mesh.RunCommand(0, "identity", "renew")
	mesh.StopNodes(5)
	mesh.RunCommand(0, "topology", "replace", "node-5")
	mesh.StartNodes(5)
	mesh.StopNodes(mesh.ListOwners(0)...)

	visitFiles(t, mesh.Directory, func(path string) error {
		var stat syscall.Stat_t
		err := syscall.Lstat(path, &stat)
		if stat.Uid != serviceUserID || stat.Gid != serviceUserID {
			t.Errorf("%s belongs to %d:%d, expected %[4]d:%[4]d", path, stat.Uid, stat.Gid, serviceUserID)
		}
		return err
	})
}
