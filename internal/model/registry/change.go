package registry

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// UpdateStatus says how far a valid update has progressed. An update's status
// is the lowest status of its facts.
type UpdateStatus uint8

const (
	// UpdateNew means that appending the update would change the state.
	UpdateNew UpdateStatus = iota + 1
	// UpdatePending means that the log holds all of the update's facts, but one
	// still waits for the marker of its barrier.
	UpdatePending
	// UpdateStored means that every later request observes the update.
	UpdateStored
)

func getFactStatus(isLogged, isStored bool) UpdateStatus {
	switch {
	case isStored:
		return UpdateStored
	case isLogged:
		return UpdatePending
	}
	return UpdateNew
}

// ItemKind names one of the lists in an Update.
type ItemKind string

// The first five are also the kinds of line in a registry file.
const (
	KindLineage    ItemKind = "lineage"
	KindCommittee  ItemKind = "committee"
	KindRevoke     ItemKind = "revoke"
	KindSeal       ItemKind = "seal"
	KindPrune      ItemKind = "prune"
	KindDrain      ItemKind = "drain"
	KindRevocation ItemKind = "revocation"
	KindRestore    ItemKind = "restore"
)

// ItemError reports the item that makes an update invalid.
type ItemError struct {
	Kind ItemKind
	// Index is the item's index in the update's list of that kind.
	Index int
	// Err has a message that starts with the name of the item's field.
	Err error
}

func (e *ItemError) Error() string { return fmt.Sprintf("%s[%d].%v", e.Kind, e.Index, e.Err) }

func (e *ItemError) Unwrap() error { return e.Err }

// change is the part of a valid update that is not stored yet. Preparing one
// does not modify the state, which is what makes updates atomic.
type change struct {
	state   *State
	status  UpdateStatus
	lineage lineageChange
	facts   Update // all other facts that are new or pending

	// memberNodes concatenates the members of facts.Committees.
	memberNodes   []lineage.Node
	newCommittees map[epochKey]*Committee
	addedSeals    map[epochKey]roundPrefix
	// isRestored has the existing epochs that the update registers as restored.
	isRestored       map[epochKey]bool
	reusedEpochs     []epochKey
	hasUnknownEpochs bool
}

// CheckUpdate validates update against the state and returns its status. An
// error about a single item is an *ItemError. It does not check that public keys
// are valid curve points, which is slow: the authority does so before it signs.
func (s *State) CheckUpdate(update *Update) (UpdateStatus, error) {
	c, err := s.prepareChange(update)
	if err != nil {
		return 0, err
	}
	return c.status, nil
}

func (s *State) prepareChange(update *Update) (*change, error) {
	c := &change{state: s}
	if err := c.lineage.prepare(&s.Signers.graph, update.Lineage, s.Barriers.isEdgePending); err != nil {
		return nil, err
	}
	c.status = c.lineage.getStatus()
	if err := c.addGroups(update); err != nil {
		return nil, err
	}
	if err := checkItems(KindRevoke, update.RevokedSigners, c.addRevokedSigner); err != nil {
		return nil, err
	}
	if err := checkItems(KindCommittee, update.Committees, c.addCommittee); err != nil {
		return nil, err
	}
	if err := checkItems(KindSeal, update.Seals, c.addSeal); err != nil {
		return nil, err
	}
	if err := checkItems(KindPrune, update.Prunes, c.addPrune); err != nil {
		return nil, err
	}
	if err := checkItems(KindRevocation, update.Revocations, c.addRevocation); err != nil {
		return nil, err
	}
	if err := c.addRollbackFacts(&update.Rollback); err != nil {
		return nil, err
	}
	err := checkItems(KindRestore, update.Restores, c.addRestore)
	c.hasUnknownEpochs = len(c.facts.Restores) > 0 && slices.Contains(update.Restores, UnknownEpochsMarker)
	if err != nil {
		return nil, err
	}
	return c, c.addSuspension(&update.Suspension)
}

func checkItems[T any](kind ItemKind, items []T, checkItem func(*T) error) error {
	for index := range items {
		if err := checkItem(&items[index]); err != nil {
			return &ItemError{Kind: kind, Index: index, Err: err}
		}
	}
	return nil
}

// addFact appends fact to facts, one of the lists of c, unless it is stored.
func addFact[T any](c *change, facts *[]T, fact T, status UpdateStatus) {
	if status != UpdateStored {
		*facts = append(*facts, fact)
		c.status = min(c.status, status)
	}
}

func (c *change) getGroupCount() int { return max(c.facts.GroupCount, c.state.GroupCount()) }

func (c *change) checkGroup(id *topology.GroupID) error {
	if int(*id) >= c.getGroupCount() {
		return fmt.Errorf("group is %d, expected 0 to %d", *id, c.getGroupCount()-1)
	}
	return nil
}

func (c *change) addGroups(update *Update) error {
	if update.GroupCount < 0 || update.GroupCount > MaxGroupCount {
		return fmt.Errorf("groupCount is %d, expected 1 to %d", update.GroupCount, MaxGroupCount)
	}
	if update.GroupCount > c.state.GroupCount() {
		c.facts.GroupCount, c.status = update.GroupCount, UpdateNew
	}
	if err := checkItems(KindDrain, update.Drains, c.checkGroup); err != nil || len(update.Drains) == 0 {
		return err
	}
	undrained := make(map[topology.GroupID]bool)
	for id := range topology.GroupID(c.getGroupCount()) {
		if !c.state.Groups.IsDrained(id) {
			undrained[id] = true
		}
	}
	for _, id := range update.Drains {
		if undrained[id] {
			delete(undrained, id)
			addFact(c, &c.facts.Drains, id, UpdateNew)
		}
	}
	if len(undrained) == 0 {
		return fmt.Errorf("all %d groups would be drained, expected at least one to remain for new epochs", c.getGroupCount())
	}
	return nil
}

func (c *change) addRevocation(name *string) error {
	if err := certificate.ValidateName("name", *name); err != nil {
		return err
	}
	if !c.state.Identities.isRevoked[*name] {
		addFact(c, &c.facts.Revocations, *name, UpdateNew)
	}
	return nil
}

func (c *change) addRestore(restore *Restore) error {
	if err := c.checkGroup(&restore.Group); err != nil {
		return err
	}
	restored := c.state.Groups.getGroup(restore.Group)
	addFact(c, &c.facts.Restores, *restore, getFactStatus(restore.ID <= restored.restoreID, restore.ID <= restored.storedRestoreID))
	return nil
}
