// Package operations tests the qcmesh commands on meshes of real processes.
package operations

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

const (
	exitSuccess = iota
	exitNegative
	exitError
	exitHold
	exitReconcile
	exitSuperseded = 78
)

const assumeUnusedFlag = "--assume-unused-epochs"

func TestMain(m *testing.M) { meshtest.Main(m) }

func writeCertificate(t *testing.T, signed *certificate.Certificate) string {
	t.Helper()
	return meshtest.WriteFile(t, "certificate.json", protojson.Format(apiconvert.CertificateToProto(signed)))
}

func formatRegistryFile(t *testing.T, update *registry.Update) string {
	t.Helper()
	var content strings.Builder
	meshtest.RequireNoError(t, registryfile.Write(&content, update))
	return content.String()
}
