package release

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"os"
	"regexp"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// The documented values come from Node.js, not from this module.
func TestDocumentedVectorMatchesTheSignedBytes(t *testing.T) {
	guide, err := os.ReadFile(getRepositoryPath(t, "docs/integration.md"))
	meshtest.RequireNoError(t, err)
	match := regexp.MustCompile("(?s)### Test vector.*?`([0-9a-f]{64})`.*?```json\n(.*?)```").FindStringSubmatch(string(guide))
	if match == nil {
		t.Fatal("docs/integration.md has no test vector with a seed and a certificate")
	}
	seed, err := hex.DecodeString(match[1])
	meshtest.RequireNoError(t, err)
	expected, err := apiconvert.ReadCertificate(meshtest.WriteFile(t, "vector.json", match[2]))
	meshtest.RequireNoError(t, err)
	actual := &certificate.Certificate{Key: expected.Key, HeadDigest: sha256.Sum256([]byte("release 42"))}
	actual.Sign("local", ed25519.NewKeyFromSeed(seed))
	meshtest.RequireEqual(t, "certificate", actual, expected)

	expectedHex := ""
	for _, cell := range regexp.MustCompile("(?m)`([0-9a-f]+)` \\|$").FindAllSubmatch(guide, -1) {
		expectedHex += string(cell[1])
	}
	if actualHex := hex.EncodeToString(certificate.AppendSignedBytes(nil, "local", actual.Key, actual.HeadDigest)); actualHex != expectedHex {
		t.Errorf("signed bytes are %s, expected %s", actualHex, expectedHex)
	}
}
