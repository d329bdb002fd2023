package receipt_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/attestation"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	"github.com/wilhaven/qcmesh/receipt"
)

// ruleCase is a receipt whose votes are all authentic.
type ruleCase struct {
	name          string
	draft         *draft
	expectedError string
}

func TestBothImplementationsApplyTheMajorityRules(t *testing.T) {
	legacyCA, firstPath := newCA(t)
	rotatedCA, secondPath := newCA(t)
	foreignCA, _ := newCA(t)
	caPath := meshtest.WriteFile(t, "ca.pem", string(readFile(t, firstPath))+string(readFile(t, secondPath)))
	issuer := legacyCA.WithLayout(topology.Layout{Replicas: 5})
	changeMajority := func(change func(*draft)) *draft {
		d := newDraft(issuer, 5, 5, 7, 9)
		change(d)
		return d
	}
	replaceKey := func(d *draft, index int) { d.subjects[index].KeyGeneration, d.Votes[index].KeyGeneration = 4, 4 }
	bindVotes := func(firstVoteDelay time.Duration, bindings ...attestation.Binding) *draft {
		return changeMajority(func(d *draft) { d.bindings, d.Votes[0].Time = bindings, d.Votes[0].Time.Add(firstVoteDelay) })
	}
	connected, isolated := attestation.Binding{RequestID: 1}, attestation.Binding{RequestID: 1, IsIsolated: true}
	cases := []ruleCase{
		{"majority", newDraft(issuer, 5, 5, 7, 9), ""},
		{"all owners", newDraft(issuer, 5, 0, 1, 2, 3, 4), ""},
		{"certified group of one", newDraft(legacyCA.WithLayout(topology.Layout{Replicas: 1}), 1, 3), ""},
		{"certificates of the first release", newDraft(legacyCA, 5, 0, 1, 2), ""},
		{"two CAs", changeMajority(func(d *draft) { d.issuers[1] = rotatedCA }), ""},
		{"certificate has expired since", changeMajority(func(d *draft) {
			d.issuers[0], d.Votes[0].Time = issuer.WithValidity(-time.Hour), d.Votes[0].Time.Add(-2*time.Hour)
		}), ""},
		{"replacement", changeMajority(func(d *draft) { replaceKey(d, 1); d.Votes[0].Owners[2].MinKeyGeneration = 4 }), ""},
		{"longer registry log", changeMajority(func(d *draft) { d.Votes[0].RegistrySize, d.Votes[0].RegistryHead[0] = 8, 0 }), ""},
		{"an absent owner is fenced", changeMajority(func(d *draft) { d.Votes[0].Owners[1].Incarnation++ }), ""},
		{"one request and a wrong clock", bindVotes(time.Hour, connected, connected, connected), ""},
		{"one vote without a binding", bindVotes(0, connected, connected), ""},
		{"isolated owner", bindVotes(time.Second, isolated, connected, connected), ""},

		{"two requests", bindVotes(0, connected, connected, attestation.Binding{RequestID: 2}), "node-9 answered request 2"},
		{"late vote of an isolated owner", bindVotes(time.Minute, isolated, connected, connected), "node-5 was isolated"},
		{"no votes", newDraft(issuer, 5), "no votes"},
		{"minority", newDraft(issuer, 5, 0, 1), "has 2 votes, expected at least 3"},
		{"half of an even group", newDraft(legacyCA.WithLayout(topology.Layout{Replicas: 6}), 6, 0, 1, 2), "has 3 votes, expected at least 4"},
		{"one node claims a group of one", newDraft(issuer, 1, 0), "replicas is 1, but the certificate states 5"},
		{"one old certificate claims a group of one", newDraft(legacyCA, 1, 0), "1 votes cannot prove that it is 1"},
		{"two old certificates claim a group of three", newDraft(legacyCA, 3, 0, 1), "2 votes cannot prove that it is 3"},
		{"three of seven claim a group of five", newDraft(legacyCA.WithLayout(topology.Layout{Replicas: 7}), 5, 0, 1, 2), "the certificate states 7"},
		{"two groups", newDraft(issuer, 5, 3, 4, 5), "is in group 1"},
		{"two keys of one node", func() *draft { d := newDraft(issuer, 5, 0, 1, 1); replaceKey(d, 2); return d }(), "node-1 has two votes"},
		{"one node signs for another", changeMajority(func(d *draft) { d.subjects[1] = d.subjects[0] }), "the certificate is that of node-5"},
		{"client signs", changeMajority(func(d *draft) { d.subjects[1] = credentials.FromName("client") }), "vote of node-7"},
		{"administrator signs", changeMajority(func(d *draft) { d.subjects[1] = credentials.FromName("administrator") }), "vote of node-7"},
		{"another mesh", changeMajority(func(d *draft) { d.issuers[2] = foreignCA }), "may be from another mesh"},
		{"certificate had expired", changeMajority(func(d *draft) { d.issuers[0] = issuer.WithValidity(-time.Hour) }), "the certificate is valid from"},
		{"zero time", changeMajority(func(d *draft) { d.Votes[0].Time = time.Time{} }), "the certificate is valid from"},
		{"fenced vote", changeMajority(func(d *draft) { d.Votes[0].Owners[2].Incarnation++ }), "node-5 had fenced the vote of node-7"},
		{"revoked key", changeMajority(func(d *draft) { d.Votes[0].Owners[2].MinKeyGeneration = 4 }), "the key of node-7 was revoked"},
		{"false key generation", changeMajority(func(d *draft) { d.Votes[1].KeyGeneration = 4 }), "the certificate states 0"},
		{"split view", changeMajority(func(d *draft) { d.Votes[0].RegistryHead[0]++ }), "different registry logs"},
		{"below the threshold", changeMajority(func(d *draft) { d.Threshold = 3 }), "threshold is 3"},
		{"repeated signer", changeMajority(func(d *draft) { d.Signers[1] = d.Signers[0] }), "counted twice"},
		{"line break in a name", changeMajority(func(d *draft) { d.Client = "client\nvalid" }), "client"},
	}
	checkRuleCases(t, caPath, cases)
	for _, c := range cases {
		c.draft.Signatures = nil
	}
	t.Run("version 1", func(t *testing.T) { checkRuleCases(t, caPath, cases) })
}

