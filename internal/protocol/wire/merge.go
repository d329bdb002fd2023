package wire

import (
	"encoding/binary"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/storage/locator"
)

func codeKey(key *locator.Key, c *codec.Coder) {
	codec.Uint(c, &key.Space)
	codec.Uint(c, &key.Round)
}

// Merge asks an owner to store a certificate's statements and endorse it. It
// depends on the committee epoch's version at the coordinator.
type Merge struct {
	Dependency
	ID         RequestID
	Key        locator.Key
	Statements record.StatementSet
	// Unlogged are members whom the coordinator will not count.
	Unlogged bitset.Set
	// Conflicts are statements from earlier replies that a refusal relies on.
	Conflicts []record.StatementSet
	Client    string
	// Unrecorded has at most one element, with the valid statements that the record may omit.
	// It has the full key, because all compacted epochs share one ID.
	Unrecorded []certificate.Certificate
	// Unverified has at most one element, with the unchecked signatures of keys that the coordinator does not know.
	Unverified []certificate.Certificate
}

func (*Merge) Kind() Kind { return kindMerge }

func (m *Merge) Code(c *codec.Coder) {
	codeKey(&m.Key, c) // first, for PeekMergeKey
	m.Checkpoint.Code(c)
	m.ID.Code(c)
	m.Statements.Code(c)
	codec.Uint(c, &m.Unlogged)
	codec.Slice(c, &m.Conflicts, (*record.StatementSet).Code)
	c.String(&m.Client)
	codec.Slice(c, &m.Unrecorded, codec.Certificate)
	codec.Slice(c, &m.Unverified, codec.Certificate)
}

// PeekMergeKey returns the key of message, if it is a Merge. It validates nothing,
// so the result is only a hint.
func PeekMergeKey(message Encoded) (key locator.Key, isMerge bool) {
	if peekKind(message) != kindMerge {
		return key, false
	}
	space, length := binary.Uvarint(message[1:])
	round, _ := binary.Uvarint(message[1+max(length, 0):])
	return locator.Key{Space: uint32(space), Round: round}, true
}

// MergeReply reports an owner's durable state after a Merge. It depends on the
// committee epoch's version at the owner, unless the Merge had that version.
type MergeReply struct {
	Dependency
	ID RequestID
	// FurtherIDs are the other merges that get the same reply.
	FurtherIDs []RequestID
	Vector     quorum.Vector
	// Endorsed also implies a mark for the merged digest.
	Endorsed bool
	// Conflicts has both statements of each member in conflict who has no logged evidence.
	Conflicts []record.StatementSet
	// Marks are the marked digests, except the one that Endorsed implies.
	Marks []certificate.Digest
	// Proofs are the owner's unlogged proofs against signers whom the Merge counted, and its pending ones against those in Merge.Unrecorded.
	Proofs []certificate.Evidence
}

func (*MergeReply) Kind() Kind { return kindMergeReply }

func (m *MergeReply) Code(c *codec.Coder) {
	m.Checkpoint.Code(c)
	m.ID.Code(c)
	codec.Slice(c, &m.FurtherIDs, (*RequestID).Code)
	m.Vector.Code(c)
	c.Bool(&m.Endorsed)
	codec.Slice(c, &m.Conflicts, (*record.StatementSet).Code)
	codec.Slice(c, &m.Marks, codec.Digest)
	codec.Slice(c, &m.Proofs, codec.Evidence)
}

// Read asks an owner for a key's whole record. Any node may send it.
type Read struct {
	Dependency
	ID  RequestID
	Key locator.Key
	// Reported has marks that the reader is about to return. The owner saves only Mark.Reported, and replies only if it has those marks.
	Reported []record.Mark
}

func (*Read) Kind() Kind { return kindRead }

func (m *Read) Code(c *codec.Coder) {
	m.Checkpoint.Code(c)
	m.ID.Code(c)
	codeKey(&m.Key, c)
	codec.Slice(c, &m.Reported, (*record.Mark).Code)
}

// ReadReply answers a Read.
type ReadReply struct {
	Dependency
	ID     RequestID
	Vector quorum.Vector
	Record record.Record
}

func (*ReadReply) Kind() Kind { return kindReadReply }

func (m *ReadReply) Code(c *codec.Coder) {
	m.Checkpoint.Code(c)
	m.ID.Code(c)
	m.Vector.Code(c)
	m.Record.Code(c)
}
