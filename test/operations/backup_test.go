package operations

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/backup"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

var manualShellBlock = regexp.MustCompile("(?s)```sh\n(.*?)\n *```")

// backupManual runs the shell blocks of "Backups" in docs/operations.md, in a directory whose qcmesh-data is a mesh.
type backupManual struct {
	t         *testing.T
	directory string
	blocks    [][]string
	// environment has the variables that the page asks the reader to set.
	environment []string
}

func openBackupManual(t *testing.T, mesh *meshtest.Mesh) *backupManual {
	t.Helper()
	_, section, _ := strings.Cut(readText(t, "../../docs/operations.md"), "\n## Backups\n")
	section, _, _ = strings.Cut(section, "\n## ")
	manual := &backupManual{t: t, directory: t.TempDir(), blocks: manualShellBlock.FindAllStringSubmatch(section, -1)}
	meshtest.RequireNoError(t, os.Symlink(mesh.Directory, filepath.Join(manual.directory, "qcmesh-data")))
	manual.environment = []string{"BACKUP=" + manual.getBackupPath()}
	return manual
}

func (m *backupManual) getBackupPath() string { return filepath.Join(m.directory, "backup") }

// buildCommand returns the block at index, which must contain text.
func (m *backupManual) buildCommand(index int, text string, environment ...string) *exec.Cmd {
	m.t.Helper()
	block := m.blocks[index][1]
	meshtest.RequireEqual(m.t, fmt.Sprintf("block %q has %q", block, text), strings.Contains(block, text), true)
	command := exec.CommandContext(meshtest.NewContext(m.t), "bash", "-euc", fmt.Sprintf("qcmesh() { exec %q \"$@\"; }\n%s", meshtest.GetExecutable(m.t), block))
	command.Dir, command.Env = m.directory, append(append(os.Environ(), m.environment...), environment...)
	return command
}

func (m *backupManual) runBlock(index int, text string, environment ...string) {
	m.t.Helper()
	if output, err := m.buildCommand(index, text, environment...).CombinedOutput(); err != nil {
		m.t.Fatalf("%s: %v\n%s", m.blocks[index][1], err, output)
	}
}

func startFollower(t *testing.T, command *exec.Cmd) *supervisor.Child {
	t.Helper()
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	child, err := supervisor.StartChild(command)
	meshtest.RequireNoError(t, err)
	t.Cleanup(func() {
		if child.Kill(); t.Failed() {
			t.Logf("output of the follower:\n%s", &output)
		}
	})
	return child
}

func createBackup(t *testing.T, mesh *meshtest.Mesh) (directory string) {
	t.Helper()
	directory = filepath.Join(t.TempDir(), "backup")
	mesh.RunCommand(exitSuccess, "backup", "create", directory)
	return directory
}

func verifyBackup(t *testing.T, directory string) (report backup.Report) {
	t.Helper()
	meshtest.RunCommand(t, exitSuccess, "backup", "verify", directory, "--json").DecodeJSON(&report)
	return report
}

// waitForBackup polls a backup that is being written. Once it exists, it must be valid at every read.
func waitForBackup(t *testing.T, directory string, matches func(*backup.Summary) bool) {
	t.Helper()
	meshtest.WaitUntil(t, func() error {
		if _, err := os.Stat(filepath.Join(directory, "backup.json")); err != nil {
			return err
		}
		report, err := backup.Verify(t.Context(), directory, t.Logf)
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "problems", report.Problems, []string{})
		if !matches(report.Backup) {
			return fmt.Errorf("the backup is %+v", report.Backup)
		}
		return nil
	})
}

func applyRevocation(mesh *meshtest.Mesh, id string) {
	mesh.ApplyUpdate(&registry.Update{RevokedSigners: []string{id}})
}

func readSuccessorEpochs(t *testing.T, path string) map[string]uint64 {
	t.Helper()
	epochs := map[string]uint64{}
	for line := range strings.Lines(readText(t, path)) {
		var fields struct {
			Committee struct {
				Name  string
				Epoch uint64
			}
		}
		meshtest.RequireNoError(t, json.Unmarshal([]byte(line), &fields))
		epochs[fields.Committee.Name] = fields.Committee.Epoch
	}
	return epochs
}

