package keys

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// issueReader returns a mesh directory whose only content is the named identity.
func issueReader(t *testing.T, mesh *meshtest.Mesh, name string) string {
	directory := t.TempDir()
	mesh.RunCommand(exitSuccess, "identity", "issue", name, "--output", meshdirectory.GetClientDirectory(directory))
	return directory
}

var recordArguments = []string{"record", "--committee", "eur", "--epoch", "1", "--round", "1"}

func TestAuditorAndAdministratorReadWithoutTheAdminDirectory(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	mesh.RunCommand(exitSuccess, "authority", "rotate", "--recovery-key", enrollRecoveryKey(t, mesh))
	committee := mesh.RegisterCommittee("eur")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.RequireConflictRefused(committee, 1)
	signers := committee.BuildUpdate().Committees[0].Members
	for _, name := range []string{"auditor/risk", "administrator/second"} {
		directory := issueReader(t, mesh, name)
		for _, arguments := range [][]string{{"committee", "eur"}, {"lineage", signers[0], signers[1]}, recordArguments, {"evidence", "list"}, {"evidence", "exposure", "--signer", signers[4]}} {
			// A read needs only a majority, and each owner stamps its mark with its own clock. Two
			// reads therefore print the same text only if the same writes reached the owners that answer.
			meshtest.WaitUntil(t, func() error {
				actual := meshtest.RunCommand(t, exitSuccess, append(arguments, "--directory", directory)...).Stdout
				if expected := mesh.RunCommand(exitSuccess, arguments...).Stdout; actual != expected {
					return fmt.Errorf("%s printed\n%s\nfor %q, expected\n%s", name, actual, arguments, expected)
				}
				return nil
			})
		}
		meshtest.RunCommand(t, exitError, "--directory", directory, "identity", "revoke", "client")
		mesh.RunCommand(exitSuccess, "identity", "revoke", name)
		meshtest.RunCommand(t, exitError, "--directory", directory, "committee").RequireText("revoked")
	}
	meshtest.RunCommand(t, exitError, "--directory", issueReader(t, mesh, "bank"), "committee").RequireText("auditor/NAME")
}

func TestAuditorChangesNothing(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	config, signed := loadClientConfig(t, meshdirectory.GetClientDirectory(issueReader(t, mesh, "auditor/risk"))), meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1)
	for _, config.Coordinated = range []bool{false, true} {
		auditor, err := client.New(config)
		meshtest.RequireNoError(t, err)
		defer auditor.Close()
		if _, err := auditor.Verify(meshtest.NewContext(t), signed); !errors.Is(err, client.ErrRejected) {
			t.Fatalf("Coordinated=%t: error is %v, expected a rejection", config.Coordinated, err)
		}
	}
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS}}
	defer httpClient.CloseIdleConnections()
	for _, path := range []string{
		"qcmesh.v1.VerifierService/Verify", "qcmesh.v1.VerifierService/VerifyStream", "qcmesh.v1.AdminService/ApplyUpdate", "qcmesh.v1.AdminService/ImportEvidence",
		"qcmesh.v1.AdminService/InstallAddressBook", "qcmesh.v1.AdminService/BeginRestore", "qcmesh.v1.AdminService/ApproveLog", "debug/pprof/",
	} {
		response, err := httpClient.Post("https://"+config.Endpoints[0]+"/"+path, "application/json", strings.NewReader("{}"))
		meshtest.RequireNoError(t, err)
		response.Body.Close()
		meshtest.RequireEqual(t, "status of "+path, response.StatusCode, http.StatusForbidden)
	}
	mesh.RunCommand(exitSuccess, recordArguments...).RequireText("Statements: 0")
}

func TestClientOfTheFirstReleaseWithAnAuditorsNameStaysAClient(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 5), t.TempDir()
	clientDirectory, committee := meshdirectory.GetClientDirectory(directory), mesh.RegisterCommittee("eur")
	meshtest.RequireNoError(t, mesh.OpenAdmin().Mesh.CA.Issue(clientDirectory, credentials.Identity{Role: credentials.RoleClient, Name: "auditor/old"}))
	writeFile(t, filepath.Join(clientDirectory, "config.json"), readFile(t, filepath.Join(meshdirectory.GetClientDirectory(mesh.Directory), "config.json")))
	mesh.RunCommand(exitSuccess, "identity", "renew", clientDirectory)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	meshtest.RunCommand(t, exitSuccess, append(recordArguments, "--directory", directory)...).RequireText("another client")
	verifier, _ := meshtest.OpenClient(t, clientDirectory)
	result, err := verifier.Verify(meshtest.NewContext(t), meshtest.SignFirst(committee, 2))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "verdict", result.Verdict, certificate.VerdictAccept)
}

// The test follows "Revoke a node" in docs/operations.md.
func TestCompromisedVerifierIsReplaced(t *testing.T) {
	t.Parallel()
	mesh, stolenDirectory := meshtest.StartMesh(t, 5), t.TempDir()
	running, committee := startLoad(t, mesh), mesh.RegisterCommittee("eur")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	for _, name := range []string{"ca.pem", "cert.pem", "key.pem"} {
		writeFile(t, filepath.Join(stolenDirectory, name), readFile(t, filepath.Join(config.GetNodeDirectory(mesh.Directory, 2), name)))
	}
	stolen, err := credentials.LoadCredentials(stolenDirectory)
	meshtest.RequireNoError(t, err)
	_, endpoints := mesh.OpenClient()
	meshtest.RequireNoError(t, requestStatus(endpoints[0], stolen.ClientConfig()))

	mesh.RunCommand(exitSuccess, "identity", "revoke", "node-2", "--force")
	mesh.KillNodes(2)
	mesh.RunCommand(exitSuccess, "topology", "replace", "node-2")
	mesh.StartNodes(2)
	for _, endpoint := range endpoints {
		if err := requestStatus(endpoint, stolen.ClientConfig()); err == nil || !strings.Contains(err.Error(), "revoked") {
			t.Fatalf("%s answered the stolen key with %v, expected a rejection", endpoint, err)
		}
	}
	running.waitForProgress()
	running.stop()
	mesh.RunCommand(exitSuccess, "restore", "--group", "0", "--confirm-stopped", "node-2")
	result := mesh.RequireReason(meshtest.SignConflict(committee, 1), certificate.ReasonSealed)
	meshtest.RequireEqual(t, "historyIncomplete", result.HistoryIncomplete, true)
	committee.Epoch++
	mesh.ApplyUpdate(committee.BuildUpdate())
	mesh.RequireReason(committee.SignRelease(1, "next", 0, len(committee.BuildUpdate().Committees[0].Members)), certificate.ReasonQuorumMet)
}

func TestRevocationOfASignerFails(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	signer := mesh.RegisterCommittee("eur").GetMemberID(0)
	mesh.RunCommand(exitError, "identity", "revoke", signer).RequireText("nothing was revoked", `{"revoke": {"signer": "`+signer+`"}}`)
	mesh.RunCommand(exitSuccess, "identity", "issue", signer, "--output", t.TempDir())
	mesh.RunCommand(exitSuccess, "identity", "revoke", signer).RequireText("its signatures still count")
	mesh.RunCommand(exitError, "identity", "revoke", "administrator/misspelled").RequireText("check the spelling")
}
