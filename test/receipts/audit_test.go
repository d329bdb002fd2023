package receipts

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

const payload = "pay 1,000,000 EUR"

// issueIdentity returns a mesh directory that has only the client directory of a new identity.
func issueIdentity(t *testing.T, mesh *meshtest.Mesh, name string) string {
	directory := t.TempDir()
	mesh.RunCommand(exitSuccess, "identity", "issue", name, "--output", meshdirectory.GetClientDirectory(directory))
	return directory
}

func exportRegistry(t *testing.T, meshDirectory string) (path string) {
	path = filepath.Join(t.TempDir(), "registry.jsonl")
	meshtest.RunCommand(t, exitSuccess, "--directory", meshDirectory, "registry", "export", "--output", path, "--timeout", meshtest.Timeout.String())
	return path
}

func saveReceipt(t *testing.T, mesh *meshtest.Mesh, signed *certificate.Certificate) (path string) {
	path = filepath.Join(t.TempDir(), "receipt.json")
	mesh.RunCommand(exitSuccess, "verify", meshtest.WriteFile(t, "certificate.json", formatCertificate(signed)), "--receipt", path, "--timeout", meshtest.Timeout.String())
	return path
}

// replaceCommittee registers epoch 2 of eur with only the operator's key, and returns that key's certificate.
func replaceCommittee(mesh *meshtest.Mesh, headDigest certificate.Digest) *certificate.Certificate {
	const id = "operator/key"
	mesh.ApplyUpdate(&registry.Update{
		Lineage:    []registry.Declaration{{ID: id, PublicKey: registrytest.DerivePublicKey(id)}},
		Committees: []registry.Committee{{Name: "eur", Epoch: 2, Threshold: 1, Members: []string{id}}},
	})
	signed := &certificate.Certificate{Key: certificate.Key{Committee: "eur", Epoch: 2, Round: 1}, HeadDigest: headDigest}
	signed.Sign(meshdirectory.DefaultMesh, registrytest.DerivePrivateKey(id))
	return signed
}

func TestOutsiderSeesThatTheOperatorReplacedACommittee(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee, outsider := mesh.RegisterCommittee("eur"), issueIdentity(t, mesh, "bank-7/payments")
	approved := committee.SignRelease(1, payload, 0, 7)
	// The receipt must have the signatures that count, and no other of the same signers.
	approved.Signatures = append(approved.Signatures, approved.Signatures[0], certificate.Signature{PublicKey: registrytest.DerivePublicKey("no member")})
	approvedPath, before := saveReceipt(t, mesh, approved), exportRegistry(t, issueIdentity(t, mesh, "auditor/risk"))

	operatorPath := saveJSONResponse(t, mesh, replaceCommittee(mesh, approved.HeadDigest))
	// The operator then restores the members under a new authority key, and prunes both earlier epochs.
	mesh.RunCommand(exitSuccess, "authority", "rotate", "--recovery-key", filepath.Join(mesh.Directory, "recovery-key.pem"), "--yes")
	committee.Epoch = 3
	update := committee.BuildUpdate()
	for epoch := range uint64(2) {
		update.Seals = append(update.Seals, registry.Range{Committee: "eur", Epoch: epoch + 1, ThroughRound: registry.AllRounds})
	}
	update.Prunes, update.RevokedSigners = update.Seals, []string{committee.GetMemberID(0)}
	mesh.ApplyUpdate(update)
	mesh.KillNodes(0, 1)
	after, replaced := exportRegistry(t, outsider), meshtest.WriteFile(t, "registry.jsonl", readFile(t, before))
	mesh.RunCommand(exitSuccess, "registry", "export", "--output", replaced)
	meshtest.RequireEqual(t, "the replaced export", readFile(t, replaced), readFile(t, after))
	meshtest.RequireEqual(t, "standard output", mesh.RunCommand(exitSuccess, "registry", "export", "--output", "-").Stdout, readFile(t, after))
	mesh.RunCommand(exitError, "registry", "export", "--output", approvedPath).RequireText("refusing to overwrite")
	mesh.StopAll()

	const replacement = `committee "eur" epoch 2: 1 of 1, was 7 of 11 in epoch 1; QUORUM REPLACED: a certificate needs 0 of the previous members instead of 7; added operator/key`
	meshtest.RunCommand(t, exitSuccess, "registry", "verify", after).RequireText("7 of 11, new committee", replacement, "has the authority key", `revoked "eur/signer-00"`)
	var report struct {
		Comparison struct{ Relation string }
		Exports    []struct {
			Changes []struct {
				Epoch          string
				ReplacesQuorum bool
			}
		}
	}
	meshtest.RunCommand(t, exitSuccess, "registry", "verify", before, after, "--committee", "eur", "--json").DecodeJSON(&report)
	meshtest.RequireEqual(t, "report", fmt.Sprint(report), "{{consistent} [{[]} {[{2 true} {3 true}]}]}")

	payloadPath := meshtest.WriteFile(t, "payload.txt", payload)
	checkReceipt := func(expectedStatus int, receiptPath, payloadPath, registryPath string) meshtest.Output {
		return meshtest.RunCommand(t, expectedStatus, "receipt", "verify", receiptPath, "--ca", getCAPath(mesh), "--payload", payloadPath, "--registry", registryPath)
	}
	checkReceipt(exitSuccess, approvedPath, payloadPath, after).RequireText("eur/signer-00 (now revoked)", "Weight now 6, threshold 7", "replaced quorums: 0",
		"Also verified the signers' signatures, the payload's digest, the membership, the weight")
	checkReceipt(exitSuccess, operatorPath, payloadPath, after).RequireText(replacement, "replaced quorums: 1")
	checkReceipt(exitNegative, operatorPath, payloadPath, before).RequireText("export the registry again")
	checkReceipt(exitNegative, approvedPath, meshtest.WriteFile(t, "payload.txt", payload+"\n"), after).RequireText("but the 18 bytes of")
	checkReceipt(exitError, approvedPath, "missing.txt", after).RequireText("--payload: open missing.txt")
	checkReceipt(exitError, approvedPath, payloadPath, payloadPath).RequireText("--registry:", "not the output of")
	checkReceipt(exitError, approvedPath, "-", "-").RequireText("only once")
}

