package registryfile

import (
	"cmp"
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
	// Committees has the new epochs, and the unsealed ones in which an ancestor of a member gets a parent or is revoked.
	Committees []WeightChange `json:"committees"`
	// Revocations has each ID that the update revokes, and each revoked one to which it adds a descendant signer.
	Revocations []Revocation `json:"revocations,omitempty"`
	Seals       []RoundRange `json:"seals"`
	Prunes      []RoundRange `json:"prunes"`
	// Outages describes the changes that stop a committee: each unsealed epoch that is new or
	// loses weight, and is below its threshold, and each prune of unsealed rounds or of all of a committee's highest epoch.
	Outages []string `json:"outages,omitempty"`
}

// Revocation lists the signers that an update stops because they are, or descend from, the revoked ID.
type Revocation struct {
	ID      string   `json:"id"`
	Signers []string `json:"signers"`
	// IsEarlier reports that the registry log has the revocation of ID already.
	IsEarlier bool `json:"earlier"`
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
	// MayHaveBeenUsed reports a new epoch whose number may have been in use before a rollback.
	MayHaveBeenUsed bool `json:"mayHaveBeenUsed,omitempty"`
	// UnusedEpoch is a number to register instead of such a one, or 0 if none is left.
	UnusedEpoch uint64 `json:"unusedEpoch,omitempty,string"`
	// RevokedCount counts the members that are revoked after the update, and have no evidence against them.
	RevokedCount int `json:"revokedCount,omitempty"`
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
		NewLineageCount: len(added.Lineage), Committees: []WeightChange{}, Revocations: listRevocations(state, preview),
		Seals: describeRanges(added.Seals), Prunes: describeRanges(added.Prunes),
	}
	for _, committee := range added.Committees {
		change := compareWeights(state, preview, committee)
		change.WeightBefore, change.MayHaveBeenUsed = nil, state.MayHaveLostEpoch(committee.Name, committee.Epoch)
		if change.MayHaveBeenUsed {
			if unused, isFound := state.FindUnusedEpoch(committee.Name); isFound {
				change.UnusedEpoch = unused
			}
		}
		effects.Committees = append(effects.Committees, change)
	}
	for _, committee := range preview.Reweighted {
		effects.Committees = append(effects.Committees, compareWeights(state, preview, committee))
	}
	effects.Outages = slices.Concat(listDisabledEpochs(effects.Committees, added.Seals), listHighestEpochPrunes(state, added))
	return effects
}

func listRevocations(state *registry.State, preview *registry.Preview) []Revocation {
	before, after := state.Lineage(), preview.Lineage
	byID := map[string]Revocation{}
	for node := range lineage.Node(after.NodeCount()) {
		revocation := preview.GetLineageRevocation(node)
		if !revocation.IsLogged() {
			continue
		}
		publicKey, isSigner := after.GetPublicKey(node)
		_, wasSigner := before.FindSigner(publicKey)
		wasRevoked := state.Signers.GetLineageRevocation(node).IsLogged()
		isStopped := isSigner && (!wasSigner || !wasRevoked)
		if !isStopped && (wasRevoked || revocation.Cause != node) {
			continue
		}
		id := after.GetID(revocation.Cause)
		signers := byID[id].Signers
		if isStopped {
			signers = append(signers, after.GetID(node))
		}
		byID[id] = Revocation{ID: id, Signers: signers, IsEarlier: state.Signers.GetLineageRevocation(revocation.Cause).IsLogged()}
	}
	revocations := slices.SortedFunc(maps.Values(byID), func(a, b Revocation) int { return cmp.Compare(a.ID, b.ID) })
	for index := range revocations {
		revocations[index].Signers = append([]string{}, revocations[index].Signers...)
		slices.Sort(revocations[index].Signers)
	}
	return revocations
}

// listDisabledEpochs omits the epochs that seals cover entirely.
func listDisabledEpochs(changes []WeightChange, seals []registry.Range) (outages []string) {
	isSealed := make(map[registry.Range]bool, len(seals))
	for _, seal := range seals {
		isSealed[seal] = true
	}
	for _, change := range changes {
		isAffected := change.LosesWeight || change.WeightBefore == nil
		if isAffected && change.WeightAfter < change.Threshold && !isSealed[registry.Range{Committee: change.Committee, Epoch: change.Epoch, ThroughRound: registry.AllRounds}] {
			outages = append(outages, fmt.Sprintf("leaves committee %q epoch %d with weight %d, below its threshold of %d, because %s",
				change.Committee, change.Epoch, change.WeightAfter, change.Threshold, change.DescribeCauses()))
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
		case prune.Epoch >= highestAdded[prune.Committee] && !state.Epochs.HasSuccessor(prune.Committee, prune.Epoch):
			outages = append(outages, fmt.Sprintf("prunes all of committee %q epoch %d, the committee's highest", prune.Committee, prune.Epoch))
		case epoch != nil && !epoch.IsSealed(registry.AllRounds): // A higher epoch may be a mistake, or registered ahead.
			outages = append(outages, fmt.Sprintf("prunes all of committee %q epoch %d, which is not sealed yet and may be in use", prune.Committee, prune.Epoch))
		}
	}
	return outages
}

// compareWeights counts a member that state lacks as independent before the update.
func compareWeights(state *registry.State, preview *registry.Preview, committee registry.Committee) WeightChange {
	updated, unknownCount := preview.Lineage, 0
	var unaccused, eligible bitset.Set
	var nodes, knownNodes []lineage.Node
	for index, id := range committee.Members {
		node, _ := updated.FindNode(id)
		nodes = append(nodes, node)
		if publicKey, _ := updated.GetPublicKey(node); state.Signers.FindEvidence(publicKey) != nil {
			continue
		}
		if unaccused |= bitset.Only(index); !preview.GetLineageRevocation(node).IsLogged() {
			eligible |= bitset.Only(index)
		}
		if known, found := state.Lineage().FindNode(id); !found {
			unknownCount++
		} else if !state.Signers.GetLineageRevocation(known).IsLogged() {
			knownNodes = append(knownNodes, known)
		}
	}
	before := state.Lineage().Relate(knownNodes).SelectIndependent(bitset.Only(len(knownNodes))-1).Count() + unknownCount
	relations := updated.Relate(nodes)
	counted := relations.SelectIndependent(eligible)
	return WeightChange{
		Committee: committee.Name, Epoch: committee.Epoch, MemberCount: len(nodes), Threshold: committee.Threshold,
		WeightBefore: &before, WeightAfter: counted.Count(), LosesWeight: counted.Count() < before,
		Cause:        describeSharedAncestors(relations, counted, eligible&^counted),
		RevokedCount: (unaccused &^ eligible).Count(), accusedCount: len(nodes) - unaccused.Count(),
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
