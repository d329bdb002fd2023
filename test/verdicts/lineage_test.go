package verdicts

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/refweight"
)

func TestTwelveRelayChainsFromOneRootWeighOne(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 10)
	update := &registry.Update{
		Lineage:    []registry.Declaration{{ID: "root"}},
		Committees: []registry.Committee{{Name: "clones", Threshold: demo.Threshold}},
	}
	signed := &certificate.Certificate{Key: certificate.Key{Committee: "clones"}}
	for chain := range 12 {
		parent, signer := "root", fmt.Sprint("signer-", chain)
		for depth := range 1 + 3*chain {
			relay := fmt.Sprintf("relay-%d-%d", chain, depth)
			update.Lineage, parent = append(update.Lineage, registry.Declaration{ID: relay, Parents: []string{parent}}), relay
		}
		signed.Sign(meshdirectory.DefaultMesh, registrytest.DerivePrivateKey(signer))
		update.Lineage = append(update.Lineage, registry.Declaration{ID: signer, Parents: []string{parent}, PublicKey: signed.Signatures[chain].PublicKey})
		update.Committees[0].Members = append(update.Committees[0].Members, signer)
	}
	mesh.ApplyUpdate(update)
	for _, node := range mesh.nodes {
		result := mesh.requireDecision(node, signed, certificate.ReasonBelowThreshold, 1)
		meshtest.RequireEqual(t, "counted signers", listSignerIDs(result, certificate.SignerStatusCounted), []string{"signer-0"})
		for _, signer := range result.Signers[1:12] {
			meshtest.RequireEqual(t, "status", signer.Status, certificate.SignerStatusSharedLineage)
			meshtest.RequireEqual(t, "sharedAncestor", signer.SharedAncestor, "root")
		}
	}
}

func TestLateParentLowersTheWeightAtEveryVerifierOnceApplied(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 15)
	committee := mesh.RegisterCommittee("eur")
	for _, node := range mesh.nodes {
		mesh.requireDecision(node, meshtest.SignFirst(committee, uint64(node)), certificate.ReasonQuorumMet, 7)
	}
	mesh.RunCommand(0, "registry", "apply", meshtest.WriteFile(t, "parents.jsonl", `
		{"lineage": {"id": "snapshot"}}
		{"lineage": {"id": "eur/signer-02", "parents": ["snapshot"]}}
		{"lineage": {"id": "eur/signer-03", "parents": ["snapshot"]}}`))
	for _, node := range slices.Backward(mesh.nodes) {
		result := mesh.requireDecision(node, meshtest.SignFirst(committee, 100+uint64(node)), certificate.ReasonBelowThreshold, 6)
		meshtest.RequireEqual(t, "sharedAncestor", result.Signers[3].SharedAncestor, "snapshot")
		mesh.requireDecision(node, meshtest.SignFirst(committee, uint64(node)), certificate.ReasonQuorumLost, 6)
	}
}

// addRandomParents connects the declarations of update, and as many new ones, by
// random edges. It returns each declaration's ancestors as a bit mask of indexes.
func addRandomParents(update *registry.Update, random *rand.Rand) (ancestors []bitset.Set) {
	for index := range update.Lineage {
		update.Lineage = append(update.Lineage, registry.Declaration{ID: fmt.Sprintf("%s/image-%d", update.Committees[0].Name, index)})
	}
	for index := range update.Lineage {
		ancestors = append(ancestors, bitset.Only(index))
	}
	for range 5 + random.IntN(25) {
		child, parent := random.IntN(len(ancestors)), random.IntN(len(ancestors))
		update.Lineage[child].Parents = append(update.Lineage[child].Parents, update.Lineage[parent].ID)
		for index := range ancestors {
			if ancestors[index].Has(child) {
				ancestors[index] |= ancestors[parent]
			}
		}
	}
	return ancestors
}

func computeWeightByBruteForce(ancestors []bitset.Set) int {
	related := make([]bitset.Set, len(ancestors))
	for member := range ancestors {
		for other := range ancestors {
			if ancestors[member]&ancestors[other] != 0 {
				related[member] |= bitset.Only(other)
			}
		}
	}
	return refweight.Compute(related, bitset.Only(len(ancestors))-1)
}

func TestWeightEqualsBruteForceOnRandomLineage(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 10)
	for seed := range 40 {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		committee := demo.NewCommittee(meshdirectory.DefaultMesh, fmt.Sprint("seed-", seed))
		update, signerCount := committee.BuildUpdate(), demo.Threshold+random.IntN(5)
		weight, reason := computeWeightByBruteForce(addRandomParents(update, random)[:signerCount]), certificate.ReasonBelowThreshold
		if weight >= demo.Threshold {
			reason = certificate.ReasonQuorumMet
		}
		mesh.ApplyUpdate(update)
		mesh.requireDecision(mesh.nodes[seed%len(mesh.nodes)], committee.SignRelease(1, "release", 0, signerCount), reason, weight)
	}
}
