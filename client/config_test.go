package client_test

import (
	"crypto/tls"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestAMalformedEndpointIsRejectedAtOnce(t *testing.T) {
	path := meshtest.WriteFile(t, "config.json", `{"endpoints": ["a:7000", "https://b:7000"]}`)
	_, loadErr := client.LoadConfig(filepath.Dir(path))
	_, newErr := client.New(client.Config{Endpoints: []string{"a:7000", "b"}, TLS: new(tls.Config)})
	for _, err := range []error{loadErr, newErr} {
		if err == nil || !strings.Contains(err.Error(), "endpoints[1]") {
			t.Errorf("error is %v, expected one that names endpoints[1]", err)
		}
	}
}