func TestRestoreIsNoFork(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee, outsider := mesh.RegisterCommittee("eur"), issueIdentity(t, mesh, "bank-7/payments")
	rollBack := mesh.BackUpMachines(mesh.ListOwners(0)...)
	receiptPath := saveReceipt(t, mesh, replaceCommittee(mesh, certificate.Digest{1}))
	mesh.ApplyUpdate(&registry.Update{RevokedSigners: []string{committee.GetMemberID(10)}})
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.RequireConflictRefused(committee, 1)
	before := exportRegistry(t, outsider)
	mesh.RunCommand(exitSuccess, "evidence", "list") // It saves the export's proofs in the journal.
	saved := readFile(t, before)

	rollBack()
	mesh.RunCommand(exitSuccess, "restore", "--all", "--yes", "--timeout", meshtest.Timeout.String())
	meshtest.RunCommand(t, exitError, "--directory", outsider, "registry", "export", "--output", before).RequireText("does not continue the earlier export")
	meshtest.RequireEqual(t, "the earlier export", readFile(t, before), saved)
	after := exportRegistry(t, outsider)
	meshtest.RunCommand(t, exitSuccess, "registry", "verify", before, after).RequireText("restore: "+after+" continues after", "lost 0 of their facts")
	meshtest.RunCommand(t, exitSuccess, "receipt", "verify", receiptPath, "--ca", getCAPath(mesh), "--registry", before)
	meshtest.RunCommand(t, exitNegative, "receipt", "verify", receiptPath, "--ca", getCAPath(mesh), "--registry", after).RequireText("use an export from before it")
}

