// Package operations tests the qcmesh commands on meshes of real processes.
package operations

import (
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/apiconvert"
	"github.com/wilhaven/qcmesh/internal/demo"
	"github.com/wilhaven/qcmesh/internal/meshtest"
	"github.com/wilhaven/qcmesh/internal/registry"
	"github.com/wilhaven/qcmesh/internal/registryfile"
	"github.com/wilhaven/qcmesh/internal/topology"
)

const (
	exitSuccess = iota
	exitNegative
	exitError
	exitHold
	exitReconcile
)

func TestMain(m *testing.M) { meshtest.Main(m) }

func requireEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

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

// signFirst and signConflict return quorum certificates that share members 4 to 6.
func signFirst(committee *demo.Committee, round uint64) *certificate.Certificate {
	return committee.SignRelease(round, "first", 0, demo.Threshold)
}

func signConflict(committee *demo.Committee, round uint64) *certificate.Certificate {
	return committee.SignRelease(round, "conflict", demo.MemberCount-demo.Threshold, demo.MemberCount)
}

// findRound returns the lowest round of committee that group owns.
func findRound(t *testing.T, mesh *meshtest.Mesh, committee *demo.Committee, group topology.GroupID) uint64 {
	t.Helper()
	state, err := mesh.OpenAdmin().FetchRegistry(t.Context())
	meshtest.RequireNoError(t, err)
	stripes := state.FindEpoch(committee.Name, committee.Epoch).Stripes
	for round := range uint64(1000) {
		if stripes.Locate(certificate.Key{Committee: committee.Name, Epoch: committee.Epoch, Round: round}) == group {
			return round
		}
	}
	t.Fatalf("committee %q is on groups %v, expected one to be %d", committee.Name, stripes, group)
	return 0
}
