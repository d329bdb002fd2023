package operations

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// equivocate makes members 4 to 6 of committee sign two digests, and returns their IDs.
func equivocate(mesh *meshtest.Mesh, committee *demo.Committee) []string {
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.RequireConflictRefused(committee, 1)
	return []string{committee.GetMemberID(4), committee.GetMemberID(5), committee.GetMemberID(6)}
}

type evidenceStream struct {
	*connect.ServerStreamForClient[qcmeshv1.WatchEvidenceResponse]
	service     qcmeshv1connect.VerifierServiceClient
	resumeToken string
}

func openEvidenceStream(t *testing.T, service qcmeshv1connect.VerifierServiceClient, resumeToken string) *evidenceStream {
	t.Helper()
	stream, err := service.WatchEvidence(meshtest.NewContext(t), &qcmeshv1.WatchEvidenceRequest{ResumeToken: resumeToken})
	meshtest.RequireNoError(t, err)
	return &evidenceStream{stream, service, resumeToken}
}

func isMajorityTimeout(err error) bool {
	return connect.CodeOf(err) == connect.CodeUnavailable && strings.Contains(err.Error(), "timed out waiting for a majority of the registry group")
}

// receiveProofs requires the stream's next proofs to be those of expectedIDs. It resumes the stream
// at most once, because a slow disk can delay a majority read beyond its timeout.
func receiveProofs(t *testing.T, stream *evidenceStream, expectedIDs []string) (resumeToken string, isRestarted bool) {
	t.Helper()
	var ids []string
	receive := func() {
		for len(ids) < len(expectedIDs) && stream.Receive() {
			stream.resumeToken, isRestarted = stream.Msg().ResumeToken, isRestarted || stream.Msg().Restarted
			for _, proof := range stream.Msg().Evidence {
				ids = append(ids, proof.Id)
			}
		}
	}
	receive()
	if isMajorityTimeout(stream.Err()) {
		*stream = *openEvidenceStream(t, stream.service, stream.resumeToken)
		receive()
	}
	meshtest.RequireNoError(t, stream.Err())
	meshtest.RequireEqual(t, "streamed signers", slices.Sorted(slices.Values(ids)), expectedIDs)
	return stream.resumeToken, isRestarted
}

func TestWatchEvidenceResumesAndEndsWithoutAMajority(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	eur, usd, gbp := mesh.RegisterCommittee("eur"), mesh.RegisterCommittee("usd"), mesh.RegisterCommittee("gbp")
	client, endpoints := mesh.OpenClient()
	stream := openEvidenceStream(t, client.Service(endpoints[0]), "")
	resumeToken, _ := receiveProofs(t, stream, equivocate(mesh, eur))
	mesh.KillNodes(0)
	missed := equivocate(mesh, usd)

	stream = openEvidenceStream(t, client.Service(endpoints[1]), resumeToken)
	_, isRestarted := receiveProofs(t, stream, missed)
	meshtest.RequireEqual(t, "restarted", isRestarted, false)
	receiveProofs(t, stream, equivocate(mesh, gbp))

	invalid := openEvidenceStream(t, client.Service(endpoints[1]), "invalid")
	invalid.Receive()
	meshtest.RequireEqual(t, "code of an invalid token", connect.CodeOf(invalid.Err()), connect.CodeInvalidArgument)
	mesh.KillNodes(2, 3)
	for stream.Receive() {
		meshtest.RequireEqual(t, "proof count of a heartbeat", len(stream.Msg().Evidence), 0)
	}
	meshtest.RequireEqual(t, "code without a majority", connect.CodeOf(stream.Err()), connect.CodeUnavailable)
}

