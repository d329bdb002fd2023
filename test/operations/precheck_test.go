package operations

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/rpc/router"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// precheckTest has a mesh of one group, and a client that prechecks.
type precheckTest struct {
	*meshtest.Mesh
	t         *testing.T
	client    *client.Client
	committee *demo.Committee
	// validRounds are the accepted ones, in ascending order.
	validRounds []uint64
	lastRound   uint64
}

func startPrecheckTest(t *testing.T) *precheckTest {
	p := &precheckTest{Mesh: meshtest.StartMesh(t, 6), t: t}
	p.committee, p.client = p.RegisterCommittee("eur"), p.openClient(meshdirectory.GetClientDirectory(p.Directory))
	return p
}

func (p *precheckTest) openClient(directory string) *client.Client {
	config, err := client.LoadConfig(directory)
	meshtest.RequireNoError(p.t, err)
	opened, err := client.New(config)
	meshtest.RequireNoError(p.t, err)
	p.t.Cleanup(func() { opened.Close() })
	meshtest.RequireNoError(p.t, opened.Connect(meshtest.NewContext(p.t)))
	return opened
}

func (p *precheckTest) sumMetric(name string) (sum int) {
	for id := range topology.NodeID(6) {
		response, err := http.Get("http://" + p.LoadNode(id).Listen.Metrics + "/metrics")
		meshtest.RequireNoError(p.t, err)
		page, err := io.ReadAll(response.Body)
		response.Body.Close()
		meshtest.RequireNoError(p.t, err)
		value, err := strconv.Atoi(string(regexp.MustCompile(`(?m)^` + name + ` (\d+)$`).FindSubmatch(page)[1]))
		meshtest.RequireNoError(p.t, err)
		sum += value
	}
	return sum
}

func (p *precheckTest) requireReason(signed *certificate.Certificate, expected certificate.Reason) *certificate.Result {
	p.t.Helper()
	result, err := p.client.Verify(meshtest.NewContext(p.t), signed)
	meshtest.RequireNoError(p.t, err)
	meshtest.RequireEqual(p.t, "reason", result.Reason, expected)
	return result
}

func (p *precheckTest) acceptNextRound() {
	p.lastRound++
	p.requireReason(meshtest.SignFirst(p.committee, p.lastRound), certificate.ReasonQuorumMet)
	p.validRounds = append(p.validRounds, p.lastRound)
}

// acceptUnchecked returns a round that at least a majority has endorsed without a check.
func (p *precheckTest) acceptUnchecked() uint64 {
	meshtest.WaitUntil(p.t, func() error {
		before := p.sumMetric("qcmesh_votes_unchecked_total")
		if p.acceptNextRound(); p.sumMetric("qcmesh_votes_unchecked_total") < before+4 {
			return fmt.Errorf("round %d was checked", p.lastRound)
		}
		return nil
	})
	return p.lastRound
}

// storeForgery returns a round whose conflicting digest a majority has endorsed with invalid signatures. Each try has a new identity.
func (p *precheckTest) storeForgery() uint64 {
	meshtest.WaitUntil(p.t, func() error {
		directory := p.t.TempDir() + "/client"
		p.RunCommand(exitSuccess, "identity", "issue", fmt.Sprint("forger-", p.lastRound), "--output", directory)
		forger, results := p.openClient(directory), make(chan *certificate.Result, 1)
		p.acceptNextRound()
		p.lastRound++
		forged := meshtest.SignConflict(p.committee, p.lastRound+1)
		forged.Round = p.lastRound
		router.GetClientInternals(forger).Router.Start(&collector.Call{
			Certificate: forged, PrecheckedMesh: p.committee.Mesh, Deadline: time.Now().Add(meshtest.Timeout),
			Done: func(result *certificate.Result, _ error) { results <- result },
		})
		if result := <-results; result == nil || result.Verdict != certificate.VerdictAccept {
			return fmt.Errorf("the forgery got %+v", result)
		}
		return nil
	})
	return p.lastRound
}

func TestPrecheckedAcceptanceSurvivesARefillAndRefusesItsConflict(t *testing.T) {
	t.Parallel()
	p := startPrecheckTest(t)
	rollBack := p.BackUpDisks(0, 1)
	round := p.acceptUnchecked()
	invalid := meshtest.SignFirst(p.committee, round+1)
	invalid.Signatures[0].Signature[0] ^= 1
	p.requireReason(invalid, certificate.ReasonBelowThreshold)
	meshtest.RequireEqual(t, "forging clients", p.sumMetric("qcmesh_forging_clients"), 0)

	rollBack()
	meshtest.RequireNoError(t, p.WaitUntilReady(meshtest.NewContext(t), 0, 1))
	p.KillNodes(2, 3)
	meshtest.RequireConflictRefusal(t, p.requireReason(meshtest.SignConflict(p.committee, round), certificate.ReasonBelowThreshold), p.committee, round)
}

func TestForgedRecordIsInNoReportAndTakesNoKey(t *testing.T) {
	t.Parallel()
	p := startPrecheckTest(t)
	p.acceptUnchecked()
	takenRound := p.storeForgery()
	p.storeForgery()
	p.requireReason(meshtest.SignFirst(p.committee, takenRound), certificate.ReasonQuorumMet)
	expected := slices.Sorted(slices.Values(append(p.validRounds, takenRound)))
	if count := p.sumMetric("qcmesh_forging_clients"); count == 0 {
		t.Error("no node counts a forging client after its forgery was replaced")
	}

	meshtest.RequireEqual(t, "accepted rounds", listAcceptedRounds(t, p.Directory, exitSuccess, sinceEver), expected)
	var exposure reports.Exposure
	p.RunCommand(exitSuccess, "evidence", "exposure", "--json", "--signer", p.committee.GetMemberID(5)).DecodeJSON(&exposure)
	meshtest.RequireEqual(t, "exposed releases", len(exposure.Releases), len(expected))
	registerNextEpoch(p.Mesh, p.committee)
	exported := readAcceptances(t, runPrune(p.Mesh, "--older-than=0", "--export-directory", t.TempDir()).Export.Path)
	meshtest.RequireEqual(t, "exported acceptances", len(exported), len(expected))
}

func TestRestoreFromSnapshotsKeepsUnverifiedAcceptancesAndNoForgery(t *testing.T) {
	t.Parallel()
	p, owners := startPrecheckTest(t), []topology.NodeID{0, 1, 2, 3, 4, 5}
	acceptedRound, forgedRound := p.acceptUnchecked(), p.storeForgery()
	rollBack := p.BackUpDisks(owners...)
	p.acceptNextRound()
	rollBack()
	waitForRecoveryState(t, p.Mesh, "qcmesh restore", owners...)
	p.RunCommand(exitSuccess, "restore")

	accepted := meshtest.SignFirst(p.committee, acceptedRound).HeadDigest
	refusal := p.requireReason(meshtest.SignFirst(p.committee, forgedRound), certificate.ReasonSealed)
	meshtest.RequireEqual(t, "digests of the forged round", len(refusal.PossiblyAcceptedDigests), 0)
	refusal = p.requireReason(meshtest.SignConflict(p.committee, acceptedRound), certificate.ReasonSealed)
	meshtest.RequireEqual(t, "digests of the accepted round", refusal.PossiblyAcceptedDigests, []certificate.Digest{accepted})
}
