// Package history records what clients sent to a mesh and what they received,
// checks the record against the mesh's promises, and summarizes its latency.
//
// The checker is a second implementation on purpose. It computes weights itself,
// verifies evidence with crypto/ed25519, and imports no decision code.
//
// A history file is:
//
//	"qcmesh/history/v2\n"
//	History as one line of JSON, without the operations
//	blocks: uint32 big-endian length | codec slice of operations
//	uint32 0
//
// Read also takes version 1, whose operations lack Answer.Revoked.
//
// A summary file is "qcmesh/summary/v1\n", and then a Summary as JSON in gzip.
package history

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// History is the record of one load generator process. Every time in it is an
// offset from Origin on that process's monotonic clock.
type History struct {
	Mesh string
	// RunID is the same in all shards of a run, and so is Population.
	RunID      string
	ShardIndex int
	ShardCount int
	Replicas   int
	GroupCount int
	// HasAddedOwner is that of topology.Layout.
	HasAddedOwner bool `json:",omitempty"`
	Origin        time.Time
	// TimedStart and Duration delimit the schedule of the timed part.
	TimedStart time.Duration
	Duration   time.Duration
	Population
	Listings []Listing
	Outages  []Outage
	// Seals and Revocations are complete if RecordsSeals is set. Otherwise the registry was not read, and an
	// operator may have run a restore that the history does not know.
	Seals        []Seal       `json:",omitempty"`
	Revocations  []Revocation `json:",omitempty"`
	RecordsSeals bool         `json:",omitempty"`
	Usage        []NodeUsage
	// GeneratorCPU is the CPU time of the generator process in the timed part.
	GeneratorCPU time.Duration
	Operations   []Operation `json:"-"`
}

// Population is the lineage and the committees that a run registered.
type Population struct {
	Lineage    []Declaration
	Committees []Committee
}

// Declaration is a node of the lineage graph.
type Declaration struct {
	ID string
	// Parents are indexes into Population.Lineage.
	Parents []int `json:",omitempty"`
	// PublicKey is empty unless the node is a signer.
	PublicKey []byte `json:",omitempty"`
	// Equivocator marks a signer that some shard plans to make equivocate. The
	// checker relies on it only if it lacks the history of a shard.
	Equivocator bool `json:",omitempty"`
}

// Committee is one committee epoch.
type Committee struct {
	Name      string
	Epoch     uint64
	Threshold int
	// Members are indexes into Population.Lineage.
	Members []int
}

// Listing is one complete answer of ListEvidence, reduced to the run's signers.
type Listing struct {
	Start, End time.Duration
	Evidence   []ListedEvidence
}

// IndexStored returns the set of public keys whose evidence is listed as stored.
func (l *Listing) IndexStored() map[string]bool {
	stored := make(map[string]bool)
	for _, proof := range l.Evidence {
		if proof.Stored {
			stored[string(proof.PublicKey[:])] = true
		}
	}
	return stored
}

// ListedEvidence is a proof and its state.
type ListedEvidence struct {
	certificate.Evidence
	Stored bool
}

// Outage is an interval within which injected faults allowed no round trip from
// Verifier to a majority of Group.
type Outage struct {
	Group      topology.GroupID
	Verifier   Verifier
	Start, End time.Duration
	// IsAtClient means that the client itself had no such round trip, although a verifier
	// may have had one. It covers the requests for which the client chose the verifiers.
	IsAtClient bool `json:",omitempty"`
}

// CoversStart reports whether the outage affected operation when it was sent.
func (o *Outage) CoversStart(operation *Operation) bool {
	return o.Start < operation.Start && operation.Start < o.End && o.Group == operation.Group &&
		(o.Verifier == AnyVerifier && !o.IsAtClient || o.Verifier == operation.Verifier)
}

// Verifier is a node ID plus one, or AnyVerifier.
type Verifier uint32

// AnyVerifier means, in an operation, that the client chose the verifiers, and
// in an outage, that all verifiers were affected.
const AnyVerifier Verifier = 0

// SelectVerifier returns the Verifier that stands for node.
func SelectVerifier(node topology.NodeID) Verifier { return Verifier(node) + 1 }

