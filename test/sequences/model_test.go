package sequences

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/receipt"
)

// epoch holds what commands have confirmed about a committee epoch. Rounds start at 1.
type epoch struct {
	demo.Committee
	lastRound, sealedThrough uint64
	isPruned                 bool
	// isRestored is set if a restore may have lost records of the epoch.
	isRestored bool
	accepted   []*certificate.Certificate
}

type committee struct {
	epochs []*epoch
	// hasLostQuorum is set once the signers of meshtest.SignFirst are clones or quarantined.
	hasLostQuorum bool
}

func (c *committee) getLatestEpoch() *epoch { return c.epochs[len(c.epochs)-1] }

// model predicts verdicts. Its clients, one in each mode, run through all steps without a restart.
type model struct {
	t             *testing.T
	clients       []*client.Client
	committees    []*committee
	receipts      []*certificate.Receipt
	receiptCAPath string
}

func newModel(t *testing.T, meshDirectory string) *model {
	m := &model{t: t, receiptCAPath: filepath.Join(meshdirectory.GetAdminDirectory(meshDirectory), "ca.pem")}
	for _, isCoordinated := range []bool{false, true} {
		config, err := client.LoadConfig(meshdirectory.GetClientDirectory(meshDirectory))
		meshtest.RequireNoError(t, err)
		config.Coordinated, config.ObserveCall = isCoordinated, meshtest.ForbidSecondAcceptances(t)
		opened, err := client.New(config)
		meshtest.RequireNoError(t, err)
		t.Cleanup(func() { _ = opened.Close() })
		m.clients = append(m.clients, opened)
	}
	return m
}

func (m *model) addCommittee(first *demo.Committee) *committee {
	added := &committee{epochs: []*epoch{{Committee: *first}}}
	m.committees = append(m.committees, added)
	return added
}

// checkPromises submits a new release to each committee, and checks every earlier acceptance and receipt.
func (m *model) checkPromises() {
	for _, c := range m.committees {
		m.submitRelease(c)
		for _, e := range c.epochs {
			for _, signed := range e.accepted {
				m.checkAcceptanceIsRemembered(e, signed)
			}
		}
	}
	checker, err := receipt.LoadChecker(m.receiptCAPath)
	meshtest.RequireNoError(m.t, err)
	for _, saved := range m.receipts {
		meshtest.RequireNoError(m.t, checker.Check(saved))
	}
}

func (m *model) submitRelease(c *committee) {
	e, expected := c.getLatestEpoch(), certificate.ReasonQuorumMet
	if c.hasLostQuorum {
		expected = certificate.ReasonBelowThreshold
	}
	e.lastRound++
	signed := meshtest.SignFirst(&e.Committee, e.lastRound)
	for index, verifier := range m.clients {
		verify := verifier.Verify
		if index == 0 {
			verify = verifier.VerifyWithReceipt
		}
		result, err := verify(meshtest.NewContext(m.t), signed)
		if err != nil || result.Reason != expected {
			m.t.Fatalf("client %d, %s: result is %+v and error is %v, expected reason %s", index, signed.Key, result, err, expected)
		}
		if index == 0 && !c.hasLostQuorum {
			e.accepted = append(e.accepted, signed)
			m.receipts = append(m.receipts, result.Receipt)
		}
	}
}

// checkAcceptanceIsRemembered submits one signature of accepted, which cannot recreate a lost record.
func (m *model) checkAcceptanceIsRemembered(e *epoch, accepted *certificate.Certificate) {
	partial := *accepted
	partial.Signatures = partial.Signatures[:1]
	for index, verifier := range m.clients {
		result, err := verifier.Verify(meshtest.NewContext(m.t), &partial)
		var violation string
		switch {
		case err != nil || result.Verdict != certificate.VerdictRefuse:
			violation = "one signature is not refused"
		case (result.Reason == certificate.ReasonSealed) != (accepted.Round <= e.sealedThrough):
			violation = "the reason contradicts sealedThrough"
		case e.isPruned && !result.HistoryIncomplete, result.HistoryIncomplete && !e.isPruned && !e.isRestored:
			violation = "HistoryIncomplete is wrong"
		case !result.HistoryIncomplete && !slices.Contains(result.PossiblyAcceptedDigests, accepted.HeadDigest):
			violation = "the accepted digest is missing"
		default:
			continue
		}
		m.t.Fatalf("client %d, %s: %s: result is %+v and error is %v, with sealedThrough %d, isPruned %t and isRestored %t",
			index, accepted.Key, violation, result, err, e.sealedThrough, e.isPruned, e.isRestored)
	}
}
