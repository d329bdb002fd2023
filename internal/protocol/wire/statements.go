package wire

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// SavedCertificate has statements without a record that an owner first saw together.
type SavedCertificate struct {
	certificate.Certificate
	// UnixMilli is when that was.
	UnixMilli uint64
	// IsUnverified means that the signers were not registered, so that nobody has checked the
	// signatures. Client, which is otherwise empty, is then the identity that sent them.
	IsUnverified bool
	Client       string
}

func (m *SavedCertificate) Code(c *codec.Coder) {
	codec.Certificate(&m.Certificate, c)
	m.CodeOrigin(c)
}

// CodeOrigin codes the fields that follow Certificate.
func (m *SavedCertificate) CodeOrigin(c *codec.Coder) {
	codec.Uint(c, &m.UnixMilli)
	c.Bool(&m.IsUnverified)
	c.String(&m.Client)
}

// Statements transfers statements without a record to the group that now owns their keys.
// It depends on the sender's whole registry log.
type Statements struct {
	Dependency
	ID           RequestID
	Certificates []SavedCertificate
}

func (*Statements) Kind() Kind { return kindStatements }

func (m *Statements) Code(c *codec.Coder) {
	m.Checkpoint.Code(c)
	m.ID.Code(c)
	codec.Slice(c, &m.Certificates, (*SavedCertificate).Code)
}

// StatementsReply confirms that an owner has compared and saved the statements.
type StatementsReply struct{ ID RequestID }

func (*StatementsReply) Kind() Kind { return kindStatementsReply }

func (m *StatementsReply) Code(c *codec.Coder) { m.ID.Code(c) }

// StatementID orders the statements without a record in the same way at all owners.
// The high bits of KeyHash select a bucket.
type StatementID struct{ KeyHash, SignerHash uint64 }

// StatementCursor is the position of a copy of statements, which passes each bucket once.
type StatementCursor struct {
	// From is the first ID to read.
	From StatementID
	// BucketCount is the number of buckets that remain, including that of From. Bucket 0 follows the last one.
	BucketCount uint16
}

func (m *StatementCursor) Code(c *codec.Coder) {
	codec.Uint64(c, &m.From.KeyHash)
	codec.Uint64(c, &m.From.SignerHash)
	codec.Uint(c, &m.BucketCount)
}

// StatementScan asks the start named by Boot for a page of its statements without a record.
type StatementScan struct {
	ID     RequestID
	Boot   BootID
	Cursor StatementCursor
	// Limit is the most statements that the reply may have.
	Limit uint32
	// Fingerprints has those of the sender's buckets, unless all are empty. The reply omits the equal buckets.
	Fingerprints []uint64
}

func (*StatementScan) Kind() Kind { return kindStatementScan }

func (m *StatementScan) Code(c *codec.Coder) {
	m.ID.Code(c)
	codec.Uint64(c, &m.Boot)
	m.Cursor.Code(c)
	codec.Uint(c, &m.Limit)
	codec.Slice(c, &m.Fingerprints, codeFingerprint)
}

func codeFingerprint(fingerprint *uint64, c *codec.Coder) { codec.Uint(c, fingerprint) }

// StatementScanReply answers a StatementScan up to Next.
type StatementScanReply struct {
	Statements
	Next StatementCursor
}

func (*StatementScanReply) Kind() Kind { return kindStatementScanReply }

func (m *StatementScanReply) Code(c *codec.Coder) {
	m.Statements.Code(c)
	m.Next.Code(c)
}

// StatementSequence numbers an owner's verified certificates without a record, in the order in which it added them.
type StatementSequence uint64

// StatementEnd announces the last StatementSequence that the sender has assigned. It is valid for the start named by Boot.
type StatementEnd struct {
	Boot BootID
	Last StatementSequence
}

func (*StatementEnd) Kind() Kind { return kindStatementEnd }

func (m *StatementEnd) Code(c *codec.Coder) {
	codec.Uint64(c, &m.Boot)
	codec.Uint(c, &m.Last)
}

// StatementPull asks the start named by Boot for the certificates that follow After. The other fields are as in StatementScan.
type StatementPull struct {
	ID           RequestID
	Boot         BootID
	After        StatementSequence
	Limit        uint32
	Fingerprints []uint64
}

func (*StatementPull) Kind() Kind { return kindStatementPull }

func (m *StatementPull) Code(c *codec.Coder) {
	m.ID.Code(c)
	codec.Uint64(c, &m.Boot)
	codec.Uint(c, &m.After)
	codec.Uint(c, &m.Limit)
	codec.Slice(c, &m.Fingerprints, codeFingerprint)
}

// StatementPullReply answers a StatementPull up to and including Last.
type StatementPullReply struct {
	Statements
	Last StatementSequence
}

func (*StatementPullReply) Kind() Kind { return kindStatementPullReply }

func (m *StatementPullReply) Code(c *codec.Coder) {
	m.Statements.Code(c)
	codec.Uint(c, &m.Last)
}