func getSuccessorPath(mesh *meshtest.Mesh) string {
	return filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), "successor-epochs.jsonl")
}

// The test loses every node, every anchor, and all that admin/ has learned since init.
func TestManualRecoversFromADisasterWithItsBackup(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	manual, owners, keyCopy := openBackupManual(t, mesh), mesh.ListOwners(0), copyAdminDirectory(t, mesh)
	meshtest.RequireEqual(t, "block count", len(manual.blocks), 9)
	manual.runBlock(0, "identity issue")
	follower := startFollower(t, manual.buildCommand(1, "--follow"))
	waitForBackup(t, manual.getBackupPath(), func(*backup.Summary) bool { return true })

	committee := mesh.RegisterCommittee("eur")
	quarantineSharedMembers(t, mesh, committee, 1)
	applyRevocation(mesh, committee.GetMemberID(0))
	mesh.RunCommand(exitSuccess, "identity", "revoke", "bank-7", "--force")
	waitForBackup(t, manual.getBackupPath(), func(summary *backup.Summary) bool {
		return summary.Logs[0].ProofCount == 3 && summary.Logs[0].RevocationCount == 2
	})
	manual.runBlock(2, "backup verify")
	manual.runBlock(3, "rehearse")

	follower.Kill()
	mesh.KillNodes(owners...)
	for _, name := range []string{"nodes", "anchors"} {
		meshtest.RequireNoError(t, os.RemoveAll(filepath.Join(mesh.Directory, name)))
	}
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(meshdirectory.GetAdminDirectory(mesh.Directory), meshdirectory.GetAdminDirectory(keyCopy)))
	manual.runBlock(4, "backup import")
	manual.runBlock(5, "--from-host", "OLD_HOST=127.0.0.1", "NEW_HOST=127.0.0.2")
	meshtest.RequireNoError(t, mesh.Start(owners...))
	waitForAnswers(t, mesh)
	manual.runBlock(6, "restore --all", "REPLACED=node-0,node-1,node-2,node-3,node-4,node-5")
	manual.runBlock(7, "registry apply")
	manual.runBlock(8, "identity issue")
	for _, name := range []string{"config.json", "revoked-nodes.json"} {
		content := readText(t, filepath.Join(manual.directory, "after-disaster", name))
		meshtest.RequireNoError(t, os.WriteFile(filepath.Join(manual.directory, "backup-agent", "client", name), []byte(content), 0o600))
	}
	meshtest.RunCommand(t, exitSuccess, "--directory", filepath.Join(manual.directory, "backup-agent"), "backup", "create", filepath.Join(t.TempDir(), "backup"))

	mesh.RequireReason(meshtest.SignConflict(committee, 1), certificate.ReasonSealed)
	committee.Epoch = readSuccessorEpochs(t, getSuccessorPath(mesh))["eur"]
	result := mesh.RequireReason(committee.SignRelease(1, "next", 0, demo.MemberCount), certificate.ReasonQuorumMet)
	statusCounts := map[certificate.SignerStatus]int{}
	for _, signer := range result.Signers {
		statusCounts[signer.Status]++
	}
	meshtest.RequireEqual(t, "quarantined signers", statusCounts[certificate.SignerStatusQuarantined], 3)
	meshtest.RequireEqual(t, "revoked signers", statusCounts[certificate.SignerStatusRevoked], 1)
	state, err := mesh.OpenAdmin().FetchRegistry(t.Context())
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "revoked identities", state.Identities.ListRevoked(), []string{"bank-7"})

	// The backup goes on, and keeps the log from before the disaster.
	mesh.RunCommand(exitSuccess, "backup", "create", manual.getBackupPath()).RequireText("keeps that file, and continues in registry-2.jsonl")
	meshtest.RequireEqual(t, "log count", len(verifyBackup(t, manual.getBackupPath()).Backup.Logs), 2)
	mesh.RunCommand(exitSuccess, "backup", "import", manual.getBackupPath()).RequireText("Added 0 updates and 0 proofs")
	mesh.RunCommand(exitSuccess, "registry", "successors", "--output", getSuccessorPath(mesh))
	mesh.RunCommand(exitSuccess, "registry", "apply", getSuccessorPath(mesh))
}