func TestBothImplementationsApplyTheRulesOfVersion2(t *testing.T) {
	legacyCA, caPath := newCA(t)
	fiveCA, sixCA, grownCA := legacyCA.WithLayout(topology.Layout{Replicas: 5}), legacyCA.WithLayout(topology.Layout{Replicas: 6}), legacyCA.WithLayout(topology.Layout{Replicas: 6})
	grownCA.AddedOwnerCount = 1
	const addedToGroup1 = 5*topology.AddedOwnerIDStride + 1
	changeDraft := func(d *draft, change func(*draft)) *draft {
		change(d)
		return d
	}
	newGrownDraft := func(issuer *ca.CA, nodes ...topology.NodeID) *draft {
		return changeDraft(newDraft(issuer, 6, nodes...), func(d *draft) { d.AddedOwnerCount = 1 })
	}
	changeMajority := func(change func(*draft)) *draft { return changeDraft(newDraft(sixCA, 6, 0, 1, 2, 3), change) }
	checkRuleCases(t, caPath, []ruleCase{
		{"grown group", newGrownDraft(grownCA, 5, 6, 9, addedToGroup1), ""},
		{"grown group without its added owner", newGrownDraft(grownCA, 5, 6, 7, 9), ""},
		{"certificates from before the growth", changeDraft(newGrownDraft(fiveCA, 5, 6, 9, addedToGroup1), func(d *draft) { d.issuers[3] = grownCA }), ""},

		{"three of a grown group", newGrownDraft(grownCA, 5, 6, 9), "has 3 votes, expected at least 4"},
		{"a grown group claims its old size", newDraft(grownCA, 5, 5, 6, 9), "the certificate states 6"},
		{"two grown groups claim to be one of six", newDraft(grownCA, 6, 8, 9, 10, 11), "0 and 1 are added owners"},
		{"two groups of six claim to be a grown one", newGrownDraft(sixCA, 10, 11, 12, 13), "1 and 0 are added owners"},
		{"uncertified growth", newGrownDraft(legacyCA, 10, 11, 12, 13), "no node certificate in the receipt states the group size"},
		{"added owner of another group", newGrownDraft(grownCA, 5, 6, 9, addedToGroup1+1), "is in group 2"},
		{"added owner at an initial slot", newGrownDraft(grownCA, 5, 6, 9, addedToGroup1-topology.AddedOwnerIDStride), "added owner at slot 4"},
		{"added owner beyond the group", newGrownDraft(grownCA, 5, 6, 9, addedToGroup1+topology.AddedOwnerIDStride), "added owner at slot 6"},
		{"fenced added owner", changeDraft(newGrownDraft(grownCA, 5, 6, 9, addedToGroup1), func(d *draft) { d.Votes[0].Owners[5].Incarnation++ }), "had fenced the vote of node-5000001"},
		{"growth in version 1", changeDraft(newGrownDraft(grownCA, 5, 6, 7, 9), func(d *draft) { d.Signatures = nil }), "signatures has 0 elements"},
		{"only added owners", changeMajority(func(d *draft) { d.AddedOwnerCount = 6 }), "addedOwnerCount is 6"},
		{"owners vouch for a false signature", changeMajority(func(d *draft) { d.Signatures[1][0]++ }), "signatures[1] is not the signature"},
		{"owners vouch for another digest", changeMajority(func(d *draft) { d.HeadDigest[0]++ }), "signatures[0] is not the signature"},
		{"owners omit a signature", changeMajority(func(d *draft) { d.Signatures = d.Signatures[:1] }), "signatures has 1 elements"},
	})
}

