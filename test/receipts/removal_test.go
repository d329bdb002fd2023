package receipts

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// Machines that keep running after their replacement, and a caller that reaches no other node, cannot know of it.
func TestReplacedMachinesThatKeepRunningSignNoValidReceipt(t *testing.T) {
	t.Parallel()
	mesh, start := meshtest.StartMesh(t, 6), time.Now()
	committee, oldClient := mesh.RegisterCommittee("eur"), filepath.Join(t.TempDir(), "client")
	clientDirectory := meshdirectory.GetClientDirectory(mesh.Directory)
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(oldClient, clientDirectory))
	saveReceipt := func(signed *certificate.Certificate) (path string) {
		path = filepath.Join(t.TempDir(), "receipt.json")
		mesh.RunCommand(exitSuccess, "verify", meshtest.WriteFile(t, "certificate.json", formatCertificate(signed)),
			"--receipt", path, "--client-directory", oldClient, "--timeout", meshtest.Timeout.String())
		return path
	}
	earlierPath := saveReceipt(meshtest.SignFirst(committee, 1))

	// The revocations reach the mesh directory's files, and none of the running nodes.
	files, err := meshdirectory.LoadMesh(mesh.Directory)
	meshtest.RequireNoError(t, err)
	mesh.KillNodes(4, 5) // Each receipt now has the votes of the other four.
	meshtest.RequireNoError(t, files.RevokeNode(0))
	oneLatePath := saveReceipt(meshtest.SignFirst(committee, 4))
	meshtest.RequireNoError(t, files.RevokeNode(1))
	twoLatePath := saveReceipt(meshtest.SignFirst(committee, 5))
	for _, id := range mesh.ListOwners(0)[2:] {
		meshtest.RequireNoError(t, files.RevokeNode(id))
	}
	laterPath := saveReceipt(meshtest.SignFirst(committee, 2))
	meshtest.RunCommand(t, exitSuccess, "receipt", "verify", oneLatePath, "--ca", getCAPath(mesh))
	meshtest.RunCommand(t, exitNegative, "receipt", "verify", twoLatePath, "--ca", getCAPath(mesh)).RequireText("vote of node-1")
	earlyRemoval := fmt.Sprintf(`{"formatVersion": 1, "minKeyGenerations": {"node-0": 1}, "removalTimes": {"node-0": {"1": %q}}}`, start.Add(-time.Minute).Format(time.RFC3339))
	meshtest.RunCommand(t, exitNegative, "receipt", "verify", oneLatePath, "--ca", getCAPath(mesh),
		"--revoked-nodes", meshtest.WriteFile(t, "early.json", earlyRemoval)).RequireText("vote of node-0")

	revokedPath := filepath.Join(clientDirectory, credentials.RevokedNodesFile)
	for _, flags := range [][]string{
		{"--ca", getCAPath(mesh)},
		{"--ca", filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), "ca.pem")},
		{"--ca", filepath.Join(oldClient, "ca.pem"), "--revoked-nodes", revokedPath},
	} {
		meshtest.RunCommand(t, exitSuccess, append([]string{"receipt", "verify", earlierPath}, flags...)...).RequireText("4 of 6 owners")
		meshtest.RunCommand(t, exitNegative, append([]string{"receipt", "verify", laterPath}, flags...)...).RequireText("was revoked, replaced or retired at")
	}
	meshtest.RunCommand(t, exitError, "receipt", "verify", earlierPath, "--ca", getCAPath(mesh), "--revoked-nodes", revokedPath+".missing")

	informed, err := client.New(loadClientConfig(t, mesh))
	meshtest.RequireNoError(t, err)
	defer informed.Close()
	if result, err := informed.VerifyAt(meshtest.NewContext(t), loadClientConfig(t, mesh).Endpoints[0], meshtest.SignFirst(committee, 3)); err == nil {
		t.Errorf("a client with the revocations got %+v, expected an error", result)
	}

	meshtest.RequireNoError(t, os.WriteFile(revokedPath, []byte("{"), 0o600))
	meshtest.RunCommand(t, exitError, "receipt", "verify", earlierPath, "--ca", getCAPath(mesh)).RequireText(credentials.RevokedNodesFile)
}