func TestManualRecoversALostAdminDirectoryWithoutASeal(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	manual, keyCopy := openBackupManual(t, mesh), copyAdminDirectory(t, mesh)
	committee := mesh.RegisterCommittee("eur")
	mesh.RunCommand(exitSuccess, "backup", "create", manual.getBackupPath())

	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(meshdirectory.GetAdminDirectory(mesh.Directory), meshdirectory.GetAdminDirectory(keyCopy)))
	manual.runBlock(4, "backup import")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	applyRevocation(mesh, committee.GetMemberID(0))
	mesh.RequireReason(meshtest.SignFirst(committee, 2), certificate.ReasonBelowThreshold)
}

func TestFollowerOutlastsOutagesAndSavesANodeRevocation(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 6), t.TempDir()
	owners, keyCopy := mesh.ListOwners(0), copyAdminDirectory(t, mesh)
	mesh.StopNodes(owners...)
	follower := startFollower(t, exec.CommandContext(t.Context(), meshtest.GetExecutable(t), "--directory", keyCopy, "backup", "create", directory, "--follow"))
	mesh.StartNodes(owners...)
	waitForBackup(t, directory, func(*backup.Summary) bool { return true })
	mesh.RunCommand(exitError, "backup", "create", directory).RequireText("another `qcmesh backup create` is writing")

	mesh.KillNodes(0)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-0")
	mesh.RegisterCommittee("eur")
	waitForBackup(t, directory, func(summary *backup.Summary) bool {
		return summary.AddressBookVersion == 2 && summary.Logs[0].EpochCount == 1
	})
	follower.Signal(syscall.SIGTERM)
	meshtest.RequireEqual(t, "exit status after SIGTERM", follower.Wait().ExitCode(), exitSuccess)

	meshtest.RunCommand(t, exitError, "--directory", keyCopy, "backup", "import", directory).RequireText("--adopt node-0")
	meshtest.RunCommand(t, exitSuccess, "--directory", keyCopy, "backup", "import", directory, "--adopt", "node-0").RequireText("address book version 2")
}

func TestBackupSurvivesATornAppendAndReportsDamage(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	mesh.RegisterCommittee("eur")
	directory := createBackup(t, mesh)
	logPath, byteCount := filepath.Join(directory, "registry-1.jsonl"), verifyBackup(t, directory).Backup.Logs[0].ByteCount
	meshtest.RequireNoError(t, os.WriteFile(logPath, []byte(readText(t, logPath)[:byteCount]+`{"entry":"AQ`), 0o600))
	verifyBackup(t, directory)
	mesh.RegisterCommittee("usd")
	mesh.RunCommand(exitSuccess, "backup", "create", directory)
	meshtest.RequireEqual(t, "epoch count", verifyBackup(t, directory).Backup.Logs[0].EpochCount, 2)
	meshtest.RunCommand(t, exitSuccess, "registry", "verify", logPath)

	for _, name := range []string{"backup.json", "registry-1.jsonl", "address-book.bin"} {
		path := filepath.Join(directory, name)
		content := readText(t, path)
		flipped := []byte(content)
		flipped[bytes.LastIndexByte(flipped[:len(flipped)/4], '"')+30] ^= 1
		for _, damaged := range []string{string(flipped), content[:len(content)/2]} {
			meshtest.RequireNoError(t, os.WriteFile(path, []byte(damaged), 0o600))
			meshtest.RunCommand(t, exitNegative, "backup", "verify", directory).RequireText("INVALID")
			mesh.RunCommand(exitError, "backup", "import", directory)
			mesh.RunCommand(exitError, "backup", "create", directory).RequireText("create one in a new directory")
			meshtest.RequireEqual(t, name+" is unchanged", readText(t, path) == damaged, true)
		}
		meshtest.RequireNoError(t, os.Remove(path))
		meshtest.RunCommand(t, exitNegative, "backup", "verify", directory).RequireText(name)
		meshtest.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	}

	meshtest.RunCommand(t, exitError, "backup", "verify", t.TempDir()).RequireText("no backup.json", "no copy of a node's data/")
	mesh.RunCommand(exitError, "backup", "create", meshdirectory.GetAdminDirectory(mesh.Directory)).RequireText("expected a new or empty directory")
	clientOnly := t.TempDir()
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(meshdirectory.GetClientDirectory(clientOnly), meshdirectory.GetClientDirectory(mesh.Directory)))
	meshtest.RunCommand(t, exitError, "--directory", clientOnly, "backup", "create", directory).RequireText("auditor/NAME")
}

