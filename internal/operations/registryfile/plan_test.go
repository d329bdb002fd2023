package registryfile

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

func planUpdate(t testing.TB, log *registrytest.Log, update *registry.Update) ([]*registry.Update, []string) {
	t.Helper()
	parts, warnings, err := Plan(log.State, update, nil)
	if err != nil {
		t.Fatal(err)
	}
	for index, part := range parts {
		if size := len(log.Authority.Sign(part)); size > registry.MaxUpdateBytes {
			t.Fatalf("part %d has %d bytes, expected at most %d", index, size, registry.MaxUpdateBytes)
		}
	}
	return parts, warnings
}

// applyPlan stores update through its plan, and checks that nothing remains.
func applyPlan(t *testing.T, log *registrytest.Log, update *registry.Update) (warnings []string) {
	t.Helper()
	parts, warnings := planUpdate(t, log, update)
	log.Apply(parts...)
	log.CompleteBarriers()
	if parts, _ := planUpdate(t, log, update); len(parts) > 0 || log.GetStatus(update) != registry.UpdateStored {
		t.Fatalf("a second plan has %d parts and the status is %d, expected none and UpdateStored", len(parts), log.GetStatus(update))
	}
	return warnings
}

func declareSigner(id string, parents ...string) registry.Declaration {
	return registry.Declaration{ID: id, Parents: parents, PublicKey: registrytest.DerivePublicKey(id)}
}

func countAncestors(log *registrytest.Log, id string) int {
	node, _ := log.Lineage().FindNode(id)
	return len(log.Lineage().ListAncestors([]lineage.Node{node}))
}

// TestInterruptedApplyLeavesNoSignerWithPartialAncestry applies only the first
// part of each plan, of an update whose cycle and parent list each span parts.
func TestInterruptedApplyLeavesNoSignerWithPartialAncestry(t *testing.T) {
	const cycleLength = 5000
	formatID := func(index int) string { return fmt.Sprintf("%0128d", index%cycleLength) }
	update := registrytest.Population{SignerCount: 1100}.BuildUpdate(registrytest.DerivePublicKey)
	wide := declareSigner("wide")
	for index := range cycleLength {
		declaration := registry.Declaration{ID: formatID(index), Parents: []string{formatID(index + 1)}}
		if index%500 == 0 {
			declaration = declareSigner(declaration.ID, declaration.Parents...)
		}
		root := "r" + declaration.ID[1:]
		update.Lineage = append(update.Lineage, declaration, registry.Declaration{ID: root})
		wide.Parents = append(wide.Parents, root)
	}
	update.Lineage = append(update.Lineage, wide)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(update.Lineage), reflect.Swapper(update.Lineage))

	complete, log := registrytest.NewLog(t, 3), registrytest.NewLog(t, 3)
	complete.Apply(update)
	for log.GetStatus(update) == registry.UpdateNew {
		parts, _ := planUpdate(t, log, update)
		log.Apply(parts[0])
		for _, declaration := range update.Lineage {
			if id, isSigner := log.Signers.FindSignerID(declaration.PublicKey); isSigner && countAncestors(log, id) != countAncestors(complete, id) {
				t.Fatalf("after %d parts, signer %q has %d of %d ancestors", log.Size(), id, countAncestors(log, id), countAncestors(complete, id))
			}
		}
	}
	if log.Size() < 5 || len(log.Barriers.List()) > 0 {
		t.Errorf("%d parts left %d barriers, expected at least 5 parts and no barrier", log.Size(), len(log.Barriers.List()))
	}
	applyPlan(t, registrytest.NewLog(t, 3), update)
}

func buildCommitteeUpdate() *registry.Update {
	return &registry.Update{
		Lineage:    []registry.Declaration{declareSigner("a", "snapshot"), declareSigner("b", "a"), declareSigner("c"), {ID: "snapshot"}},
		Committees: []registry.Committee{{Name: "eur", Epoch: 1, Threshold: 2, Members: []string{"a", "b", "c"}}},
	}
}