// The nodes' clocks are an hour ahead of the one that dates the removal, and the command reaches neither them nor their peers. Its
// file equals that of a removal an hour earlier with correct clocks, after which the machines kept running.
func TestLimitUnreachableMachinesWithClocksAheadLoseTheirLastReceipts(t *testing.T) {
	t.Parallel()
	mesh, path := meshtest.StartMesh(t, 6), filepath.Join(t.TempDir(), "receipt.json")
	signed := meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1)
	mesh.KillNodes(4, 5)
	mesh.RunCommand(exitSuccess, "verify", meshtest.WriteFile(t, "certificate.json", formatCertificate(signed)), "--receipt", path, "--timeout", meshtest.Timeout.String())
	mesh.KillNodes(0, 1, 2, 3)
	files, err := meshdirectory.LoadMesh(mesh.Directory)
	meshtest.RequireNoError(t, err)
	files.Reports.ClockLag = -time.Hour
	meshtest.RequireNoError(t, files.RevokeNode(0))
	meshtest.RequireNoError(t, files.RevokeNode(1))
	meshtest.RunCommand(t, exitNegative, "receipt", "verify", path, "--ca", getCAPath(mesh)).
		RequireText("vote of node-0", "vote of node-1", "its clock was not measured then", "that clock was at least")

	// The documented remedy: the operator states the leads.
	revokedPath := filepath.Join(meshdirectory.GetClientDirectory(mesh.Directory), credentials.RevokedNodesFile)
	file, err := credentials.ReadRevokedNodesFile(revokedPath)
	meshtest.RequireNoError(t, err)
	file.ClockLeadsMs = map[string]map[topology.KeyGeneration]int64{}
	for name, minGeneration := range file.MinKeyGenerations {
		file.ClockLeadsMs[name] = map[topology.KeyGeneration]int64{minGeneration: time.Hour.Milliseconds()}
	}
	content, err := json.Marshal(file)
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, os.WriteFile(revokedPath, content, 0o600))
	meshtest.RunCommand(t, exitSuccess, "receipt", "verify", path, "--ca", getCAPath(mesh))
}

func TestRevocationMeasuresTheClockOfARunningNode(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	// After the restart, no peer has a sample of the clock of node-4.
	mesh.KillNodes(0, 1, 2, 3, 4, 5)
	mesh.StartNodes(0, 1, 2, 3, 5)
	mesh.RunCommand(exitSuccess, "identity", "revoke", "node-4", "--force", "--yes")
	mesh.RunCommand(exitSuccess, "identity", "revoke", "node-5", "--force", "--yes")
	file, err := credentials.ReadRevokedNodesFile(filepath.Join(meshdirectory.GetClientDirectory(mesh.Directory), credentials.RevokedNodesFile))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "clock leads", file.ClockLeadsMs, map[string]map[topology.KeyGeneration]int64{"node-5": {file.MinKeyGenerations["node-5"]: 0}})
}

func TestMissingRevocationFileMakesNoReceiptValid(t *testing.T) {
	t.Parallel()
	mesh, path := meshtest.StartMesh(t, 6), filepath.Join(t.TempDir(), "receipt.json")
	signed := meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1)
	mesh.RunCommand(exitSuccess, "verify", meshtest.WriteFile(t, "certificate.json", formatCertificate(signed)), "--receipt", path)
	mesh.RunCommand(exitSuccess, "identity", "revoke", "node-5", "--force")
	mesh.RunCommand(exitSuccess, "ca", "add")
	issued := t.TempDir()
	mesh.RunCommand(exitSuccess, "identity", "issue", "bank/payments", "--output", issued)

	admin, revokedPath := meshdirectory.GetAdminDirectory(mesh.Directory), filepath.Join(t.TempDir(), "copy.json")
	meshtest.RequireNoError(t, os.Rename(filepath.Join(admin, credentials.RevokedNodesFile), revokedPath))
	for _, directory := range []string{issued, meshdirectory.GetClientDirectory(mesh.Directory)} {
		meshtest.RequireNoError(t, os.Remove(filepath.Join(directory, credentials.RevokedNodesFile)))
	}
	for _, caPath := range []string{
		getCAPath(mesh), filepath.Join(issued, "ca.pem"), filepath.Join(admin, "ca.pem"), filepath.Join(admin, "receipt-ca.pem"),
		filepath.Join(mesh.Directory, "nodes", "node-0", "ca.pem"),
	} {
		meshtest.RunCommand(t, exitNegative, "receipt", "verify", path, "--ca", caPath).RequireText("revoked-nodes.json is missing")
		meshtest.RunCommand(t, exitSuccess, "receipt", "verify", path, "--ca", caPath, "--revoked-nodes", revokedPath)
	}
}

// The first command was killed after it had written the files, and before it reached a node.
func TestUnpublishedRevocationIsDatedByTheCommandThatPublishesIt(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{{"identity", "revoke", "node-2", "--force"}, {"topology", "activate"}, {"topology", "replace", "node-2"}} {
		t.Run(arguments[1], func(t *testing.T) {
			t.Parallel()
			mesh := meshtest.StartMesh(t, 6)
			files, err := meshdirectory.LoadMesh(mesh.Directory)
			meshtest.RequireNoError(t, err)
			files.Reports.ClockLag = -time.Hour // the time since that command
			files.Reports.NodeClocks = map[topology.NodeID]credentials.NodeClock{2: {Lead: time.Second}}
			meshtest.RequireNoError(t, files.RevokeNode(2))
			runAndReadRemoval := func(arguments ...string) credentials.Removal {
				mesh.RunCommand(exitSuccess, arguments...)
				recorded, err := meshdirectory.ReadRecordedRevocations(mesh.Directory)
				meshtest.RequireNoError(t, err)
				removal, _ := recorded.FindRemoval(2, 0, time.Time{})
				return removal
			}
			start := time.Now()
			removal := runAndReadRemoval(arguments...)
			meshtest.RequireEqual(t, "the removal follows the start of the second command", removal.Time.After(start), true)
			meshtest.RequireEqual(t, "the clock lead", removal.ClockLead, time.Second)
			meshtest.RequireEqual(t, "the removal after a further command", runAndReadRemoval("topology", "activate"), removal)
		})
	}
}
