package registry

import (
	"cmp"
	"slices"
	"unique"
)

// EpochTable holds every registered epoch. An epoch has a row, of about 80 bytes,
// until its prune of all rounds is stored. It is then compacted: it only extends one
// of its committee's ranges of epoch numbers, and loses its ID and its stripes.
type EpochTable struct {
	// count includes the compacted epochs and the skipped IDs, and is the next ID.
	count uint32
	// rows is in ascending order of ID.
	rows       []epochRow
	committees []committeeRecord
	byName     map[string]committeeIndex
	// skippedIDs is in ascending order.
	skippedIDs    []idRange
	unknownEpochs unknownEpochs
	// everMembers has the signers of all epochs, compacted ones included.
	everMembers  nodeSet
	memberships  membershipIndex
	pruneVersion uint64
	// currentIDs caches listCurrentIDs, and is nil after a registration or a seal.
	currentIDs []uint32
}

// committeeIndex is an index into EpochTable.committees.
type committeeIndex uint32

type epochRow struct {
	id              uint32
	committee       committeeIndex
	definition      packedDefinition
	number, version uint64
	stripes         groupSet
	// closure is interned, because nearly all rows have one of a few values.
	closure unique.Handle[closure]
}

// closure says which of an epoch's records are final, deleted or possibly lost.
type closure struct {
	logged, stored closedRounds
	restoredGroups groupSet
}

var (
	allRounds        = newRoundPrefix(AllRounds)
	compactedClosure = closure{logged: closedRounds{allRounds, allRounds}, stored: closedRounds{allRounds, allRounds}}
)

func (r *epochRow) isSealed() bool { return r.closure.Value().logged.sealed == allRounds }

func (r *epochRow) isCompacted() bool { return r.closure.Value().stored.pruned == allRounds }

type committeeRecord struct {
	name string
	// rowIDs lists the committee's rows in ascending order of epoch number.
	rowIDs    []uint32
	compacted compactedEpochs
}

// findRowIndex returns the index of the first row whose ID is at least id.
func (t *EpochTable) findRowIndex(id uint32) (index int, found bool) {
	// Epochs are pruned roughly in order, so every later epoch usually still has its row.
	index = len(t.rows) - (int(t.count) - int(id))
	if 0 <= index && index < len(t.rows) && t.rows[index].id == id {
		return index, true
	}
	return slices.BinarySearchFunc(t.rows, id, func(row epochRow, id uint32) int { return cmp.Compare(row.id, id) })
}

// findRow returns nil for a compacted epoch. The row moves when the table changes size.
func (t *EpochTable) findRow(id uint32) *epochRow {
	if index, found := t.findRowIndex(id); found {
		return &t.rows[index]
	}
	return nil
}

func (t *EpochTable) searchNumber(committee *committeeRecord, number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(committee.rowIDs, number, func(id uint32, number uint64) int {
		return cmp.Compare(t.findRow(id).number, number)
	})
}

// findEpoch returns the definition of a registered epoch, and its row unless it is compacted.
func (t *EpochTable) findEpoch(key epochKey) (row *epochRow, packed packedDefinition, isRegistered bool) {
	index, found := t.byName[key.name]
	if !found {
		return nil, "", false
	}
	committee := &t.committees[index]
	if position, found := t.searchNumber(committee, key.number); found {
		row = t.findRow(committee.rowIDs[position])
		return row, row.definition, true
	}
	packed, isRegistered = committee.compacted.find(key.number)
	return nil, packed, isRegistered
}

func (t *EpochTable) getCommittee(row *epochRow) *committeeRecord {
	return &t.committees[row.committee]
}

func (t *EpochTable) getKey(row *epochRow) epochKey {
	return epochKey{t.getCommittee(row).name, row.number}
}

// findLatestDefinition returns that of the committee's row with the highest number, or "".
func (t *EpochTable) findLatestDefinition(committee committeeIndex) packedDefinition {
	if ids := t.committees[committee].rowIDs; len(ids) > 0 {
		return t.findRow(ids[len(ids)-1]).definition
	}
	return ""
}

// addCommittee returns the index of name, and adds a record if there is none.
func (t *EpochTable) addCommittee(name string) committeeIndex {
	index, found := t.byName[name]
	if !found {
		index = committeeIndex(len(t.committees))
		t.committees = append(t.committees, committeeRecord{name: name})
		setMapEntry(&t.byName, name, index)
	}
	return index
}

// addRow appends a row whose ID is above all others.
func (t *EpochTable) addRow(row epochRow) *epochRow {
	t.rows, t.count, t.currentIDs = append(t.rows, row), row.id+1, nil
	committee := t.getCommittee(&row)
	position := len(committee.rowIDs)
	if position > 0 && t.findRow(committee.rowIDs[position-1]).number > row.number {
		position, _ = t.searchNumber(committee, row.number)
	}
	committee.rowIDs = slices.Insert(committee.rowIDs, position, row.id)
	return &t.rows[len(t.rows)-1]
}

// setClosure reports whether next newly seals all rounds of row, and whether it compacts the epoch.
func (t *EpochTable) setClosure(row *epochRow, next closure) (isSealed, isCompacted bool) {
	wasSealed, wasCompacted := row.isSealed(), row.isCompacted()
	if next.stored.pruned != row.closure.Value().stored.pruned {
		t.pruneVersion++
	}
	row.closure = unique.Make(next)
	if isSealed = row.isSealed() && !wasSealed; isSealed {
		t.currentIDs = nil
	}
	if isCompacted = row.isCompacted() && !wasCompacted; isCompacted {
		t.compactRow(row)
	}
	return isSealed, isCompacted
}

// compactRow moves an epoch to its committee's ranges. Its row stays until removeCompactedRows.
func (t *EpochTable) compactRow(row *epochRow) {
	committee := t.getCommittee(row)
	position, _ := t.searchNumber(committee, row.number)
	committee.rowIDs = shrinkSlice(slices.Delete(committee.rowIDs, position, position+1))
	committee.compacted.add(row.number, row.definition)
}

func (t *EpochTable) removeCompactedRows() {
	t.rows = shrinkSlice(slices.DeleteFunc(t.rows, func(row epochRow) bool { return row.isCompacted() }))
}

// shrinkSlice frees the array of a slice that uses less than a quarter of it.
func shrinkSlice[T any](values []T) []T {
	if 4*len(values) < cap(values) {
		return append([]T(nil), values...)
	}
	return values
}
