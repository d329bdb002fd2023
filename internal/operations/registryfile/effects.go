package registryfile

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// Effects is what an update changes. It omits the facts that are already stored.
type Effects struct {
	// NewLineageCount counts the IDs that are new, or get a key or a parent.
	NewLineageCount int `json:"newLineageCount"`
	// Committees has the new epochs, and the unsealed ones in which an ancestor of a member gets a parent.
	Committees []WeightChange `json:"committees"`
	Seals      []RoundRange   `json:"seals"`
	Prunes     []RoundRange   `json:"prunes"`
	// Outages describes the changes that stop a committee: each unsealed epoch that new parents
	// leave below its threshold, and each prune of unsealed rounds or of all of a committee's highest epoch.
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
	// LosesWeight reports that the update's parents lower the weight. For a new epoch,
	// that is in comparison with the lineage from before the update.
	LosesWeight bool `json:"losesWeight"`
	// MayHaveBeenUsed reports a new epoch whose number may have been in use before a rollback.
	MayHaveBeenUsed bool `json:"mayHaveBeenUsed,omitempty"`
	// UnusedEpoch is a number to register instead of such a one, or 0 if none is left.
	UnusedEpoch uint64 `json:"unusedEpoch,omitempty,string"`
	// Cause names the shared ancestors, if there are any.
	Cause string `json:"cause,omitempty"`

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
	added := &preview.Remainder
	effects := &Effects{
		NewLineageCount: len(added.Lineage), Committees: []WeightChange{},
		Seals: describeRanges(added.Seals), Prunes: describeRanges(added.Prunes),
	}
	for _, committee := range added.Committees {
		change := compareWeights(state, preview.Lineage, committee)
		change.WeightBefore, change.MayHaveBeenUsed = nil, state.MayHaveLostEpoch(committee.Name, committee.Epoch)
		if change.MayHaveBeenUsed {
			if unused, isFound := state.FindUnusedEpoch(committee.Name); isFound {
				change.UnusedEpoch = unused
			}
		}
		effects.Committees = append(effects.Committees, change)
	}
	for _, committee := range preview.Reweighted {
		effects.Committees = append(effects.Committees, compareWeights(state, preview.Lineage, committee))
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
		switch epoch := state.FindEpoch(prune.Committee, prune.Epoch); {
		case prune.ThroughRound != registry.AllRounds:
			// The registry does not know a committee's rounds, so any number may be beyond all of them.
			if epoch == nil || !epoch.IsSealed(prune.ThroughRound) {
				outages = append(outages, fmt.Sprintf("prunes committee %q epoch %d through round %d, which is not sealed yet and may be in use", prune.Committee, prune.Epoch, prune.ThroughRound))
			}
		case prune.Epoch >= highestAdded[prune.Committee] && !state.HasSuccessor(prune.Committee, prune.Epoch):
			outages = append(outages, fmt.Sprintf("prunes all of committee %q epoch %d, the committee's highest", prune.Committee, prune.Epoch))
		case epoch != nil && !epoch.IsSealed(registry.AllRounds): // A higher epoch may be a mistake, or registered ahead.
			outages = append(outages, fmt.Sprintf("prunes all of committee %q epoch %d, which is not sealed yet and may be in use", prune.Committee, prune.Epoch))
		}
	}
	return outages
}

// compareWeights counts a member that state lacks as independent before the update.
func compareWeights(state *registry.State, updated *lineage.Graph, committee registry.Committee) WeightChange {
	var eligible, knownEligible bitset.Set
	var nodes, knownNodes []lineage.Node
	for index, id := range committee.Members {
		node, _ := updated.FindNode(id)
		nodes = append(nodes, node)
		if publicKey, _ := updated.GetPublicKey(node); state.FindEvidence(publicKey) != nil {
			continue
		}
		eligible |= bitset.Only(index)
		if known, found := state.Lineage().FindNode(id); found {
			knownEligible |= bitset.Only(len(knownNodes))
			knownNodes = append(knownNodes, known)
		}
	}
	before := state.Lineage().Relate(knownNodes).SelectIndependent(knownEligible).Count() + eligible.Count() - len(knownNodes)
	relations := updated.Relate(nodes)
	counted := relations.SelectIndependent(eligible)
	return WeightChange{
		Committee: committee.Name, Epoch: committee.Epoch, MemberCount: len(nodes), Threshold: committee.Threshold,
		WeightBefore: &before, WeightAfter: counted.Count(), LosesWeight: counted.Count() < before,
		Cause: describeSharedAncestors(relations, counted, eligible&^counted), accusedCount: len(nodes) - eligible.Count(),
	}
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