func TestPlanRepeatsExactlyThePendingFacts(t *testing.T) {
	log, update := registrytest.NewLog(t, 1), buildCommitteeUpdate()
	applyPlan(t, log, update)
	pending := &registry.Update{
		Lineage:  []registry.Declaration{{ID: "b", Parents: []string{"snapshot"}}},
		Seals:    []registry.Range{{Committee: "eur", Epoch: 1, ThroughRound: 9}},
		Prunes:   []registry.Range{{Committee: "eur", Epoch: 1, ThroughRound: 3}},
		Restores: []registry.Restore{{ID: 1}},
	}
	update.Lineage = append(update.Lineage, pending.Lineage...)
	update.Seals, update.Prunes, update.Restores = pending.Seals, pending.Prunes, pending.Restores
	update.GroupCount, update.Drains, update.Revocations = 2, []topology.GroupID{0}, []string{"client-1"}
	parts, _ := planUpdate(t, log, update)
	log.Apply(parts...)
	if parts, _ = planUpdate(t, log, update); !reflect.DeepEqual(parts, []*registry.Update{pending}) {
		t.Fatalf("parts are %+v, expected only %+v", parts, pending)
	}
	applyPlan(t, log, update)
}

func TestUnreachableThresholdWarnsWithTheSharedAncestor(t *testing.T) {
	expected := []string{`committee "eur" epoch 1 cannot reach its threshold of 2: its 3 members have a weight of at most 1, ` +
		`because 2 share the ancestor "a", 2 share the ancestor "snapshot"`}
	log, update := registrytest.NewLog(t, 1), buildCommitteeUpdate()
	if warnings := applyPlan(t, log, update); warnings != nil {
		t.Errorf("warnings for a reachable threshold are %q, expected none", warnings)
	}
	lateParent := &registry.Update{Lineage: []registry.Declaration{{ID: "c", Parents: []string{"snapshot"}}}}
	update.Lineage = append(update.Lineage, lateParent.Lineage...)
	_, ofBoth := planUpdate(t, log, update)
	for name, warnings := range map[string][]string{
		"new committee":             applyPlan(t, registrytest.NewLog(t, 1), update),
		"late parent":               applyPlan(t, log, lateParent),
		"late parent and committee": ofBoth,
	} {
		if !slices.Equal(warnings, expected) {
			t.Errorf("%s: warnings are %q, expected %q", name, warnings, expected)
		}
	}
}

func TestWarningsMatchTheVerifiersWeights(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	update := new(registry.Update)
	const count = 400
	for index := range count {
		signer := declareSigner(fmt.Sprint("signer-", index))
		for range random.IntN(1 + index/20) {
			signer.Parents = append(signer.Parents, fmt.Sprint("root-", random.IntN(count/2)))
		}
		update.Lineage = append(update.Lineage, signer, registry.Declaration{ID: fmt.Sprint("root-", index)})
		members := []string{signer.ID, fmt.Sprint("signer-", (index+1)%count), fmt.Sprint("signer-", (index+2)%count)}
		update.Committees = append(update.Committees, registry.Committee{Name: "eur", Epoch: uint64(index), Threshold: 3, Members: members})
	}
	log := registrytest.NewLog(t, 1)
	warnings := applyPlan(t, log, update)
	if len(warnings) < 32 {
		t.Fatalf("%d warnings, expected at least 32", len(warnings))
	}
	text := strings.Join(warnings, "\n")
	for _, epoch := range log.ListEpochs() {
		weight := log.Signers.Resolve(epoch).SelectIndependent(0b111).Count()
		if hasWarning := strings.Contains(text, fmt.Sprintf("epoch %d cannot", epoch.Number)); hasWarning != (weight < epoch.Threshold) {
			t.Errorf("epoch %d has weight %d, but hasWarning is %t", epoch.Number, weight, hasWarning)
		}
	}
}

func BenchmarkFile(b *testing.B) {
	for _, population := range registrytest.BenchmarkPopulations {
		b.Run(population.String(), func(b *testing.B) {
			update := population.BuildUpdate(registrytest.DerivePublicKey)
			text, log := formatUpdate(b, update), registrytest.NewLog(b, 120)
			b.Run("Parse", func(b *testing.B) {
				b.SetBytes(int64(len(text)))
				for b.Loop() {
					if _, err := Parse("benchmark", strings.NewReader(text)); err != nil {
						b.Fatal(err)
					}
				}
			})
			b.Run("Plan", func(b *testing.B) {
				for b.Loop() {
					planUpdate(b, log, update)
				}
			})
		})
	}
}
