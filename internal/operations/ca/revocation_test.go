package ca

import (
	"errors"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"

	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

func TestCheckServerRejectsKeysBelowTheHighestMinimum(t *testing.T) {
	ca := requireValue(New())
	var revocations credentials.NodeRevocations
	if !revocations.RevokeBelow("node-3", 5) || revocations.RevokeBelow("node-3", 2) || revocations.RevokeBelow("node-3", 5) {
		t.Fatal("RevokeBelow must report only a higher minimum as new")
	}
	for generation, isRevoked := range map[topology.KeyGeneration]bool{0: true, 4: true, 5: false, 6: false} {
		directory := t.TempDir()
		if err := ca.Issue(directory, credentials.Identity{Role: credentials.RoleNode, Name: "node-3", KeyGeneration: generation}); err != nil {
			t.Fatal(err)
		}
		// Renewal must neither revoke a current key nor restore a revoked one.
		node, err := revocations.CheckServer(requireValue(ca.Renew(directory)))
		if errors.Is(err, credentials.ErrRevoked) != isRevoked || !isRevoked && (err != nil || node != 3) {
			t.Errorf("generation %d: got %s and error %v, expected revocation to be %t", generation, node, err, isRevoked)
		}
	}
}

func TestCheckServerRejectsClientsAndExpiredNodes(t *testing.T) {
	ca := requireValue(New())
	for name, issuer := range map[string]*CA{"bank-7": ca, "node-3": ca.WithValidity(-time.Second)} {
		leaf := requireValue(issuer.NewCredentials(credentials.FromName(name))).GetLeaf()
		if _, err := new(credentials.NodeRevocations).CheckServer(leaf); err == nil {
			t.Errorf("CheckServer accepted the certificate of %q", name)
		}
	}
}
