package apiconvert

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/wilhaven/qcmesh/certificate"
)

var (
	zeros32 = strings.Repeat("A", 43) + "="
	zeros64 = strings.Repeat("A", 86) + "=="

	certificateJSON = `{
  "committee": "eur", "epoch": 1, "round": "18446744073709551615",
  "headDigest": "` + zeros32 + `",
  "signatures": [
    {"publicKey": "` + zeros32 + `",
     "signature": "` + zeros64 + `"}
  ]
}`
	statementJSON = `{"headDigest": "` + zeros32 + `", "signature": "` + zeros64 + `"}`
	evidenceJSON  = `{"mesh": "local", "committee": "eur", "publicKey": "` + zeros32 + `", "statements": [` + statementJSON + ",\n" + statementJSON + "]}"
)

func TestEncodingsOfACertificateAreEquivalent(t *testing.T) {
	expected := &certificate.Certificate{Key: certificate.Key{Committee: "eur", Epoch: 1, Round: 1<<64 - 1}, Signatures: make([]certificate.Signature, 1)}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(certificateJSON)
	if err != nil {
		t.Fatal(err)
	}
	for name, content := range map[string]string{
		"plain":           certificateJSON,
		"request body":    `{"certificate": ` + certificateJSON + "}\n",
		"byte order mark": "\uFEFF" + `{"certificate": ` + certificateJSON + "}",
		"CRLF":            strings.ReplaceAll("\n"+certificateJSON+"\n", "\n", "\r\n\r\n"),
		"UTF-16":          utf16,
	} {
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if actual, err := ReadCertificate(path); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: certificate is %+v with error %v, expected %+v", name, actual, err, expected)
		}
	}
}

func TestExportLineNamesOneCertificate(t *testing.T) {
	for fields, isValid := range map[string]bool{
		`"time": "2027-01-08T17:54:35Z", "client": "bank"`: true,
		`"headDigest": "` + zeros32 + `"`:                  false,
		`"head\u0044igest": "` + zeros32 + `"`:             false,
		`"head_digest": "` + zeros32 + `"`:                 false,
		`"Committee": "usd"`:                               false,
		`"certificate": ` + certificateJSON:                false,
	} {
		content := strings.TrimSuffix(certificateJSON, "}") + `, "publicKeys": [], ` + fields + "}"
		if _, err := (document{"f", []byte(content)}).parseCertificate(); (err == nil) != isValid {
			t.Errorf("with %s, error is %v, expected a valid line: %t", fields, err, isValid)
		}
	}
}

func TestCertificateErrorsNameFileLineAndField(t *testing.T) {
	replace := func(old, replacement string) string { return strings.Replace(certificateJSON, old, replacement, 1) }
	for expected, content := range map[string]string{
		"f:3: headDigest has 48 bytes, expected 32 (is it hex":  replace(zeros32, strings.Repeat("ab", 32)),
		"f:8: certificate.signatures[0].signature has 96 bytes": "\n{\"certificate\":\n" + replace(zeros64, strings.Repeat("ab", 64)) + "}",
		"f:6: invalid value for bytes field signature":          replace(zeros64, "!"),
		`f:2: committee "e r"`:                                  replace("eur", "e r"),
		`f:2: unknown field "epoc"`:                             replace("epoch", "epoc"),
		"f:2: invalid value for uint64 field epoch":             replace("1,", "-1,"),
		"f:2: signatures has 0 elements":                        "\n{}",
		"f:9: syntax error":                                     certificateJSON + "\n" + certificateJSON,
		"f:1: file is empty":                                    "\r\n",
	} {
		if _, err := (document{"f", []byte(content)}).parseCertificate(); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("error is %v, expected %s", err, expected)
		}
	}
}

func TestParseEvidence(t *testing.T) {
	for expectedCount, content := range []string{`{"evidence": []}`, evidenceJSON, `{"evidence": [` + evidenceJSON + "," + evidenceJSON + "]}"} {
		if proofs, err := (document{"f", []byte(content)}).parseEvidence(); err != nil || len(proofs) != expectedCount {
			t.Errorf("got %d proofs with error %v, expected %d", len(proofs), err, expectedCount)
		}
	}
	content := `{"evidence": [` + evidenceJSON + ",\n" + strings.Replace(evidenceJSON, zeros64, zeros32, 1) + "]}"
	const expected = "f:3: evidence[1].statements[0].signature has 32 bytes, expected 64"
	if _, err := (document{"f", []byte(content)}).parseEvidence(); err == nil || err.Error() != expected {
		t.Errorf("error is %v, expected %s", err, expected)
	}
}

func TestParseEvidenceLines(t *testing.T) {
	line := strings.ReplaceAll(evidenceJSON, "\n", "")
	content := line + "\r\n\n" + line + "\n"
	if proofs, err := (document{"f", []byte(content)}).parseEvidence(); err != nil || len(proofs) != 2 {
		t.Errorf("got %d proofs with error %v, expected 2", len(proofs), err)
	}
	if _, err := (document{"f", []byte(content + line[:40])}).parseEvidence(); err == nil || !strings.HasPrefix(err.Error(), "f:4: ") {
		t.Errorf("error for a truncated line is %v, expected one for f:4", err)
	}
}

func TestParseReceiptReadsEveryResponseThatHasOne(t *testing.T) {
	receipt := `{"version": 1, "round": "7", "genesisHash": "` + zeros32 + `", "headDigest": "` + zeros32 + `"}`
	response := `{"verdict": "VERDICT_ACCEPT", "receipt": ` + receipt + "}"
	for _, content := range []string{receipt, "\uFEFF" + receipt, response, `{"requestId": "1", "response": ` + response + "}", `{"response": ` + response + "}"} {
		if parsed, err := ParseReceipt("f", []byte(content)); err != nil || parsed.Round != 7 {
			t.Errorf("%s: receipt is %+v with error %v, expected round 7", content, parsed, err)
		}
	}
	for _, content := range []string{`{"response": {"verdict": "VERDICT_HOLD"}}`, `{"response": null}`, `{"requestId": "1", "error": {"code": "invalid_argument"}}`} {
		if _, err := ParseReceipt("f", []byte(content)); err == nil || !strings.Contains(err.Error(), "has no receipt") {
			t.Errorf("%s: error is %v, expected one for the missing receipt", content, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{certificateJSON, evidenceJSON, `{"certificate": null}`, `{"evidence": [null]}`, "null", "{"} {
		f.Add([]byte(seed))
	}
	position := regexp.MustCompile(`^f:\d+: `)
	f.Fuzz(func(t *testing.T, content []byte) {
		_, certificateErr := document{"f", content}.parseCertificate()
		_, evidenceErr := document{"f", content}.parseEvidence()
		for _, err := range []error{certificateErr, evidenceErr} {
			if err != nil && !position.MatchString(err.Error()) {
				t.Fatalf("error %q names no line", err)
			}
		}
	})
}