// The operator runs a second copy of its mesh, and shows the outsider only the first.
func TestTwoCopiesOfAMeshFork(t *testing.T) {
	t.Parallel()
	mesh, backup := meshtest.StartMesh(t, 5), filepath.Join(t.TempDir(), "mesh")
	committee, owners := mesh.RegisterCommittee("eur"), mesh.ListOwners(0)
	mesh.StopNodes(owners...)
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(backup, mesh.Directory))
	mesh.StartNodes(owners...)
	receiptPath, hidden := saveReceipt(t, mesh, replaceCommittee(mesh, certificate.Digest{1})), exportRegistry(t, mesh.Directory)
	mesh.StopNodes(owners...)
	meshtest.RequireNoError(t, meshdirectory.ReplaceDirectory(mesh.Directory, backup))
	meshtest.RequireNoError(t, mesh.Start(owners...))
	mesh.Resume()
	committee.Epoch = 2
	mesh.ApplyUpdate(committee.BuildUpdate())
	shown := exportRegistry(t, mesh.Directory)

	meshtest.RunCommand(t, exitSuccess, "registry", "verify", shown).RequireText("replaced quorums: 0")
	meshtest.RunCommand(t, exitNegative, "registry", "verify", shown, hidden).RequireText("INVALID (fork)", "QUORUM REPLACED")
	meshtest.RunCommand(t, exitSuccess, "receipt", "verify", receiptPath, "--ca", getCAPath(mesh))
	meshtest.RunCommand(t, exitNegative, "receipt", "verify", receiptPath, "--ca", getCAPath(mesh), "--registry", shown).RequireText("the logs fork")
}

func TestExportSpansPagesAndPassesAGateway(t *testing.T) {
	t.Parallel()
	mesh, update := meshtest.StartMesh(t, 5), new(registry.Update)
	for index := range 20_000 { // 2.4 MB
		update.Lineage = append(update.Lineage, registry.Declaration{ID: fmt.Sprintf("%0120d", index)})
	}
	mesh.ApplyUpdate(update)
	mesh.RegisterCommittee("eur")
	meshtest.RunCommand(t, exitSuccess, "registry", "verify", exportRegistry(t, mesh.Directory)).RequireText(`committee "eur" epoch 1`)

	gateway := meshtest.StartGateway(t, meshdirectory.GetClientDirectory(mesh.Directory), "unix:"+meshtest.NewSocketPath(t))
	conn, err := grpc.NewClient("unix:"+gateway.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	meshtest.RequireNoError(t, err)
	defer conn.Close()
	var page qcmeshv1.ExportRegistryResponse
	meshtest.WaitUntil(t, func() error {
		return conn.Invoke(t.Context(), qcmeshv1connect.VerifierServiceExportRegistryProcedure, new(qcmeshv1.ExportRegistryRequest), &page)
	})
	if count := uint64(len(page.Entries)); count == 0 || count >= page.Checkpoint.Size || page.Genesis.Mesh != meshdirectory.DefaultMesh {
		t.Errorf("the first page has %d entries of %v and the genesis %v, expected a part of the log", count, page.Checkpoint, page.Genesis)
	}
}

func TestRegistryVerifyRejectsBadInput(t *testing.T) {
	t.Parallel()
	const vectorPath = "../../receipt/testdata/version2/registry.jsonl"
	content := readFile(t, vectorPath)
	meshtest.RunCommand(t, exitNegative, "registry", "verify", meshtest.WriteFile(t, "cut.jsonl", content[:len(content)/2])).RequireText("INVALID", "truncated")
	meshtest.RunCommand(t, exitNegative, "registry", "verify", vectorPath, "--genesis-hash", fmt.Sprintf("%064d", 0)).RequireText("from another mesh")
	meshtest.RunCommand(t, exitError, "registry", "verify", vectorPath, "--genesis-hash", "00").RequireText("has 1 bytes")
	meshtest.RunCommand(t, exitError, "registry", "verify", vectorPath, "--committee", "usd").RequireText("no epoch of that committee")
	meshtest.RunCommand(t, exitError, "registry", "verify", vectorPath, "missing.jsonl").RequireText("missing.jsonl")

	// A forger can recompute the hash chain, but cannot sign.
	var forged bytes.Buffer
	writer, err := registryexport.NewWriter(&forged, &qcmeshv1.Genesis{
		Mesh: "local", AuthorityPublicKey: new(registrytest.DerivePublicKey("another authority"))[:], RecoveryPublicKey: make([]byte, 32), Replicas: 6, GroupCount: 1,
	})
	meshtest.RequireNoError(t, err)
	log := registrytest.NewLog(t, 1)
	log.Apply(new(registry.Update))
	meshtest.RequireNoError(t, errors.Join(writer.WriteEntry(log.Entries[0]), writer.WriteCheckpoint()))
	meshtest.RunCommand(t, exitNegative, "registry", "verify", meshtest.WriteFile(t, "forged.jsonl", forged.String())).RequireText("INVALID", "lacks the authority's signature")
}
