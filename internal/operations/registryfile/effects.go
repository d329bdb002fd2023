package registryfile

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// Effects is what an update changes. It omits the facts that are already stored.
type Effects struct {
	// NewLineageCount counts the IDs that are new, or get a key or a parent.
	NewLineageCount int `json:"newLineageCount"`
	// Committees has the new epochs, and the unsealed ones in which a member is revoked or an ancestor of one gets a parent.
	Committees []WeightChange `json:"committees"`
	// RevokedSigners has the IDs of the signers that the update revokes, sorted.
	RevokedSigners []string     `json:"revokedSigners,omitempty"`
	Seals          []RoundRange `json:"seals"`
	Prunes         []RoundRange `json:"prunes"`
	// Outages describes the changes that stop a committee: each unsealed epoch that new parents or
	// revocations leave below its threshold, and each prune of all of a committee's highest epoch.
	Outages []string `json:"outages,omitempty"`
}

// WeightChange compares the attainable weight of a committee epoch before and after an update.
type WeightChange struct {
	Committee   string `json:"committee"`
	Epoch       uint64 `json:"epoch,string"`
	MemberCount int    `json:"memberCount"`
	Threshold   int    `json:"threshold"`
	// WeightBefore is nil for a new epoch.
	WeightBefore *int `json:"attainableWeightBefore"`
	WeightAfter  int  `json:"attainableWeightAfter"`
	// LosesWeight reports that the update's parents or revocations lower the weight. For a new epoch,
	// that is in comparison with the registry from before the update.
	LosesWeight bool `json:"losesWeight"`
	// Cause names the shared ancestors, if there are any.
	Cause string `json:"cause,omitempty"`
	// RevokedMembers has the members without evidence that are revoked after the update.
	RevokedMembers []string `json:"revokedMembers,omitempty"`

	// accusedCount counts the members with evidence against them.
	accusedCount int
}

// RoundRange is the rounds of a seal or a prune. Without ThroughRound it is the whole epoch.
type RoundRange struct {
	Committee    string  `json:"committee"`
	Epoch        uint64  `json:"epoch,string"`
	ThroughRound *uint64 `json:"throughRound,omitempty,string"`
}

// ListLosses returns the elements of Committees that lose weight.
func (e *Effects) ListLosses() []WeightChange {
	return slices.DeleteFunc(slices.Clone(e.Committees), func(change WeightChange) bool { return !change.LosesWeight })
}

func describeEffects(state *registry.State, preview *registry.Preview) *Effects {
	added, w := &preview.Remainder, newWeigher(state, preview)
	effects := &Effects{
		NewLineageCount: len(added.Lineage), Committees: []WeightChange{}, RevokedSigners: slices.Sorted(maps.Keys(w.isNewlyRevoked)),
		Seals: describeRanges(added.Seals), Prunes: describeRanges(added.Prunes),
	}
	for _, committee := range added.Committees {
		change := w.compareWeights(committee)
		change.WeightBefore = nil
		effects.Committees = append(effects.Committees, change)
	}
	for _, committee := range preview.Reweighted {
		effects.Committees = append(effects.Committees, w.compareWeights(committee))
	}
	effects.Outages = slices.Concat(listDisablingLosses(effects.ListLosses(), added.Seals), listHighestEpochPrunes(state, added))
	return effects
}

// listDisablingLosses omits the epochs that seals cover entirely.
func listDisablingLosses(losses []WeightChange, seals []registry.Range) (outages []string) {
	isSealed := make(map[registry.Range]bool, len(seals))
	for _, seal := range seals {
		isSealed[seal] = true
	}
	for _, loss := range losses {
		if loss.WeightAfter < loss.Threshold && !isSealed[registry.Range{Committee: loss.Committee, Epoch: loss.Epoch, ThroughRound: registry.AllRounds}] {
			outages = append(outages, fmt.Sprintf("leaves committee %q epoch %d with weight %d, below its threshold of %d", loss.Committee, loss.Epoch, loss.WeightAfter, loss.Threshold))
		}
	}
	return outages
}

func listHighestEpochPrunes(state *registry.State, added *registry.Update) (outages []string) {
	highestAdded := map[string]uint64{}
	for _, committee := range added.Committees {
		highestAdded[committee.Name] = max(highestAdded[committee.Name], committee.Epoch)
	}
	for _, prune := range added.Prunes {
		if prune.ThroughRound == registry.AllRounds && prune.Epoch >= highestAdded[prune.Committee] && !state.HasSuccessor(prune.Committee, prune.Epoch) {
			outages = append(outages, fmt.Sprintf("prunes all of committee %q epoch %d, the committee's highest", prune.Committee, prune.Epoch))
		}
	}
	return outages
}

// weigher computes attainable weights before and after one update.
type weigher struct {
	state          *registry.State
	updated        *lineage.Graph
	isNewlyRevoked map[string]bool
}

func newWeigher(state *registry.State, preview *registry.Preview) *weigher {
	w := &weigher{state: state, updated: preview.Lineage, isNewlyRevoked: map[string]bool{}}
	for _, id := range preview.Remainder.RevokedSigners {
		w.isNewlyRevoked[id] = true
	}
	return w
}

// compareWeights counts a member that the state lacks as independent before the update.
func (w *weigher) compareWeights(committee registry.Committee) WeightChange {
	change := WeightChange{Committee: committee.Name, Epoch: committee.Epoch, MemberCount: len(committee.Members), Threshold: committee.Threshold}
	var eligible bitset.Set
	var nodes, knownNodes []lineage.Node
	before := 0
	for index, id := range committee.Members {
		node, _ := w.updated.FindNode(id)
		nodes = append(nodes, node)
		publicKey, _ := w.updated.GetPublicKey(node)
		switch {
		case w.state.FindEvidence(publicKey) != nil:
			change.accusedCount++
		case w.isNewlyRevoked[id] || w.state.FindRevokedSigner(publicKey) != nil:
			change.RevokedMembers = append(change.RevokedMembers, id)
		default:
			eligible |= bitset.Only(index)
		}
		switch known, found := w.state.Lineage().FindNode(id); {
		case w.state.IsExcluded(publicKey):
		case found:
			knownNodes = append(knownNodes, known)
		default:
			before++
		}
	}
	before += w.state.Lineage().Relate(knownNodes).SelectIndependent(bitset.Only(len(knownNodes)) - 1).Count()
	relations := w.updated.Relate(nodes)
	counted := relations.SelectIndependent(eligible)
	change.WeightBefore, change.WeightAfter, change.LosesWeight = &before, counted.Count(), counted.Count() < before
	change.Cause = describeSharedAncestors(relations, counted, eligible&^counted)
	return change
}

func describeRanges(ranges []registry.Range) []RoundRange {
	described := make([]RoundRange, len(ranges))
	for index, rounds := range ranges {
		described[index] = RoundRange{Committee: rounds.Committee, Epoch: rounds.Epoch}
		if rounds.ThroughRound != registry.AllRounds {
			described[index].ThroughRound = &rounds.ThroughRound
		}
	}
	return described
}
