// Package wire defines the messages between verifiers.
//
// A message is its kind (one byte) followed by its fields in the encoding of
// package codec. The top bit of that byte is set if the sender's groups have an added owner. The protocol name that TLS negotiates carries the version.
// Any message may be lost, delayed, duplicated or reordered.
package wire

import (
	"bytes"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// Protocol is the ALPN name of this version of the peer protocol.
const Protocol = "qcmesh-peer/11"

// Message is one of this package's message types.
type Message interface {
	codec.Value
	Kind() Kind
}

// Kind is a message's type on the wire.
type Kind uint8

// addedOwnerFlag is the bit of a message's first byte that is not part of its Kind.
const addedOwnerFlag = 0x80

// The values are part of the wire format: only append.
const (
	kindMerge Kind = iota + 1
	kindMergeReply
	kindRead
	kindReadReply
	kindReserve
	kindReserveReply
	kindFence
	kindFenceReply
	kindWitnessQuery
	kindWitnessReply
	kindReport
	kindSuperseded
	kindScan
	kindScanReply
	kindFetch
	kindFetchReply
	kindGossip
	kindLogPull
	kindLogEntries
	kindProofs
	kindAddressBook
	kindProposal
	kindProposalReply
	kindSync
	kindSyncReply
	kindBarrier
	kindBarrierReply
	kindRelay
	kindRelayReply
	kindFork
	kindAddressProbe
	kindAddressInUse
	kindLinkChallenge
	kindLinkResponse
	kindRepair
	kindRepairReply
	kindStatements
	kindStatementsReply
	kindStatementScan
	kindStatementScanReply
	kindRoundScan
	kindRoundScanReply
	kindKeyCopy
	kindKeyCopyReply
	kindExportRequest
	kindExportReply
	kindRangeRead
	kindRangeReply
	kindPing
	kindStatementEnd
	kindStatementPull
	kindStatementPullReply
	kindFirstStartQuery
	kindFirstStartReply
)

var constructors = [...]func() Message{
	kindMerge:              construct[Merge],
	kindMergeReply:         construct[MergeReply],
	kindRead:               construct[Read],
	kindReadReply:          construct[ReadReply],
	kindReserve:            construct[Reserve],
	kindReserveReply:       construct[ReserveReply],
	kindFence:              construct[Fence],
	kindFenceReply:         construct[FenceReply],
	kindWitnessQuery:       construct[WitnessQuery],
	kindWitnessReply:       construct[WitnessReply],
	kindReport:             construct[Report],
	kindSuperseded:         construct[Superseded],
	kindScan:               construct[Scan],
	kindScanReply:          construct[ScanReply],
	kindFetch:              construct[Fetch],
	kindFetchReply:         construct[FetchReply],
	kindGossip:             construct[Gossip],
	kindLogPull:            construct[LogPull],
	kindLogEntries:         construct[LogEntries],
	kindProofs:             construct[Proofs],
	kindAddressBook:        construct[AddressBook],
	kindProposal:           construct[Proposal],
	kindProposalReply:      construct[ProposalReply],
	kindSync:               construct[Sync],
	kindSyncReply:          construct[SyncReply],
	kindBarrier:            construct[Barrier],
	kindBarrierReply:       construct[BarrierReply],
	kindRelay:              construct[Relay],
	kindRelayReply:         construct[RelayReply],
	kindFork:               construct[Fork],
	kindAddressProbe:       construct[AddressProbe],
	kindAddressInUse:       construct[AddressInUse],
	kindLinkChallenge:      construct[LinkChallenge],
	kindLinkResponse:       construct[LinkResponse],
	kindRepair:             construct[Repair],
	kindRepairReply:        construct[RepairReply],
	kindStatements:         construct[Statements],
	kindStatementsReply:    construct[StatementsReply],
	kindStatementScan:      construct[StatementScan],
	kindStatementScanReply: construct[StatementScanReply],
	kindRoundScan:          construct[RoundScan],
	kindRoundScanReply:     construct[RoundScanReply],
	kindKeyCopy:            construct[KeyCopy],
	kindKeyCopyReply:       construct[KeyCopyReply],
	kindExportRequest:      construct[ExportRequest],
	kindExportReply:        construct[ExportReply],
	kindRangeRead:          construct[RangeRead],
	kindRangeReply:         construct[RangeReply],
	kindPing:               construct[Ping],
	kindStatementEnd:       construct[StatementEnd],
	kindStatementPull:      construct[StatementPull],
	kindStatementPullReply: construct[StatementPullReply],
	kindFirstStartQuery:    construct[FirstStartQuery],
	kindFirstStartReply:    construct[FirstStartReply],
}

func construct[T any, P interface {
	*T
	Message
}]() Message {
	return P(new(T))
}

// Encoded is a message as bytes. A function that receives one does not retain it.
type Encoded = []byte

// Append appends the encoding of message to buffer.
func Append(c *codec.Coder, buffer []byte, message Message) []byte {
	return c.Append(append(buffer, byte(message.Kind())), message)
}

// MarkAddedOwner notes in message that its sender has a layout with an added owner.
func MarkAddedOwner(message Encoded) { message[0] |= addedOwnerFlag }

// HasAddedOwner reports whether MarkAddedOwner was called for message, which is not empty.
func HasAddedOwner(message Encoded) bool { return message[0]&addedOwnerFlag != 0 }

// peekKind returns 0 for an empty message.
func peekKind(message Encoded) Kind {
	if len(message) == 0 {
		return 0
	}
	return Kind(message[0] &^ addedOwnerFlag)
}

// Decode parses one message, which aliases data.
func Decode(c *codec.Coder, data []byte) (Message, error) {
	kind := peekKind(data)
	if kind == 0 || int(kind) >= len(constructors) {
		return nil, fmt.Errorf("%w: unknown message kind %v", codec.ErrMalformed, data[:min(1, len(data))])
	}
	message := constructors[kind]()
	if err := c.Decode(data[1:], message); err != nil {
		return nil, fmt.Errorf("decode %T: %w", message, err)
	}
	return message, nil
}

// Clone returns a copy of message that aliases nothing.
func Clone[M Message](message M) M {
	var coder codec.Coder
	copied, err := Decode(&coder, Append(&coder, nil, message))
	if err != nil {
		panic(fmt.Sprintf("cannot decode the encoding of %+v: %v", message, err))
	}
	return copied.(M)
}

// Decoder parses messages without allocating for the three kinds that every
// certificate needs.
type Decoder struct {
	coder      codec.Coder
	merge      Merge
	mergeReply MergeReply
	scanReply  ScanReply
}

// Decode parses one message. A Merge, MergeReply, ScanReply, FetchReply or RangeReply may alias
// data and is valid until the next call; any other message is the caller's to keep.
func (d *Decoder) Decode(data Encoded) (Message, error) {
	if len(data) > 0 {
		switch peekKind(data) {
		case kindMerge:
			return &d.merge, d.coder.Decode(data[1:], &d.merge)
		case kindMergeReply:
			return &d.mergeReply, d.coder.Decode(data[1:], &d.mergeReply)
		case kindScanReply:
			return &d.scanReply, d.coder.Decode(data[1:], &d.scanReply)
		case kindFetchReply, kindRangeReply:
			return Decode(&d.coder, data)
		}
	}
	return Decode(&d.coder, bytes.Clone(data))
}

// Dependent is a message that refers to a prefix of the registry log. The
// receiver pulls that prefix from the sender first, so no handler ever sees a
// message from a node that knew more about its subject.
type Dependent interface {
	GetDependency() *registry.Checkpoint
}

// Dependency is embedded in every Dependent message.
type Dependency struct{ Checkpoint registry.Checkpoint }

// GetDependency implements Dependent.
func (d *Dependency) GetDependency() *registry.Checkpoint { return &d.Checkpoint }

// RequestID matches a reply to its request. It is pseudorandom,
// so a reply to an earlier start matches nothing.
type RequestID uint64

// Code implements codec.Value.
func (id *RequestID) Code(c *codec.Coder) { codec.Uint64(c, id) }
