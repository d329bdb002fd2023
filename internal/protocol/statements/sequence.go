package statements

import (
	"github.com/google/btree"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// sequenceIndex orders the verified entries by their addition. It is not stored: Load numbers them anew.
type sequenceIndex struct {
	last wire.StatementSequence
	all  *btree.BTreeG[*entry]
	// uncompared has the entries that must still be compared with the records at their keys.
	uncompared *btree.BTreeG[*entry]
}

func newSequenceIndex() sequenceIndex {
	isEarlier := func(a, b *entry) bool { return a.sequence < b.sequence }
	return sequenceIndex{all: btree.NewG(treeDegree, isEarlier), uncompared: btree.NewG(treeDegree, isEarlier)}
}

func (i *sequenceIndex) addEntry(e *entry) {
	i.last++
	e.sequence = i.last
	i.all.ReplaceOrInsert(e)
	i.uncompared.ReplaceOrInsert(e)
}

func (i *sequenceIndex) removeEntry(e *entry) {
	i.all.Delete(e)
	i.uncompared.Delete(e)
}

// GetLastSequence returns wire.StatementEnd.Last.
func (l *List) GetLastSequence() wire.StatementSequence { return l.sequences.last }

// ReadAdded returns the certificates that m asks for, and the last sequence number that they cover.
func (l *List) ReadAdded(m *wire.StatementPull) (certificates []wire.SavedCertificate, last wire.StatementSequence) {
	last, remainingCount := l.sequences.last, int(min(m.Limit, maxPageStatementCount))
	l.sequences.all.AscendGreaterOrEqual(&entry{sequence: m.After + 1}, func(e *entry) bool {
		if !l.isBucketDifferent(getBucket(e.statements[0].id), m.Fingerprints) {
			return true
		}
		certificates = append(certificates, e.buildCertificate())
		if remainingCount -= len(e.statements); remainingCount <= 0 {
			last = e.sequence
		}
		return remainingCount > 0
	})
	return certificates, last
}

// RequestComparison makes TakeUncompared return the verified statements for key again.
func (l *List) RequestComparison(key certificate.Key) {
	for _, s := range l.table.listStatements(key) {
		if !s.entry.header.IsUnverified {
			l.sequences.uncompared.ReplaceOrInsert(s.entry)
		}
	}
}

// TakeUncompared returns up to limit verified certificates, each once after it was loaded or added, and once after RequestComparison.
func (l *List) TakeUncompared(limit int) (certificates []wire.SavedCertificate) {
	for len(certificates) < limit && l.sequences.uncompared.Len() > 0 {
		e, _ := l.sequences.uncompared.DeleteMin()
		certificates = append(certificates, e.buildCertificate())
	}
	return certificates
}