func TestEvidenceTokensSkipNothingAfterARestore(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	eur := mesh.RegisterCommittee("eur")
	rollBack := mesh.BackUpDisks(meshtest.ListOwners(0)...)
	client, endpoints := mesh.OpenClient()
	resumeToken, _ := receiveProofs(t, openEvidenceStream(t, client.Service(endpoints[0]), ""), equivocate(mesh, eur))
	removeReceivedFiles(t, mesh)
	rollBack()
	waitForRecoveryState(t, mesh, "qcmesh restore", meshtest.ListOwners(0)...)
	mesh.RunCommand(exitSuccess, "restore", "--all")

	// The new proofs have the indexes of the three that the restore lost.
	usd := mesh.RegisterCommittee("usd")
	quarantineSharedMembers(t, mesh, usd, 1)
	client, _ = mesh.OpenClient()
	expectedIDs := []string{usd.GetMemberID(4), usd.GetMemberID(5), usd.GetMemberID(6)}
	_, isRestarted := receiveProofs(t, openEvidenceStream(t, client.Service(endpoints[1]), resumeToken), expectedIDs)
	meshtest.RequireEqual(t, "restarted", isRestarted, true)
	for _, pageToken := range []string{resumeToken, "3", "500"} { // The first release's tokens are bare counts.
		page, err := client.Service(endpoints[2]).ListEvidence(t.Context(), &qcmeshv1.ListEvidenceRequest{PageToken: pageToken})
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "proof count after pageToken "+pageToken, len(page.Evidence), 3)
		meshtest.RequireEqual(t, "restarted", page.GetRestarted(), true)
	}
}

func TestEvidenceTokensSkipNothingAfterARestoreThatKeepsProofs(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	eur := mesh.RegisterCommittee("eur")
	rollBack := mesh.BackUpDisks(meshtest.ListOwners(0)...)
	client, endpoints := mesh.OpenClient()
	earlierIDs := equivocate(mesh, eur)
	resumeToken, _ := receiveProofs(t, openEvidenceStream(t, client.Service(endpoints[0]), ""), earlierIDs)
	rollBack()
	waitForRecoveryState(t, mesh, "qcmesh restore", meshtest.ListOwners(0)...)
	mesh.RunCommand(exitSuccess, "restore", "--all")

	expectedIDs := equivocate(mesh, mesh.RegisterCommittee("usd"))
	client, _ = mesh.OpenClient()
	service := client.Service(endpoints[1])
	receiveProofs(t, openEvidenceStream(t, service, ""), slices.Concat(earlierIDs, expectedIDs))
	page, err := service.ListEvidence(t.Context(), &qcmeshv1.ListEvidenceRequest{PageToken: resumeToken})
	meshtest.RequireNoError(t, err)
	if page.GetRestarted() { // The restore may store the earlier proofs in another order.
		expectedIDs = slices.Concat(earlierIDs, expectedIDs)
	}
	meshtest.RequireEqual(t, "proof count", len(page.Evidence), len(expectedIDs))
	_, isRestarted := receiveProofs(t, openEvidenceStream(t, service, resumeToken), expectedIDs)
	meshtest.RequireEqual(t, "restarted", isRestarted, page.GetRestarted())
}

func TestEvidenceWatchSurvivesAFailureAndResumes(t *testing.T) {
	t.Parallel()
	mesh, resumePath := meshtest.StartMesh(t, 5), filepath.Join(t.TempDir(), "resume.json")
	eur, usd, gbp := mesh.RegisterCommittee("eur"), mesh.RegisterCommittee("usd"), mesh.RegisterCommittee("gbp")
	startWatch := func() (requireLines func(expectedIDs []string), interrupt func()) {
		command := exec.CommandContext(meshtest.NewContext(t), mesh.Executable, "evidence", "watch", "--json", "--resume-file", resumePath, "--directory", mesh.Directory)
		stdout, err := command.StdoutPipe()
		meshtest.RequireNoError(t, err)
		meshtest.RequireNoError(t, command.Start())
		lines := bufio.NewScanner(stdout)
		requireLines = func(expectedIDs []string) {
			var ids []string
			for len(ids) < len(expectedIDs) && lines.Scan() {
				var proof struct{ ID string }
				meshtest.RequireNoError(t, json.Unmarshal(lines.Bytes(), &proof))
				ids = append(ids, proof.ID)
			}
			meshtest.RequireEqual(t, "printed signers", slices.Sorted(slices.Values(ids)), expectedIDs)
		}
		return requireLines, func() {
			meshtest.RequireNoError(t, command.Process.Signal(os.Interrupt))
			meshtest.RequireNoError(t, command.Wait())
		}
	}
	requireLines, interrupt := startWatch()
	requireLines(equivocate(mesh, eur))
	mesh.KillNodes(0)
	requireLines(equivocate(mesh, usd))
	interrupt()

	missed := equivocate(mesh, gbp)
	requireLines, interrupt = startWatch()
	requireLines(missed)
	interrupt()

	keyPath := filepath.Join(meshdirectory.GetClientDirectory(mesh.Directory), "key.pem")
	mesh.RunCommand(exitError, "evidence", "watch", "--resume-file", keyPath).RequireText(fmt.Sprintf("--resume-file %s is invalid", keyPath))
	mesh.RunCommand(exitSuccess, "record", "--committee", "eur", "--epoch", "1", "--round", "1").
		RequireText("signer eur/signer-10", "eur/signer-00 eur/signer-01 eur/signer-02")
}

