package verdicts

import (
	"reflect"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/demo"
	"github.com/wilhaven/qcmesh/internal/meshtest"
	"github.com/wilhaven/qcmesh/internal/topology"
)

func requireEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func signFirst(committee *demo.Committee, round uint64) *certificate.Certificate {
	return committee.SignRelease(round, "first", 0, 7)
}

func signConflict(committee *demo.Committee, round uint64) *certificate.Certificate {
	return committee.SignRelease(round, "conflict", 4, 11)
}

// findRound returns the lowest round of committee that group owns.
func (m *testMesh) findRound(committee *demo.Committee, group topology.GroupID) uint64 {
	key := certificate.Key{Committee: committee.Name, Epoch: committee.Epoch}
	for m.getRecord(0, key).Owners[0] != meshtest.ListOwners(group)[0].String() {
		key.Round++
	}
	return key.Round
}
