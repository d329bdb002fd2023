package coordinator

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// statementLog is a ring of certificates in the store, from which a start fills the statementCache.
type statementLog struct {
	// count includes the entries that have been overwritten.
	count uint64
	// limiter bounds the disk's growth from clients' requests, because only a later prune reclaims an overwritten entry.
	limiter *rate.Limiter
	// refillDeadline ends the time in which a peer's statementCopy may overwrite entries.
	refillDeadline time.Time
}

func (l *statementLog) getFirstIndex() uint64 { return l.count - min(l.count, statementLogLength) }

func (l *statementLog) Code(c *codec.Coder) { codec.Uint(c, &l.count) }

type statementLogEntry struct{ certificate.Certificate }

func (e *statementLogEntry) Code(c *codec.Coder) { codec.Certificate(&e.Certificate, c) }

var statementLogKey = storage.Key{Space: host.SpaceStatements}

func getStatementLogEntryKey(index uint64) storage.Key {
	return storage.Key{Space: host.SpaceStatements, Round: 1 + index%statementLogLength}
}

// LoadStatements must be called once, before the first request or message.
func (c *Coordinator) LoadStatements() {
	l := &c.statementLog
	l.limiter = admission.NewWriteLimiter()
	c.host.Load(statementLogKey, l)
	for index := l.getFirstIndex(); index < l.count; index++ {
		var entry statementLogEntry
		if !c.host.Load(getStatementLogEntryKey(index), &entry) {
			continue // A salvage has lost it.
		}
		for _, signature := range entry.Signatures {
			statement := certificate.Statement{HeadDigest: entry.HeadDigest, Signature: signature.Signature}
			c.statements.findOrAdd(entry.Key, cachedStatement{signer: signature.PublicKey, Statement: statement, isSaved: true})
		}
	}
}

// saveStatements precedes the reply to the request that brought signed, so that reply waits for the write.
func (c *Coordinator) saveStatements(signed *certificate.Certificate) {
	l := &c.statementLog
	c.host.Put(getStatementLogEntryKey(l.count), 0, &statementLogEntry{*signed})
	l.count++
	c.host.Put(statementLogKey, 0, l)
}