func TestInterruptedWatchJournalsTheProofsThatItPrinted(t *testing.T) {
	t.Parallel()
	for _, number := range []syscall.Signal{syscall.SIGINT, syscall.SIGHUP} {
		t.Run(number.String(), func(t *testing.T) { checkInterruptedWatch(t, number) })
	}
}

func checkInterruptedWatch(t *testing.T, number syscall.Signal) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	eur := mesh.RegisterCommittee("eur")
	// The tests may run under nohup.
	command := exec.CommandContext(meshtest.NewContext(t), "env", "--default-signal=HUP", mesh.Executable, "evidence", "watch", "--directory", mesh.Directory)
	var warnings strings.Builder
	command.Stderr = &warnings
	stdout, err := command.StdoutPipe()
	meshtest.RequireNoError(t, errors.Join(err, command.Start()))
	interrupted := make(chan error, 1)
	go func() {
		_, err := bufio.NewReader(stdout).ReadString('\n')
		interrupted <- errors.Join(err, command.Process.Signal(number))
	}()
	equivocate(mesh, eur)
	meshtest.RequireNoError(t, errors.Join(<-interrupted, command.Wait()))
	paths, err := filepath.Glob(filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), "journal", "*.proofs"))
	meshtest.RequireNoError(t, err)
	if len(paths) == 0 && !strings.Contains(warnings.String(), "the journal") {
		t.Errorf("the journal has no proofs and the warnings are %q, expected one of them", &warnings)
	}
}

func TestEvidenceWatchJournalsItsProofsAndGuardsItsLog(t *testing.T) {
	t.Parallel()
	mesh, logPath := meshtest.StartMesh(t, 5), filepath.Join(t.TempDir(), "proofs.jsonl")
	eur, usd := mesh.RegisterCommittee("eur"), mesh.RegisterCommittee("usd")
	log, err := os.Create(logPath)
	meshtest.RequireNoError(t, err)
	command := exec.CommandContext(meshtest.NewContext(t), mesh.Executable, "evidence", "watch", "--json", "--directory", mesh.Directory)
	command.Stdout = log
	meshtest.RequireNoError(t, command.Start())
	meshtest.RequireNoError(t, log.Close())
	var proofPaths []string
	for _, committee := range []*demo.Committee{eur, usd} {
		equivocate(mesh, committee)
		earlier := proofPaths
		meshtest.WaitUntil(t, func() error {
			proofPaths, err = filepath.Glob(filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), "journal", "*.proofs"))
			if err == nil && slices.Equal(proofPaths, earlier) {
				return fmt.Errorf("the journal still has the proof files %q, expected a new one", earlier)
			}
			return err
		})
	}
	meshtest.RequireNoError(t, os.Truncate(logPath, 0))
	mesh.RunCommand(exitError, "evidence", "export", "--output", logPath).RequireText("refusing to overwrite")
	meshtest.RequireNoError(t, command.Process.Signal(os.Interrupt))
	meshtest.RequireNoError(t, command.Wait())
}
