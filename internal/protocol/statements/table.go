package statements

import (
	"cmp"
	"container/list"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/dchest/siphash"
	"github.com/google/btree"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// entry has the statements of one wire.SavedCertificate that are still in the table. It is the unit of storage.
type entry struct {
	// header has no signatures.
	header     wire.SavedCertificate
	statements []*statement
	// slot is the entry's index on the disk, unless it waits for one at the element unsaved of List.unsaved.
	slot    uint64
	unsaved *list.Element
	// sequence is 0 in an unverified entry.
	sequence wire.StatementSequence
}

func (e *entry) buildCertificate() wire.SavedCertificate {
	saved := e.header
	for _, s := range e.statements {
		saved.Signatures = append(saved.Signatures, s.Signature)
	}
	return saved
}

type statement struct {
	id wire.StatementID
	certificate.Signature
	entry *entry
	share *share
}

func (s *statement) getStatement() certificate.Statement {
	return certificate.Statement{HeadDigest: s.entry.header.HeadDigest, Signature: s.Signature.Signature}
}

func compareIDs(a, b wire.StatementID) int {
	return cmp.Or(cmp.Compare(a.KeyHash, b.KeyHash), cmp.Compare(a.SignerHash, b.SignerHash))
}

// table is the set of statements in memory. Unless a signer has two digests for one key,
// its content depends only on the certificates that were joined, and not on their order.
type table struct {
	hashKey              record.FingerprintKey
	byID                 *btree.BTreeG[*statement]
	verified, unverified pool
	// fingerprints has, by bucket, the XOR of its statements' hashes. Those omit the times, which differ between owners.
	fingerprints [bucketCount]uint64
	// handleConflict gets the two statements of a signer for one key. The table keeps the first.
	handleConflict func(signer certificate.PublicKey, key certificate.Key, first, second certificate.Statement)
	// releaseEntry gets each entry that has lost its last statement.
	releaseEntry func(*entry)
	hashInput    []byte
}

func newTable(hashKey record.FingerprintKey, verifiedCapacity, unverifiedCapacity int) *table {
	return &table{
		hashKey: hashKey, verified: newPool(verifiedCapacity), unverified: newPool(unverifiedCapacity),
		byID: btree.NewG(treeDegree, func(a, b *statement) bool { return compareIDs(a.id, b.id) < 0 }),
	}
}

// computeHash is keyed, so that no signer can search for two statements with one ID.
func (t *table) computeHash(number uint64, data []byte, text string) uint64 {
	t.hashInput = append(append(binary.LittleEndian.AppendUint64(t.hashInput[:0], number), data...), text...)
	return siphash.Hash(binary.LittleEndian.Uint64(t.hashKey[:8]), binary.LittleEndian.Uint64(t.hashKey[8:]), t.hashInput)
}

func (t *table) hashDecisionKey(key certificate.Key) uint64 {
	return t.computeHash(key.Epoch, binary.LittleEndian.AppendUint64(make([]byte, 0, 8), key.Round), key.Committee)
}

// computeID gives each unverified signature an ID of its own, so that a forged one cannot replace an authentic one.
func (t *table) computeID(saved *wire.SavedCertificate, signature *certificate.Signature) wire.StatementID {
	id := wire.StatementID{KeyHash: t.hashDecisionKey(saved.Key), SignerHash: t.computeHash(0, signature.PublicKey[:], "")}
	if saved.IsUnverified {
		id.SignerHash = t.computeHash(id.SignerHash, slices.Concat(saved.HeadDigest[:], signature.Signature[:]), saved.Client)
	}
	return id
}

func (t *table) findStatement(id wire.StatementID) *statement {
	found, _ := t.byID.Get(&statement{id: id})
	return found
}

func (t *table) listStatements(key certificate.Key) (listed []*statement) {
	first := wire.StatementID{KeyHash: t.hashDecisionKey(key)}
	t.byID.AscendGreaterOrEqual(&statement{id: first}, func(s *statement) bool {
		if s.entry.header.Key == key {
			listed = append(listed, s)
		}
		return s.id.KeyHash == first.KeyHash
	})
	return listed
}

func (t *table) getPool(e *entry) *pool {
	if e.header.IsUnverified {
		return &t.unverified
	}
	return &t.verified
}

func (t *table) toggleFingerprint(s *statement) {
	t.fingerprints[getBucket(s.id)] ^= t.computeHash(s.id.KeyHash^s.id.SignerHash, s.entry.header.HeadDigest[:], "")
}

// joinCertificate adds the statements of saved, evicts the excess, and returns the new entry, or nil if nothing of it remains.
// With updatesTime, a known statement takes the later of its two times. With the earlier one, it
// could rank below a statement that it has already evicted, and the order of joins would matter.
func (t *table) joinCertificate(saved *wire.SavedCertificate, updatesTime bool) *entry {
	added := &entry{header: *saved}
	added.header.Signatures, added.header.Committee, added.header.Client = nil, strings.Clone(saved.Committee), strings.Clone(saved.Client)
	for index := range saved.Signatures {
		s := &statement{id: t.computeID(saved, &saved.Signatures[index]), Signature: saved.Signatures[index], entry: added}
		switch known := t.findStatement(s.id); {
		case known == nil:
			t.addStatement(s)
		case known.PublicKey != s.PublicKey || known.entry.header.Key != saved.Key: // The hashes collide.
		case known.entry.header.HeadDigest != saved.HeadDigest:
			t.handleConflict(s.PublicKey, added.header.Key, known.getStatement(), s.getStatement())
		case updatesTime && known.entry.header.UnixMilli < saved.UnixMilli:
			t.removeStatement(known)
			t.addStatement(s)
		}
	}
	for pool := t.getPool(added); pool.isOverCapacity(); {
		evicted := pool.findEvictionCandidate()
		if t.unlinkStatement(evicted); evicted.entry != added && len(evicted.entry.statements) == 0 {
			t.releaseEntry(evicted.entry)
		}
	}
	if len(added.statements) == 0 {
		return nil
	}
	return added
}

func (t *table) addStatement(s *statement) {
	s.entry.statements = append(s.entry.statements, s)
	t.byID.ReplaceOrInsert(s)
	t.getPool(s.entry).addStatement(s)
	t.toggleFingerprint(s)
}

func (t *table) unlinkStatement(s *statement) {
	s.entry.statements = slices.DeleteFunc(s.entry.statements, func(other *statement) bool { return other == s })
	t.byID.Delete(s)
	t.getPool(s.entry).removeStatement(s)
	t.toggleFingerprint(s)
}

func (t *table) removeStatement(s *statement) {
	if t.unlinkStatement(s); len(s.entry.statements) == 0 {
		t.releaseEntry(s.entry)
	}
}

// removeCertificate removes those statements of saved that the table has.
func (t *table) removeCertificate(saved *wire.SavedCertificate) {
	for index := range saved.Signatures {
		known := t.findStatement(t.computeID(saved, &saved.Signatures[index]))
		if known != nil && known.entry.header.HeadDigest == saved.HeadDigest {
			t.removeStatement(known)
		}
	}
}

// groupStatements returns one certificate for the statements of each entry.
func groupStatements(statements []*statement) (certificates []wire.SavedCertificate) {
	indexes := make(map[*entry]int)
	for _, s := range statements {
		index, isListed := indexes[s.entry]
		if !isListed {
			index, indexes[s.entry] = len(certificates), len(certificates)
			certificates = append(certificates, s.entry.header)
		}
		certificates[index].Signatures = append(certificates[index].Signatures, s.Signature)
	}
	return certificates
}