func TestImportAsksBeforeItTrustsAReplacedAuthorityKey(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	keyCopy := copyAdminDirectory(t, mesh)
	mesh.RegisterCommittee("eur")
	mesh.RunCommand(exitSuccess, "authority", "rotate", "--recovery-key", meshdirectory.GetInitialRecoveryKeyPath(mesh.Directory))
	directory, journal := createBackup(t, mesh), filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), "journal")
	mesh.RunCommand(exitSuccess, "backup", "import", directory).RequireText("Added 0 updates")
	meshtest.RequireNoError(t, os.RemoveAll(journal))
	mesh.RunCommand(exitError, "backup", "import", directory).RequireText("--confirm-replaced-key")
	meshtest.RequireEqual(t, "the journal exists", atomicfile.IsPresent(journal), false)
	mesh.RunCommand(exitSuccess, "backup", "import", directory, "--confirm-replaced-key").RequireText("Added 2 updates")

	// A copy from before the rotation follows the manual: it takes the backup's address book, and rotates again.
	runOnCopy := func(expectedStatus int, arguments ...string) meshtest.Output {
		return meshtest.RunCommand(t, expectedStatus, append(arguments, "--directory", keyCopy)...)
	}
	runOnCopy(exitError, "backup", "import", directory).RequireText("it has authority generation 0")
	bookPath := filepath.Join(meshdirectory.GetAdminDirectory(keyCopy), config.AddressBookFile)
	meshtest.RequireNoError(t, os.WriteFile(bookPath, []byte(readText(t, filepath.Join(directory, config.AddressBookFile))), 0o600))
	runOnCopy(exitSuccess, "authority", "rotate", "--recovery-key", meshdirectory.GetInitialRecoveryKeyPath(mesh.Directory))
	runOnCopy(exitSuccess, "backup", "import", directory).RequireText("Added 0 updates")
	runOnCopy(exitSuccess, "restore", "--all")
}

func TestVerifyChecksSnapshotsOfDataDirectories(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	mesh.RequireReason(meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1), certificate.ReasonQuorumMet)
	directory, source := createBackup(t, mesh), config.GetDataDirectory(mesh.Directory, 1)
	meshtest.RunCommand(t, exitNegative, "backup", "verify", source).RequireText("another process may be using")
	mesh.StopNodes(1)
	snapshot := config.GetDataDirectory(directory, 1)
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(snapshot, source))
	for _, path := range []string{directory, snapshot} {
		snapshots := verifyBackup(t, path).Snapshots
		if len(snapshots) != 1 || snapshots[0].Node != "node-1" || snapshots[0].RecordCount == 0 {
			t.Fatalf("the snapshots in %s are %+v, expected one of node-1 with records", path, snapshots)
		}
	}

	misplaced := config.GetDataDirectory(directory, 2)
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(misplaced, source))
	meshtest.RunCommand(t, exitNegative, "backup", "verify", directory).RequireText("belongs to node-1, expected node-2")
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(misplaced, t.TempDir()))
	meshtest.RunCommand(t, exitNegative, "backup", "verify", directory).RequireText(misplaced, "is missing")
}

