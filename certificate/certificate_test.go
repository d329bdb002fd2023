package certificate_test

import (
	"crypto/ed25519"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
)

var (
	privateKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key        = certificate.Key{Committee: "usd", Epoch: 1, Round: 258}
)

// Approvers in other languages depend on these bytes.
func TestSignedBytesMatchTestVector(t *testing.T) {
	const (
		expectedBytes = "71636d6573682f73746174656d656e742f76310a" + "056c6f63616c" + "03757364" +
			"0000000000000001" + "0000000000000102" + "ab000000000000000000000000000000000000000000000000000000000000cd"
		expectedPublicKey = "3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29"
		expectedSignature = "ea757356f3d0a859a26301c105bde10794268a2ecedce8bc57e44d5f5e4580c6" +
			"852d64a98d2ab89eddfc30cde4612109bab1a875d5402f9a0df2b997fa16c40a"
	)
	signed := certificate.Certificate{Key: key, HeadDigest: certificate.Digest{0: 0xab, 31: 0xcd}}
	signed.Sign("local", privateKey)
	for expected, actual := range map[string][]byte{
		expectedBytes:     certificate.AppendSignedBytes(nil, "local", key, signed.HeadDigest),
		expectedPublicKey: signed.Signatures[0].PublicKey[:],
		expectedSignature: signed.Signatures[0].Signature[:],
	} {
		if hex.EncodeToString(actual) != expected {
			t.Errorf("bytes are %x, expected %s", actual, expected)
		}
	}
}

// checkError requires an error that contains expectedText, or none if that is empty.
func checkError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if (err == nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected %q", err, expectedText)
	}
}

func TestValidateNamesFieldAndLimit(t *testing.T) {
	for _, test := range []struct {
		committee      string
		signatureCount int
		expectedError  string
	}{
		{"Az09._-:/", 1, ""},
		{strings.Repeat("a", 128), 64, ""},
		{"usd", 0, "signatures has 0 elements, expected 1 to 64"},
		{"usd", 65, "signatures has 65 elements"},
		{"", 1, "committee has 0 characters, expected 1 to 128"},
		{strings.Repeat("a", 129), 1, "committee has 129 characters"},
		{"a\nb", 1, `committee "a\nb" contains '\n'`},
		{"é", 1, "contains 'é'"},
	} {
		candidate := certificate.Certificate{Key: certificate.Key{Committee: test.committee}, Signatures: make([]certificate.Signature, test.signatureCount)}
		checkError(t, candidate.Validate(), test.expectedError)
	}
}

func buildEvidence(first, second certificate.Digest) certificate.Evidence {
	signed := certificate.Certificate{Key: key, HeadDigest: first}
	signed.Sign("local", privateKey)
	signed.HeadDigest = second
	signed.Sign("local", privateKey)
	return certificate.NewEvidence("local", signed.Signatures[0].PublicKey, key,
		certificate.Statement{HeadDigest: first, Signature: signed.Signatures[0].Signature},
		certificate.Statement{HeadDigest: second, Signature: signed.Signatures[1].Signature})
}

func TestEvidenceIsIndependentOfOrder(t *testing.T) {
	x, y := certificate.Digest{1}, certificate.Digest{2}
	if forward, backward := buildEvidence(x, y), buildEvidence(y, x); forward != backward {
		t.Errorf("the two orders give %+v and %+v", forward, backward)
	}
}

func TestEvidenceBindsEveryField(t *testing.T) {
	for name, test := range map[string]struct {
		modify        func(*certificate.Evidence)
		expectedError string
	}{
		"unchanged":   {func(*certificate.Evidence) {}, ""},
		"mesh":        {func(e *certificate.Evidence) { e.Mesh = "other" }, "statements[0].signature"},
		"long mesh":   {func(e *certificate.Evidence) { e.Mesh = strings.Repeat("m", 261) }, "mesh has 261 characters"},
		"public key":  {func(e *certificate.Evidence) { e.PublicKey[0]++ }, "statements[0].signature"},
		"committee":   {func(e *certificate.Evidence) { e.Committee = "eur" }, "statements[0].signature"},
		"epoch":       {func(e *certificate.Evidence) { e.Epoch++ }, "statements[0].signature"},
		"round":       {func(e *certificate.Evidence) { e.Round++ }, "statements[0].signature"},
		"digest":      {func(e *certificate.Evidence) { e.Statements[1].HeadDigest[9]++ }, "statements[1].signature"},
		"signature":   {func(e *certificate.Evidence) { e.Statements[1].Signature[9]++ }, "statements[1].signature"},
		"no conflict": {func(e *certificate.Evidence) { e.Statements[1] = e.Statements[0] }, "do not conflict"},
	} {
		t.Run(name, func(t *testing.T) {
			evidence := buildEvidence(certificate.Digest{1}, certificate.Digest{2})
			test.modify(&evidence)
			checkError(t, evidence.Verify(), test.expectedError)
		})
	}
}

func TestOnlyRefusalWithHistoryNeedsReconciliation(t *testing.T) {
	for _, test := range []struct {
		result   certificate.Result
		expected bool
	}{
		{certificate.Result{Verdict: certificate.VerdictRefuse}, false},
		{certificate.Result{Verdict: certificate.VerdictRefuse, PossiblyAcceptedDigests: []certificate.Digest{{1}}}, true},
		{certificate.Result{Verdict: certificate.VerdictRefuse, HistoryIncomplete: true}, true},
		{certificate.Result{Verdict: certificate.VerdictHold, HistoryIncomplete: true}, false},
	} {
		if actual := test.result.NeedsReconciliation(); actual != test.expected {
			t.Errorf("NeedsReconciliation of %+v is %t", test.result, actual)
		}
	}
}