// BenchmarkCheckSevenSigners omits the votes' signatures, which the client has verified and which whole batches share.
func BenchmarkCheckSevenSigners(b *testing.B) {
	issuer, caPath := newCA(b)
	d := newDraft(issuer.WithLayout(topology.Layout{Replicas: 6}), 6, 0, 1, 2, 3)
	for len(d.Signers) < 7 {
		signed := certificate.Certificate{Key: d.Key, HeadDigest: d.HeadDigest}
		signed.Sign(d.Mesh, registrytest.DerivePrivateKey(fmt.Sprint("signer ", len(d.Signers)+1)))
		d.Signers, d.Signatures = append(d.Signers, signed.Signatures[0].PublicKey), append(d.Signatures, signed.Signatures[0].Signature)
	}
	checker, signed := loadChecker(b, caPath), d.signVotes(b)
	for b.Loop() {
		meshtest.RequireNoError(b, checker.Check(signed))
	}
}

func checkRuleCases(t *testing.T, caPath string, cases []ruleCase) {
	t.Helper()
	checker := loadChecker(t, caPath)
	var paths []string
	for _, c := range cases {
		content, err := receipt.Marshal(c.draft.signVotes(t))
		meshtest.RequireNoError(t, err)
		paths = append(paths, meshtest.WriteFile(t, "receipt.json", string(content)))
		err = checkContent(checker, content)
		if (err == nil) != (c.expectedError == "") || err != nil && !strings.Contains(err.Error(), c.expectedError) {
			t.Errorf("%s: error is %v, expected %q", c.name, err, c.expectedError)
		}
	}
	for index, line := range runIndependentCheck(t, caPath, paths...) {
		if c := cases[index]; strings.HasPrefix(line, "valid") != (c.expectedError == "") {
			t.Errorf("%s: check.mjs printed %q, expected error %q", c.name, line, c.expectedError)
		}
	}
}

func TestAuditorCanStateTheGroupSizeAndTheMesh(t *testing.T) {
	issuer, caPath := newCA(t)
	small, checker := newDraft(issuer, 3, 0, 1).signVotes(t), loadChecker(t, caPath)
	meshtest.RequireEqual(t, "error is ErrUnknownReplicas", errors.Is(checker.Check(small), receipt.ErrUnknownReplicas), true)
	checker.Replicas, checker.Mesh = 3, "local"
	meshtest.RequireNoError(t, checker.Check(small))
	checker.Replicas = 7
	require.ErrorContains(t, checker.Check(newDraft(issuer, 5, 0, 1, 2).signVotes(t)), "replicas is 5, expected 7")
	checker.Mesh = "production"
	require.ErrorContains(t, checker.Check(small), `mesh is "local", expected "production"`)
}

func TestCachedCertificateStillExpires(t *testing.T) {
	issuer, caPath := newCA(t)
	signed, checker := newDraft(issuer, 5, 0, 1, 2).signVotes(t), loadChecker(t, caPath)
	meshtest.RequireNoError(t, checker.Check(signed))
	signed.Votes[0].Time = signed.Votes[0].Time.Add(2 * ca.DefaultValidity)
	require.ErrorContains(t, checker.Check(signed), "the certificate is valid from")
}

func TestWrongFilesGiveErrorsThatNameTheCause(t *testing.T) {
	issuer, _ := newCA(t)
	directory := t.TempDir()
	meshtest.RequireNoError(t, issuer.Issue(directory, credentials.FromName("node-0")))
	_, err := receipt.LoadChecker(filepath.Join(directory, "cert.pem"))
	require.ErrorContains(t, err, `"node-0" is not a CA's`)
	for content, expectedError := range map[string]string{
		"":                              "file is empty",
		`{"version": 3, "proof": true}`: "version is 3",
		`{"verdict": "VERDICT_ACCEPT"}`: "the response has no receipt",
		`{"version": 1, "mesh": "a"}`:   "genesisHash has 0 bytes",
	} {
		_, err := receipt.Unmarshal([]byte(content))
		require.ErrorContains(t, err, expectedError)
	}
}
