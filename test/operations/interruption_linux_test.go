package operations

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// requireConsistentMesh checks that all directories of a mesh load and agree.
func requireConsistentMesh(t *testing.T, directory string, nodeCount int) {
	t.Helper()
	mesh, err := meshdirectory.LoadMesh(directory)
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "node count", len(mesh.AddressBook.Nodes), nodeCount)
	clientConfig, err := client.LoadConfig(meshdirectory.GetClientDirectory(directory))
	meshtest.RequireNoError(t, err)
	for _, id := range mesh.ListNodes() {
		node, err := config.Load(directory, id)
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "address book of "+id.String(), node.AddressBook, mesh.AddressBook)
		meshtest.RequireEqual(t, "client endpoint of "+id.String(), clientConfig.Endpoints[id], mesh.AddressBook.Nodes[id].API)
	}
}

// listInitArguments returns the arguments for a mesh of two nodes on reserved ports.
func listInitArguments(t *testing.T) []string {
	t.Helper()
	ports, err := supervisor.ReservePorts(4)
	meshtest.RequireNoError(t, err)
	t.Cleanup(ports.Release)
	return []string{"init", "--nodes=2", "--replicas=1", fmt.Sprint("--base-port=", ports.BasePort)}
}

func TestInitRunsAgainAfterAKill(t *testing.T) {
	t.Parallel()
	initArguments := append(listInitArguments(t), "--nodes=1")
	killAtEachFileOperation(t, func(runAndKill func(...string) bool) {
		directory := filepath.Join(t.TempDir(), "mesh")
		arguments := append([]string{"--directory", directory}, initArguments...)
		if runAndKill(arguments...) && !meshdirectory.HasMesh(directory) {
			meshtest.RunCommand(t, exitSuccess, arguments...)
		}
		requireConsistentMesh(t, directory, 1)
	})
}

func TestOfflineCommandsRunAgainAfterAKill(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		arguments []string
		nodeCount int
	}{
		"topology add":     {[]string{"topology", "add", "--nodes=1", "--without-quorum"}, 3},
		"topology replace": {[]string{"topology", "replace", "node-1", "--host=127.0.0.2", "--without-quorum"}, 2},
		"identity renew":   {[]string{"identity", "renew"}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original := t.TempDir()
			meshtest.RunCommand(t, exitSuccess, append(listInitArguments(t), "--directory", original)...)
			killAtEachFileOperation(t, func(runAndKill func(...string) bool) {
				directory := t.TempDir()
				meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(directory, original))
				arguments := append([]string{"--directory", directory}, test.arguments...)
				if runAndKill(arguments...) {
					meshtest.RunCommand(t, exitSuccess, arguments...)
				}
				requireConsistentMesh(t, directory, test.nodeCount)
			})
		})
	}
}

func TestIdentityIssueRunsAgainAfterAKill(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	meshtest.RunCommand(t, exitSuccess, append(listInitArguments(t), "--directory", directory)...)
	killAtEachFileOperation(t, func(runAndKill func(...string) bool) {
		output := filepath.Join(t.TempDir(), "bank")
		arguments := []string{"--directory", directory, "identity", "issue", "bank", "--output", output}
		runAndKill(arguments...)
		if _, err := client.LoadConfig(output); err != nil {
			meshtest.RunCommand(t, exitSuccess, arguments...)
		}
		_, err := client.LoadConfig(output)
		meshtest.RequireNoError(t, err)
	})
}

func TestKeygenAndSignLeaveNoPartialFile(t *testing.T) {
	t.Parallel()
	killAtEachFileOperation(t, func(runAndKill func(...string) bool) {
		path := filepath.Join(t.TempDir(), "signer.pem")
		runAndKill("keygen", "--output", path)
		if _, err := os.Stat(path); err != nil {
			meshtest.RunCommand(t, exitSuccess, "keygen", "--output", path)
		}
		_, err := credentials.ReadPrivateKey[ed25519.PrivateKey](path)
		meshtest.RequireNoError(t, err)
	})
	keyPath := generateKeyFile(t)
	killAtEachFileOperation(t, func(runAndKill func(...string) bool) {
		path := writeCertificate(t, meshtest.SignFirst(demo.NewCommittee(meshdirectory.DefaultMesh, "eur"), 1))
		arguments := []string{"sign", "--certificate", path, "--output", path, keyPath}
		runAndKill(arguments...)
		meshtest.RunCommand(t, exitSuccess, arguments...)
		signed, err := apiconvert.ReadCertificate(path)
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "signature count", len(signed.Signatures), demo.Threshold+1)
	})
}

func TestRegistryApplyAndRestoreRunAgainAfterAKill(t *testing.T) {
	t.Parallel()
	mesh, committee := meshtest.StartMesh(t, 5), demo.NewCommittee(meshdirectory.DefaultMesh, "eur")
	killAtEachFileOperation(t, func(runAndKill func(...string) bool) {
		committee.Epoch++
		arguments := []string{"registry", "apply", meshtest.WriteFile(t, "registry.jsonl", formatRegistryFile(t, committee.BuildUpdate()))}
		runAndKill(append(arguments, "--directory", mesh.Directory)...)
		mesh.RunCommand(exitSuccess, arguments...)
		mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	})
	killAtEachFileOperation(t, func(runAndKill func(...string) bool) {
		committee.Epoch++
		mesh.ApplyUpdate(committee.BuildUpdate())
		mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
		runAndKill("--directory", mesh.Directory, "restore", "--all")
		mesh.RunCommand(exitSuccess, "restore", "--all")
		mesh.RequireReason(meshtest.SignFirst(committee, 2), certificate.ReasonSealed)
	})
}

func TestReplacementFailsIfNoRunningNodeReceivesIt(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	mesh.KillNodes(4)
	bookPath := filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), config.AddressBookFile)
	original, err := os.ReadFile(bookPath)
	meshtest.RequireNoError(t, err)
	isChanged := false
	status := traceFileOperations(t, []string{"topology", "replace", "node-4", "--host=127.0.0.2", "--timeout=10s", "--directory", mesh.Directory}, func(*os.Process) {
		if current, err := os.ReadFile(bookPath); err == nil && !isChanged && !bytes.Equal(current, original) {
			isChanged = true
			mesh.KillNodes(0, 1, 2, 3)
		}
	})
	meshtest.RequireEqual(t, "the address book changed", isChanged, true)
	meshtest.RequireEqual(t, "exit status", status.ExitStatus(), exitError)
}
