package explain

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// scenario starts with a quorum certificate for an unused key of a healthy mesh.
type scenario struct {
	log       *registrytest.Log
	committee *demo.Committee
	signed    *certificate.Certificate
	view      *reports.KeyView
}

func (s *scenario) recordOtherDigest(start, end int) {
	other := s.committee.SignRelease(1, "other", start, end)
	for _, signed := range other.Signatures {
		s.view.Record.Statements = append(s.view.Record.Statements, &qcmeshv1.Statement{PublicKey: signed.PublicKey[:], HeadDigest: other.HeadDigest[:]})
	}
}

// test/operations compares the other cases with a mesh's verdicts.
func TestExplanationOfRareStates(t *testing.T) {
	wholeEpoch := []registry.Range{{Committee: "eur", Epoch: 1, ThroughRound: registry.AllRounds}}
	for name, test := range map[string]struct {
		change         func(*scenario)
		expectedReason certificate.Reason
		expectedText   string
	}{
		"split view": {func(s *scenario) { s.view.Status.Registry = meshclient.SplitView }, certificate.ReasonNoMajority, "different registry logs"},
		"suspension": {func(s *scenario) {
			s.log.Apply(&registry.Update{Suspension: registry.Suspension{ID: 1, Epochs: wholeEpoch}})
		}, certificate.ReasonNoMajority, "has suspended this epoch"},
		"cold start": {func(s *scenario) {
			s.view.Record, s.view.Status.Groups[0].Health, s.view.Status.Groups[0].Advice = nil, meshclient.Unavailable, "run resume"
		}, certificate.ReasonNoMajority, "Group 0 waits for an operator: run resume"},
		"recent partition": {func(s *scenario) { s.view.Record, s.view.RecordError = nil, errors.New("timeout") }, certificate.ReasonNoMajority, "Look for a partition"},
		"connection limit": {func(s *scenario) { s.view.Status.Groups[0].Nodes[0].ConnectionRefusal = "no memory" }, certificate.ReasonQuorumMet, "has refused a client"},
		"pending revocation": {func(s *scenario) {
			s.log.Apply(&registry.Update{RevokedSigners: []string{s.committee.GetMemberID(0)}})
		}, certificate.ReasonBelowThreshold, `"status":"evidence_pending","cause":"The authority has revoked it."`},
		"owners without the seal": {func(s *scenario) {
			sealed := registrytest.NewLog(t, 1)
			sealed.Apply(s.committee.BuildUpdate())
			sealed.Apply(&registry.Update{Seals: wholeEpoch})
			latest := *s.view
			latest.Log.State, latest.Epoch, s.view.Latest = sealed.State, sealed.FindEpoch("eur", 1), &latest
		}, certificate.ReasonQuorumMet, "With them, the mesh would refuse this certificate (sealed)"},
		"forged and valid signatures of an accused member": {func(s *scenario) {
			s.signed = s.committee.SignRelease(1, "release", 0, 8)
			s.signed.Signatures = append(s.committee.SignRelease(1, "other", 7, 8).Signatures, s.signed.Signatures...)
			s.view.Epoch.Accused = bitset.Only(s.view.Epoch.FindMember(&s.signed.Signatures[0].PublicKey))
		}, certificate.ReasonQuorumMet, `"status":"duplicate","cause":"The certificate has another signature of this key."}]`},
		"default mesh name": {func(s *scenario) {
			s.committee.Mesh = defaultMesh
			s.signed = s.committee.SignRelease(1, "release", 0, demo.Threshold)
		}, certificate.ReasonBelowThreshold, "pass --mesh"},
		"no advice to equivocate": {func(s *scenario) {
			s.signed.Signatures = s.signed.Signatures[:6]
			s.recordOtherDigest(6, 10)
		}, certificate.ReasonBelowThreshold, "Get signatures from eur/signer-10, and submit"},
		"round without enough members": {func(s *scenario) {
			s.signed.Signatures = s.signed.Signatures[:6]
			s.recordOtherDigest(6, 11)
		}, certificate.ReasonBelowThreshold, "signed for a new round"},
		"acceptance that would be evidence": {func(s *scenario) {
			s.signed = s.committee.SignRelease(1, "release", 0, 8)
			s.recordOtherDigest(7, 8)
		}, certificate.ReasonQuorumMet, "permanently quarantines eur/signer-07,"},
	} {
		t.Run(name, func(t *testing.T) {
			s := &scenario{log: registrytest.NewLog(t, 1), committee: demo.NewCommittee(registrytest.Mesh, "eur")}
			s.log.Apply(s.committee.BuildUpdate())
			s.signed = s.committee.SignRelease(1, "release", 0, demo.Threshold)
			s.view = &reports.KeyView{
				Mesh: registrytest.Mesh, Log: admin.AvailableLog{State: s.log.State}, Epoch: s.log.FindEpoch("eur", 1), Record: new(qcmeshv1.GetRecordResponse),
				Status: &meshclient.Status{Groups: []meshclient.GroupStatus{{Health: meshclient.Healthy, Nodes: []meshclient.NodeStatus{{ID: "node-0", Ready: true}}}}},
			}
			test.change(s)
			explanation := ExplainCertificate(s.signed, s.view)
			require.Equal(t, "reason", explanation.ExpectedReason, test.expectedReason.String())
			text, err := json.Marshal(explanation)
			require.NoError(t, err)
			if !strings.Contains(string(text), test.expectedText) || len(explanation.Steps) == 0 {
				t.Errorf("explanation is %s, expected %q and a step", text, test.expectedText)
			}
		})
	}
}
