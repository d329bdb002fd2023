package registrylog

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// The methods of this file are the part of the proof pool that other packages may use.

// SubmitProof is [proofpool.Pool.Submit].
func (l *Log) SubmitProof(evidence *certificate.Evidence) { l.proofs.Submit(evidence) }

// SubmitConflicts submits a proof for each member that has two statements in r, the record at round.
func (l *Log) SubmitConflicts(epoch *registry.Epoch, round uint64, r *record.Record) {
	for _, evidence := range l.ListConflictProofs(epoch, round, r, r.GetConflicting()&^epoch.Accused) {
		l.proofs.Submit(&evidence)
	}
}

// ListConflictProofs returns the proofs against members, each of which has two statements in r.
func (l *Log) ListConflictProofs(epoch *registry.Epoch, round uint64, r *record.Record, members bitset.Set) []certificate.Evidence {
	var proofs []certificate.Evidence
	key := certificate.Key{Committee: epoch.Name, Epoch: epoch.Number, Round: round}
	for index := range members.All() {
		statements := r.GetStatements(index)
		proofs = append(proofs, certificate.NewEvidence(l.host.GetGenesis().Anchor.Mesh, epoch.Members[index].PublicKey, key, statements[0], statements[1]))
	}
	return proofs
}

// JoinProofs is [proofpool.Pool.Join].
func (l *Log) JoinProofs(source topology.NodeID, proofs []certificate.Evidence) {
	l.proofs.Join(source, proofs)
}

// HasVerifiedProof reports whether a proof against signer has passed its check, or is in the log.
func (l *Log) HasVerifiedProof(signer certificate.PublicKey) bool {
	return !l.proofs.IsNewSigner(&certificate.Evidence{PublicKey: signer})
}

// ListVerifiedProofs is [proofpool.Pool.ListVerifiedProofs].
func (l *Log) ListVerifiedProofs(limit int) []certificate.Evidence {
	return l.proofs.ListVerifiedProofs(limit)
}

// ListUnloggedProofs is [proofpool.Pool.ListUnloggedProofs].
func (l *Log) ListUnloggedProofs() []certificate.Evidence { return l.proofs.ListUnloggedProofs() }

// GetUnlogged is [proofpool.Pool.GetUnlogged].
func (l *Log) GetUnlogged(epoch *registry.Epoch) bitset.Set { return l.proofs.GetUnlogged(epoch) }

// ListMemberProofs is [proofpool.Pool.ListMemberProofs].
func (l *Log) ListMemberProofs(epoch *registry.Epoch, members bitset.Set) []certificate.Evidence {
	return l.proofs.ListMemberProofs(epoch, members)
}

// GetPendingSince is [proofpool.Pool.GetPendingSince].
func (l *Log) GetPendingSince(signer certificate.PublicKey) time.Time {
	return l.proofs.GetPendingSince(signer)
}

// CountProofs is [proofpool.Pool.CountProofs].
func (l *Log) CountProofs() (pendingCount, storedCount int) { return l.proofs.CountProofs() }
