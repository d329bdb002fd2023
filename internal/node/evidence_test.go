package node

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
)

func TestEvidenceTokenSeparatesTwoProofsOfOneSigner(t *testing.T) {
	var lost, later registry.LoggedEvidence
	later.Epoch++
	if token := formatEvidenceToken([]*registry.LoggedEvidence{&lost}); token == formatEvidenceToken([]*registry.LoggedEvidence{&later}) {
		t.Errorf("proofs of two epochs both have token %s", token)
	}
}
