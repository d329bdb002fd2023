package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// SaveProofs returns once the journal durably accuses the signer of each valid proof in messages. It contacts no node.
// The proofs need not be in the log, so a log without them does not count as rolled back.
func (a *Admin) SaveProofs(messages []*qcmeshv1.Evidence) error {
	if a.IsReader || len(messages) == 0 {
		return nil
	}
	index, err := a.Journal.ReadIndex()
	if err != nil {
		return err
	}
	isSaved := map[certificate.PublicKey]bool{}
	for _, name := range index.ReportedFiles {
		proofs, _ := index.ReadProofFile(name, journal.FormatReportedName) // A damaged file must not keep new proofs out.
		for _, proof := range proofs {
			isSaved[proof.PublicKey] = true
		}
	}
	var added []certificate.Evidence
	for _, message := range messages {
		if proof, err := apiconvert.EvidenceFromProto(message); err == nil && !isSaved[proof.PublicKey] && proof.VerifyForMesh(a.GetMeshName()) == nil {
			added, isSaved[proof.PublicKey] = append(added, *proof), true
		}
	}
	if len(added) == 0 { // A concurrent command may not have synced its file's name yet.
		return atomicfile.SyncDirectory(index.Directory)
	}
	return index.WriteProofFile(added, journal.FormatReportedName)
}

// SaveRecordProofs is SaveProofs for the conflicting statements in the record of key.
func (a *Admin) SaveRecordProofs(key certificate.Key, record *qcmeshv1.GetRecordResponse) error {
	var messages []*qcmeshv1.Evidence
	firstStatements := map[certificate.PublicKey]certificate.Statement{}
	for _, message := range record.Statements {
		var publicKey certificate.PublicKey
		var statement certificate.Statement
		if err := errors.Join(apiconvert.CopyField(publicKey[:], message.PublicKey, "publicKey"),
			apiconvert.CopyField(statement.HeadDigest[:], message.HeadDigest, "headDigest"),
			apiconvert.CopyField(statement.Signature[:], message.Signature, "signature")); err != nil {
			return err
		}
		if first, isRepeated := firstStatements[publicKey]; isRepeated {
			messages = append(messages, apiconvert.EvidenceToProto(new(certificate.NewEvidence(a.GetMeshName(), publicKey, key, first, statement))))
		}
		firstStatements[publicKey] = statement
	}
	return a.SaveProofs(messages)
}

// checkProofsRestored fails with ErrRolledBack if the log lacks a proof that the journal has copied from it, unless every group has been restored since.
func (a *Admin) checkProofsRestored(index *journal.Index, state *registry.State) error {
	saved, err := index.ReadProofs()
	if err != nil {
		return err
	}
	lost := slices.DeleteFunc(journal.ListNewProofs(state, saved.Proofs), func(proof *certificate.Evidence) bool { return !saved.HasSigner(*proof) })
	if len(lost) == 0 {
		return nil
	}
	_, restoreID, err := a.findMeshRestore(index, state)
	if err != nil {
		return err
	}
	lost = slices.DeleteFunc(lost, func(proof *certificate.Evidence) bool { return restoreID > saved.RestoreIDs[proof.PublicKey] })
	if len(lost) > 0 {
		return fmt.Errorf("%w: its registry log lacks the proofs against %d signers, which it has held according to %s; %s",
			journal.ErrRolledBack, len(lost), index.Directory, RollbackAdvice)
	}
	return nil
}

// importLostProofs repeats the proofs that a restore from another copy of the admin directory did not know.
func (a *Admin) importLostProofs(ctx context.Context, index *journal.Index, state *registry.State) error {
	saved, err := index.ReadProofs()
	if err != nil {
		return err
	}
	lost := journal.ListNewProofs(state, saved.Proofs)
	if len(lost) == 0 {
		return nil
	}
	a.ReportProgress("warning: importing the proofs against %d signers, which the journal has and the registry log lacks", len(lost))
	if err := a.ImportEvidence(ctx, lost); err != nil {
		return err
	}
	return a.SyncRegistry(ctx, state)
}