func TestRehearsalHasTheRegistryAndIsAnotherMesh(t *testing.T) {
	t.Parallel()
	hosts := []meshdirectory.Host{{Name: "127.0.0.1", Site: "north"}, {Name: "127.0.0.2", Site: "south"}, {Name: "127.0.0.3", Site: "west"}}
	mesh := meshtest.StartMeshWith(t, meshdirectory.Options{NodeCount: 6, Hosts: hosts, AnchorDirectory: t.TempDir()})
	committee, pruned, clones := mesh.RegisterCommittee("eur"), mesh.RegisterCommittee("chf"), demo.NewCommittee(meshdirectory.DefaultMesh, "usd")
	clones.Parent = "usd/image"
	mesh.ApplyUpdate(clones.BuildUpdate())
	quarantineSharedMembers(t, mesh, committee, 1)
	applyRevocation(mesh, committee.GetMemberID(0))
	mesh.ApplyUpdate(&registry.Update{Seals: []registry.Range{{Committee: "eur", Epoch: 1, ThroughRound: 5}}})
	pruneEpoch(mesh, pruned)
	directory, output := createBackup(t, mesh), filepath.Join(t.TempDir(), "rehearsal")

	meshtest.RunCommand(t, exitError, "rehearse", directory, "--output", mesh.Directory).RequireText("expected a new or empty directory")
	meshtest.RunCommand(t, exitError, "rehearse", directory, "--output", output, "--nodes", "7").RequireText("multiple of the replica count 6")
	var created backup.Rehearsal
	meshtest.RunCommand(t, exitSuccess, "rehearse", directory, "--output", output, "--json").DecodeJSON(&created)
	rehearsal := meshtest.OpenMesh(t, output)
	rehearsal.StartNodes(rehearsal.ListOwners(0)...)
	meshtest.RequireEqual(t, "committees", rehearsal.RunCommand(exitSuccess, "committee").Stdout, mesh.RunCommand(exitSuccess, "committee").Stdout)
	for index, address := range rehearsal.LoadNode(0).AddressBook.Nodes {
		realAddress := mesh.LoadNode(0).AddressBook.Nodes[index]
		meshtest.RequireEqual(t, "site", address.Site, realAddress.Site)
		meshtest.RequireEqual(t, address.API+" is a new loopback address", strings.HasPrefix(address.API, "127.1.0."), true)
	}

	rehearsed := *committee
	rehearsed.Mesh = created.Mesh
	signed, receiptPath := rehearsed.SignRelease(6, "test", 0, demo.MemberCount), filepath.Join(t.TempDir(), "receipt.json")
	rehearsal.RunCommand(exitSuccess, "verify", writeCertificate(t, signed), "--receipt", receiptPath)
	getCAPath := func(meshDirectory string) string {
		return filepath.Join(meshdirectory.GetClientDirectory(meshDirectory), "ca.pem")
	}
	meshtest.RunCommand(t, exitSuccess, "receipt", "verify", receiptPath, "--ca", getCAPath(output))
	meshtest.RunCommand(t, exitNegative, "receipt", "verify", receiptPath, "--ca", getCAPath(mesh.Directory))
	// The rehearsal's statements are no conflict in the real mesh, and real ones do not count in the rehearsal.
	mesh.RunCommand(exitNegative, "verify", writeCertificate(t, signed))
	mesh.RequireReason(committee.SignRelease(6, "real", 0, demo.MemberCount), certificate.ReasonQuorumMet)
	rehearsal.RunCommand(exitNegative, "verify", writeCertificate(t, committee.SignRelease(7, "real", 0, demo.MemberCount)))

	rehearsal.RunCommand(exitError, "backup", "create", directory).RequireText("another mesh")
	rehearsalBackup := createBackup(t, rehearsal)
	mesh.RunCommand(exitError, "backup", "import", rehearsalBackup).RequireText("another mesh")
	rehearsal.StopNodes(0)
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(config.GetDataDirectory(directory, 0), config.GetDataDirectory(output, 0)))
	meshtest.RunCommand(t, exitNegative, "backup", "verify", directory).RequireText("another mesh")
}

func TestImportedBackupOutlastsARollbackOfMachinesAndAdminDirectory(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	committee := mesh.RegisterCommittee("eur")
	rollBack, keyCopy := mesh.BackUpMachines(mesh.ListOwners(0, 1)...), copyAdminDirectory(t, mesh)
	quarantineSharedMembers(t, mesh, committee, 1)
	lost := mesh.RegisterCommittee("usd")
	directory := createBackup(t, mesh)
	rollBack()
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(meshdirectory.GetAdminDirectory(mesh.Directory), meshdirectory.GetAdminDirectory(keyCopy)))
	waitForAnswers(t, mesh)
	mesh.RunCommand(exitSuccess, "backup", "import", directory).RequireText("Added 1 updates and 3 proofs")
	mesh.RunCommand(exitSuccess, "restore", "--all").RequireText("quarantine 3 signers", "usd epoch 1 is sealed")
	mesh.RequireReason(meshtest.SignFirst(lost, 1), certificate.ReasonSealed)
}
