package credentials

import (
	"crypto/x509"
	"net/url"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestExternalCertificateMustNameExactlyThisMesh(t *testing.T) {
	own, other := strings.Repeat("00", 32), strings.Repeat("11", 32)
	for uris, isMember := range map[string]bool{
		"urn:qcmesh:mesh:" + own:                                  true,
		"qcmesh://host/mesh/" + own:                               true,
		"qcmesh://host/mesh/" + other:                             false,
		"qcmesh://host/mesh/" + own + "/" + other:                 false,
		"qcmesh://host/mesh/" + other + "/../" + own:              false,
		"qcmesh://host/mesh/" + other + "?/mesh/" + own:           false,
		"qcmesh://host/mesh/" + other + " urn:qcmesh:mesh:" + own: false,
		"qcmesh://host/mesh/":                                     false,
		"qcmesh://host/replicas/5":                                false,
		"qcmesh://mesh/" + own:                                    false,
		"spiffe://host/mesh/" + own:                               false,
	} {
		leaf, issuer := new(x509.Certificate), new(x509.Certificate)
		for text := range strings.FieldsSeq(uris) {
			uri, err := url.Parse(text)
			require.NoError(t, err)
			leaf.URIs = append(leaf.URIs, uri)
		}
		err := CheckChains([][]*x509.Certificate{{leaf, issuer}}, FormatMeshURI([32]byte{}))
		require.Equal(t, "isMember with "+uris, err == nil, isMember)
	}
}
