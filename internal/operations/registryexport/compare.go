package registryexport

import (
	"fmt"
	"slices"
	"sort"

	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Relation says how two logs of one mesh are related.
type Relation string

const (
	// RelationConsistent means that the newer log starts with all entries of the older one.
	RelationConsistent Relation = "consistent"
	// RelationRestore means that the logs diverge, and that the newer one then has a later restore of the registry group.
	RelationRestore Relation = "restore"
	// RelationRollback means that the newer log is a proper prefix of the older one, or was abandoned by a restore in it.
	RelationRollback Relation = "rollback"
	// RelationFork means that the logs diverge without such a restore.
	RelationFork Relation = "fork"
)

// Comparison is the result of Compare.
type Comparison struct {
	Relation Relation `json:"relation"`
	// CommonSize is the number of entries that both logs start with.
	CommonSize uint64 `json:"commonSize,string"`
	Message    string `json:"message"`
	// LostFacts describes what the newer log lacks after a restore or a rollback. The authority can
	// sign a restore at will, so one that loses facts is no better than a fork.
	LostFacts []string `json:"lostFacts"`
}

// IsExplained reports whether an honest operator can have produced the newer log from the older one without losing a fact.
func (c *Comparison) IsExplained() bool {
	return c.Relation == RelationConsistent || c.Relation == RelationRestore && len(c.LostFacts) == 0
}

// Compare relates two logs, the older one first, and refers to them by names. It fails if they belong to different meshes.
func Compare(logs [2]*History, names [2]string) (*Comparison, error) {
	older, newer := logs[0].State, logs[1].State
	if logs[0].GetGenesisHash() != logs[1].GetGenesisHash() {
		return nil, fmt.Errorf("%s and %s are from different meshes: their genesis hashes are %x and %x", names[0], names[1], logs[0].GetGenesisHash(), logs[1].GetGenesisHash())
	}
	c := &Comparison{LostFacts: []string{}, CommonSize: uint64(sort.Search(int(min(older.Size(), newer.Size())), func(index int) bool {
		return older.CheckpointAt(uint64(index)+1) != newer.CheckpointAt(uint64(index)+1)
	}))}
	// A restore in the common prefix gives both logs the same ID, so a higher one follows the divergence.
	olderRestoreID, newerRestoreID := older.Groups.GetRestoreID(topology.RegistryGroup), newer.Groups.GetRestoreID(topology.RegistryGroup)
	switch lostEntryCount := older.Size() - c.CommonSize; {
	case lostEntryCount == 0:
		c.Relation = RelationConsistent
		c.Message = fmt.Sprintf("%s has all %d entries of %s, and %d more", names[1], c.CommonSize, names[0], newer.Size()-c.CommonSize)
	case newer.Size() == c.CommonSize || newerRestoreID < olderRestoreID:
		c.Relation, c.LostFacts = RelationRollback, listLostFacts(logs[0], logs[1], c.CommonSize)
		c.Message = fmt.Sprintf("%s lacks the last %d entries of %s, and has no later restore of group 0; keep both files, and check that the older export is the first argument",
			names[1], lostEntryCount, names[0])
	case newerRestoreID == olderRestoreID:
		c.Relation = RelationFork
		c.Message = fmt.Sprintf("%s and %s differ after %d entries, and neither has a later restore of group 0; keep both files", names[0], names[1], c.CommonSize)
	default:
		c.Relation, c.LostFacts = RelationRestore, listLostFacts(logs[0], logs[1], c.CommonSize)
		c.Message = fmt.Sprintf("%s continues after %d entries with a restore of group 0 (%s), which abandoned the last %d entries of %s and lost %d of their facts",
			names[1], c.CommonSize, describeRestore(newerRestoreID), lostEntryCount, names[0], len(c.LostFacts))
	}
	return c, nil
}

// factComparison collects the facts of abandoned that continued lacks.
type factComparison struct {
	abandoned, continued *registry.State
	lostFacts            []string
}

func (c *factComparison) addLostFact(format string, arguments ...any) {
	c.lostFacts = append(c.lostFacts, fmt.Sprintf(format, arguments...))
}

// listLostFacts omits prunes and placements, which a restore need not repeat, and which allow no acceptance.
func listLostFacts(abandoned, continuedLog *History, commonSize uint64) []string {
	continued := continuedLog.State
	c := factComparison{abandoned: abandoned.State, continued: continued, lostFacts: []string{}}
	isCompared := map[*registry.Epoch]bool{}
	for _, name := range c.abandoned.Epochs.ListCommittees() {
		for _, registered := range abandoned.committees[name].registrations {
			if registered.registrySize > commonSize {
				c.compareEpoch(name, registered.epoch)
				isCompared[c.abandoned.FindEpoch(name, registered.epoch)] = true
			}
		}
		c.compareEnd(name, continuedLog.committees[name], commonSize)
	}
	for id, placement := range continued.Epochs.GetPlacements(0) {
		if lost := c.abandoned.FindEpoch(placement.Committee, placement.Epoch); lost != nil && !isCompared[lost] {
			c.compareClosedRounds(lost, continued.FindEpochByID(id))
		}
	}
	for node := range lineage.Node(c.abandoned.Lineage().NodeCount()) {
		c.compareLineage(node)
	}
	c.compareRestrictions()
	if err := continued.GetAuthorityChain().CheckExtends(c.abandoned.GetAuthorityChain()); err != nil {
		c.addLostFact("the authority key of generation %d is missing", len(c.abandoned.GetAuthorityChain()))
	}
	return c.lostFacts
}

// ListLostRestrictions describes the proofs, revocations and parents of abandoned without which continued counts a signer or admits an identity.
func ListLostRestrictions(abandoned, continued *registry.State) []string {
	c := factComparison{abandoned: abandoned, continued: continued}
	c.compareRestrictions()
	return c.lostFacts
}

func (c *factComparison) compareRestrictions() {
	continued := c.continued
	for node := range lineage.Node(c.abandoned.Lineage().NodeCount()) {
		if kept, isDeclared := continued.Lineage().FindNode(c.abandoned.Lineage().GetID(node)); isDeclared {
			c.compareAncestry(node, kept)
		}
	}
	for _, proof := range c.abandoned.Signers.ListEvidence() {
		if continued.Signers.FindEvidence(proof.PublicKey) == nil {
			c.addLostFact("the evidence against %s is missing", proof.PublicKey)
		}
	}
	for _, name := range c.abandoned.Identities.ListRevoked() {
		if !continued.Identities.IsRevoked(name) {
			c.addLostFact("the revocation of the identity %q is missing", name)
		}
	}
}

// compareEpoch requires a seal, because an epoch that returns without its records could accept a second digest.
func (c *factComparison) compareEpoch(name string, number uint64) {
	switch lost, kept := c.abandoned.FindEpoch(name, number), c.continued.FindEpoch(name, number); {
	case kept == nil:
		c.addLostFact("committee %q epoch %d is missing", name, number)
	case kept.Threshold != lost.Threshold || !slices.Equal(kept.Members, lost.Members):
		c.addLostFact("committee %q epoch %d has other members or another threshold", name, number)
	case !kept.IsSealed(registry.AllRounds):
		c.addLostFact("committee %q epoch %d is registered again, and not sealed", name, number)
	}
}

// compareEnd finds a committee that c.abandoned ends after commonSize, and whose highest epoch only a restore has sealed in c.continued.
func (c *factComparison) compareEnd(name string, continuedCommittee *committeeHistory, commonSize uint64) {
	number := slices.Max(c.abandoned.Epochs.ListEpochNumbers(name))
	lost, kept := c.abandoned.FindEpoch(name, number), c.continued.FindEpoch(name, number)
	isEnded := c.abandoned.HasEndRecord(lost) || lost.IsSealed(registry.AllRounds) && !lost.IsRestored() && lost.Version > commonSize
	if !isEnded || kept == nil || !kept.IsRestored() || c.continued.HasEndRecord(kept) {
		return
	}
	// The abandoned log may have continued the committee after its export.
	if !slices.ContainsFunc(continuedCommittee.registrations, func(r registration) bool { return r.isReplayed && r.epoch > number }) {
		c.addLostFact("the end of committee %q at epoch %d is missing", name, number)
	}
}

// compareClosedRounds compares the states of an epoch of the common prefix, so it covers seals of any origin, such as a restore.
func (c *factComparison) compareClosedRounds(lost, kept *registry.Epoch) {
	if round, isSealed := lost.GetLastSealedRound(); isSealed && !kept.IsSealed(round) {
		c.addLostFact("the seal of committee %q epoch %d is missing", kept.Name, kept.Number)
	}
	for _, group := range lost.RestoredGroups {
		if !slices.Contains(kept.RestoredGroups, group) && !kept.IsPruned(registry.AllRounds) {
			c.addLostFact("the restore of group %d, which may have lost records of committee %q epoch %d, is missing", group, kept.Name, kept.Number)
		}
	}
}

func (c *factComparison) compareLineage(node lineage.Node) {
	lostGraph, keptGraph := c.abandoned.Lineage(), c.continued.Lineage()
	id := lostGraph.GetID(node)
	kept, isDeclared := keptGraph.FindNode(id)
	if !isDeclared {
		c.addLostFact("the lineage ID %q is missing", id)
		return
	}
	keptKey, _ := keptGraph.GetPublicKey(kept)
	if lostKey, isSigner := lostGraph.GetPublicKey(node); isSigner && lostKey != keptKey {
		c.addLostFact("the key %s of %q is missing", lostKey, id)
	}
}

// compareAncestry compares the revocation and the parents of an ID, which is node in c.abandoned and kept in c.continued.
func (c *factComparison) compareAncestry(node, kept lineage.Node) {
	lostGraph, keptGraph := c.abandoned.Lineage(), c.continued.Lineage()
	id := lostGraph.GetID(node)
	if c.abandoned.Signers.GetLineageRevocation(node).IsLogged() && !c.continued.Signers.GetLineageRevocation(kept).IsLogged() {
		c.addLostFact("the revocation of %q is missing", id)
	}
	keptParents := slices.Sorted(keptGraph.Parents(kept))
	for parent := range lostGraph.Parents(node) {
		keptParent, isDeclared := keptGraph.FindNode(lostGraph.GetID(parent))
		if _, isParent := slices.BinarySearch(keptParents, keptParent); !isDeclared || !isParent {
			c.addLostFact("the parent %q of %q is missing", lostGraph.GetID(parent), id)
		}
	}
}
