package ifma

// Scalars is a 320-bit string per lane, least significant word first.
type Scalars [5]vector

// SetLane sets the words of one lane.
func (s *Scalars) SetLane(lane int, words *[5]uint64) {
	for i := range s {
		s[i][lane] = words[i]
	}
}

// Tables points to the first entry of one table per lane.
type Tables [LaneCount]*Entry

// Selection is the address and the sign of one table entry per lane.
type Selection [2]vector

// Select evaluates digit in each lane of scalars, and prefetches the selected entries.
//
// There are no bounds checks: digit must lie within the scalars, and each table must contain every entry that digit
// can select. The garbage collector does not see the addresses in a Selection, so the tables must not be on a stack,
// and must stay reachable until the last use of s.
func (s *Selection) Select(tables *Tables, scalars *Scalars, digit *Digit) {
	selectEntries(s, tables, scalars, digit)
}

// tablePoint is the three fields of an Entry per lane.
type tablePoint [3]Element

// Accumulator is a Point with the scratch space to add table entries to it. It is fastest at a 64-byte boundary.
type Accumulator struct {
	Point
	addend tablePoint
}

// AddSelection adds the selected entries.
func (a *Accumulator) AddSelection(selection *Selection) {
	loadEntries(&a.addend, selection)
	addTablePoint(&a.Point, &a.Point, &a.addend)
}

// StoreEntries writes lane i of p to tables[i][index], for each of the at most LaneCount tables.
func (p *Point) StoreEntries(tables [][]Entry, index int, inverseZ *Element) {
	var x, y, temporary Element
	var sum, difference, product Words
	p.storeAffine(&x, &y, inverseZ)
	addElements(&temporary, &y, &x)
	packElement(&sum, &temporary)
	subtractElements(&temporary, &y, &x)
	packElement(&difference, &temporary)
	packElement(&product, temporary.Multiply(temporary.Multiply(&x, &y), &twiceD))
	for lane, table := range tables {
		entry := &table[index]
		sum.StoreLane(lane, &entry.Sum)
		difference.StoreLane(lane, &entry.Difference)
		product.StoreLane(lane, &entry.Product)
	}
}
