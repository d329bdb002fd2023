package registry

import (
	"cmp"
	"slices"
	"unique"
)

// epochTable holds every registered epoch. An epoch has a row, of about 80 bytes,
// until its prune of all rounds is stored. It is then compacted: it only extends one
// of its committee's ranges of epoch numbers, and loses its ID and its stripes.
type epochTable struct {
	// count includes the compacted epochs and the skipped IDs, and is the next ID.
	count uint32
	// rows is in ascending order of ID.
	rows       []epochRow
	committees []committeeRecord
	byName     map[string]committeeIndex
}

// committeeIndex is an index into epochTable.committees.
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
func (t *epochTable) findRowIndex(id uint32) (index int, found bool) {
	// Epochs are pruned roughly in order, so every later epoch usually still has its row.
	index = len(t.rows) - (int(t.count) - int(id))
	if 0 <= index && index < len(t.rows) && t.rows[index].id == id {
		return index, true
	}
	return slices.BinarySearchFunc(t.rows, id, func(row epochRow, id uint32) int { return cmp.Compare(row.id, id) })
}

// findRow returns nil for a compacted epoch. The row moves when the table changes size.
func (t *epochTable) findRow(id uint32) *epochRow {
	if index, found := t.findRowIndex(id); found {
		return &t.rows[index]
	}
	return nil
}

func (t *epochTable) searchNumber(committee *committeeRecord, number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(committee.rowIDs, number, func(id uint32, number uint64) int {
		return cmp.Compare(t.findRow(id).number, number)
	})
}

// findEpoch returns the definition of a registered epoch, and its row unless it is compacted.
func (t *epochTable) findEpoch(key epochKey) (row *epochRow, packed packedDefinition, isRegistered bool) {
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

func (t *epochTable) getCommittee(row *epochRow) *committeeRecord {
	return &t.committees[row.committee]
}

func (t *epochTable) getKey(row *epochRow) epochKey {
	return epochKey{t.getCommittee(row).name, row.number}
}

// findLatestDefinition returns that of the committee's row with the highest number, or "".
func (t *epochTable) findLatestDefinition(committee committeeIndex) packedDefinition {
	if ids := t.committees[committee].rowIDs; len(ids) > 0 {
		return t.findRow(ids[len(ids)-1]).definition
	}
	return ""
}

// addCommittee returns the index of name, and adds a record if there is none.
func (t *epochTable) addCommittee(name string) committeeIndex {
	index, found := t.byName[name]
	if !found {
		index = committeeIndex(len(t.committees))
		t.committees = append(t.committees, committeeRecord{name: name})
		setMapEntry(&t.byName, name, index)
	}
	return index
}

// addRow appends a row whose ID is above all others.
func (t *epochTable) addRow(row epochRow) *epochRow {
	t.rows, t.count = append(t.rows, row), row.id+1
	committee := t.getCommittee(&row)
	position := len(committee.rowIDs)
	if position > 0 && t.findRow(committee.rowIDs[position-1]).number > row.number {
		position, _ = t.searchNumber(committee, row.number)
	}
	committee.rowIDs = slices.Insert(committee.rowIDs, position, row.id)
	return &t.rows[len(t.rows)-1]
}

// compactRow moves an epoch to its committee's ranges. Its row stays until removeCompactedRows.
func (t *epochTable) compactRow(row *epochRow) {
	committee := t.getCommittee(row)
	position, _ := t.searchNumber(committee, row.number)
	committee.rowIDs = shrinkSlice(slices.Delete(committee.rowIDs, position, position+1))
	committee.compacted.add(row.number, row.definition)
}

func (t *epochTable) removeCompactedRows() {
	t.rows = shrinkSlice(slices.DeleteFunc(t.rows, func(row epochRow) bool { return row.isCompacted() }))
}

// shrinkSlice frees the array of a slice that uses less than a quarter of it.
func shrinkSlice[T any](values []T) []T {
	if 4*len(values) < cap(values) {
		return append([]T(nil), values...)
	}
	return values
}