// Members is a set of indexes into Committee.Members.
type Members = bitset.Set

// DigestID numbers the different head digests of one decision key.
type DigestID uint32

// DigestSet is a set of DigestIDs. All IDs from 30 up, which only sprays use,
// share one bit. That can hide a violation among them, but never invents one.
type DigestSet uint32

// ForeignDigest stands for any digest that the run did not generate.
const ForeignDigest DigestSet = 1 << 31

// AsSet returns the set that holds d.
func (d DigestID) AsSet() DigestSet { return 1 << min(d, 30) }

// Kind is a request's purpose. The checker uses it only to find the keys that shards share.
type Kind uint8

// The kinds of request.
const (
	KindNew        Kind = iota // a valid certificate for an unused key
	KindRecheck                // an earlier valid certificate, with another signer subset
	KindConflict               // a certificate for a key on which signers equivocate
	KindProbe                  // a certificate whose quorum needs a signer that equivocates elsewhere
	KindClone                  // a certificate with signers that share ancestors
	KindForgery                // a certificate with invalid signatures
	KindSpray                  // one of many certificates for one key
	KindAfterSpray             // the valid certificate that follows a spray of forgeries
	KindUntimed                // warm-up or final audit
	kindCount
)

// isForSharedKey reports whether other shards may send other digests to the request's key.
func (k Kind) isForSharedKey() bool {
	return k == KindConflict || k == KindSpray || k == KindAfterSpray
}

func (k Kind) String() string {
	return [kindCount]string{"new", "recheck", "conflict", "probe", "clone", "forgery", "spray", "afterSpray", "untimed"}[k]
}

// Operation is one logical request and its last answer. The client may have sent
// it any number of times after Start, and an abandoned attempt may take effect
// at any time, even after End. It holds no pointer, so the garbage collector
// does not scan a history.
type Operation struct {
	Scheduled, Start, End time.Duration

	Round     uint64
	Committee uint32 // index into Population.Committees
	Digest    DigestID
	// Valid and Forged are the members with a valid and an invalid signature.
	Valid, Forged Members
	Group         topology.GroupID
	Verifier      Verifier
	Kind          Kind

	Answer
}

// Answer is a compact certificate.Result. Verdict is zero if none arrived.
type Answer struct {
	Verdict           certificate.Verdict
	Reason            certificate.Reason
	Weight, Threshold uint8
	HistoryIncomplete bool
	// The members by reported status.
	Counted, SharedLineage, Quarantined, EvidencePending, InvalidSignature, Revoked Members
	PossiblyAccepted                                                                DigestSet
}

// IsAccepted reports whether the verdict is an acceptance.
func (a *Answer) IsAccepted() bool { return a.Verdict == certificate.VerdictAccept }

// IsRefused reports whether the verdict is a refusal.
func (a *Answer) IsRefused() bool { return a.Verdict == certificate.VerdictRefuse }

// IsDecided reports whether the verdict is final.
func (a *Answer) IsDecided() bool { return a.IsAccepted() || a.IsRefused() }

func (a *Answer) getAccused() Members  { return a.Quarantined | a.EvidencePending | a.Revoked }
func (a *Answer) getEligible() Members { return a.Counted | a.SharedLineage }

// IsSingleAttempt reports whether the request is not retried after a hold.
func (o *Operation) IsSingleAttempt() bool { return o.Verifier != AnyVerifier || o.Kind == KindSpray }

// GetKey returns the decision key of a round of the committee at an index.
func (p *Population) GetKey(committee uint32, round uint64) certificate.Key {
	return certificate.Key{Committee: p.Committees[committee].Name, Epoch: p.Committees[committee].Epoch, Round: round}
}

// IndexSigners maps each public key to its index in Lineage.
func (p *Population) IndexSigners() map[certificate.PublicKey]int {
	signers := make(map[certificate.PublicKey]int)
	for index, declaration := range p.Lineage {
		if len(declaration.PublicKey) > 0 {
			signers[certificate.PublicKey(declaration.PublicKey)] = index
		}
	}
	return signers
}
