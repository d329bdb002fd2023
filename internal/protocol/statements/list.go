// Package statements keeps an owner's statements without a record: those for sealed keys, which may
// be pruned or beyond the quota, and those of signers outside the key's epoch. Two of them that
// conflict become evidence, as they would in a record.
//
// The list is bounded, and each signer has an equal share of it (table.go, pool.go). It is stored
// (storage.go). A recovery joins the peers' lists (scan.go), and an active owner joins their new entries (sequence.go).
// Statements of unregistered keys wait unverified, in the share of the identity that sent them (verify.go).
package statements

import (
	"container/list"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// List is one owner's statements without a record.
type List struct {
	host  *host.Host
	table *table

	slotCount slotCount
	freeSlots []uint64
	// unsaved has the entries that the limiter has delayed, oldest first.
	unsaved list.List
	// limiter bounds the disk's growth from clients' requests, because only a later prune reclaims an overwritten entry.
	limiter *rate.Limiter

	sequences    sequenceIndex
	verification verificationState
}

// New returns an empty list, which Load fills. submitProof gets each conflict.
func New(h *host.Host, hashKey record.FingerprintKey, submitProof func(*certificate.Evidence)) *List {
	l := &List{host: h, table: newTable(hashKey, verifiedCapacity, unverifiedCapacity), limiter: admission.NewWriteLimiter(), sequences: newSequenceIndex()}
	l.table.releaseEntry = l.releaseEntry
	l.table.handleConflict = func(signer certificate.PublicKey, key certificate.Key, first, second certificate.Statement) {
		submitProof(new(certificate.NewEvidence(h.Genesis.Anchor.Mesh, signer, key, first, second)))
	}
	return l
}

// AddRequested adds the statements of a client's request. Within the limiter's rate it writes them at once,
// so that the reply waits for the write. Beyond it they are written later.
func (l *List) AddRequested(saved *wire.SavedCertificate) {
	l.AddDelayed(saved)
	l.saveDelayed(saved, func() bool { return !l.host.IsBacklogged() && l.limiter.AllowN(l.host.Now, 1) })
}

// AddDelayed adds statements, and leaves their write to Tick.
func (l *List) AddDelayed(saved *wire.SavedCertificate) {
	if added := l.joinCertificate(saved, false); added != nil {
		added.unsaved = l.unsaved.PushBack(added)
	}
}

// JoinCopied adds statements from another node. It writes them at any rate, because that node may be about to lose them.
func (l *List) JoinCopied(certificates ...wire.SavedCertificate) {
	for index := range certificates {
		if added := l.joinCertificate(&certificates[index], true); added != nil {
			l.saveEntry(added)
		}
		l.saveDelayed(&certificates[index], func() bool { return true })
	}
}

// saveDelayed writes the entries that have statements of saved and wait for the limiter, if admitWrite allows it.
func (l *List) saveDelayed(saved *wire.SavedCertificate, admitWrite func() bool) {
	for index := 0; index < len(saved.Signatures) && l.unsaved.Len() > 0; index++ {
		if known := l.table.findStatement(l.table.computeID(saved, &saved.Signatures[index])); known != nil && known.entry.unsaved != nil && admitWrite() {
			l.saveEntry(known.entry)
		}
	}
}

func (l *List) joinCertificate(saved *wire.SavedCertificate, updatesTime bool) *entry {
	if saved.IsUnverified && slices.ContainsFunc(saved.Signatures, l.isRegistered) {
		l.verification.isDue = true
	}
	added := l.table.joinCertificate(saved, updatesTime)
	if added != nil && !saved.IsUnverified {
		l.sequences.addEntry(added)
	}
	return added
}

// Remove removes statements that another group has saved. They return at the next start, unless their slots have been reused.
func (l *List) Remove(certificates []wire.SavedCertificate) {
	for index := range certificates {
		l.table.removeCertificate(&certificates[index])
	}
}

// IsEmpty reports whether the list has no statement.
func (l *List) IsEmpty() bool { return l.table.byID.Len() == 0 }

// ListKeys returns the decision keys that have statements.
func (l *List) ListKeys() (keys []certificate.Key) {
	l.table.byID.Ascend(func(s *statement) bool {
		if len(keys) == 0 || keys[len(keys)-1] != s.entry.header.Key {
			keys = append(keys, s.entry.header.Key)
		}
		return true
	})
	return keys
}

// ListCertificates returns the statements for key.
func (l *List) ListCertificates(key certificate.Key) []wire.SavedCertificate {
	return groupStatements(l.table.listStatements(key))
}

// Flush acts on everything that changed in a batch of events.
func (l *List) Flush() { l.startVerification() }

// Tick writes delayed entries. It leaves half of the limiter's burst to new requests.
func (l *List) Tick() {
	for now := l.host.Now; l.unsaved.Len() > 0 && !l.host.IsBacklogged() && l.hasSpareTokens(now); {
		l.limiter.AllowN(now, 1)
		l.saveEntry(l.unsaved.Front().Value.(*entry))
	}
}

func (l *List) hasSpareTokens(now time.Time) bool {
	return l.limiter.TokensAt(now) > float64(l.limiter.Burst()/2)
}
