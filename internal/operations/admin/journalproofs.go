package admin

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// journalProofs is the evidence in the journal. After a rollback of whole machines, it may be the only copy.
type journalProofs struct {
	proofs []*certificate.Evidence
	// restoreIDs has, for each signer whose proof was copied from a log, the highest restore ID in that log.
	restoreIDs map[certificate.PublicKey]uint64
}

func formatProofsName(restoreID uint64, content []byte) string {
	return fmt.Sprintf("%d-%s%s", restoreID, hashUpdate(content), proofsSuffix)
}

func formatReportedName(content []byte) string { return string(hashUpdate(content)) + reportedSuffix }

func (j *journalIndex) readProofs() (*journalProofs, error) {
	saved := &journalProofs{restoreIDs: map[certificate.PublicKey]uint64{}}
	for name, restoreID := range j.proofFiles {
		proofs, err := j.readProofFile(name, func(content []byte) string { return formatProofsName(restoreID, content) })
		if err != nil {
			return nil, err
		}
		for _, proof := range proofs {
			saved.restoreIDs[proof.PublicKey] = max(saved.restoreIDs[proof.PublicKey], restoreID)
		}
		saved.proofs = append(saved.proofs, proofs...)
	}
	for _, name := range j.reportedFiles {
		proofs, err := j.readProofFile(name, formatReportedName)
		if err != nil {
			return nil, err
		}
		saved.proofs = append(saved.proofs, proofs...)
	}
	return saved, nil
}

// readProofFile fails unless formatName gives the file's content its name.
func (j *journalIndex) readProofFile(name string, formatName func(content []byte) string) ([]*certificate.Evidence, error) {
	path, entry := filepath.Join(j.directory, name), new(registry.Entry)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the authority's journal: %w", err)
	}
	if name != formatName(content) || codec.Decode(content, entry) != nil {
		return nil, fmt.Errorf("%s is damaged; take it from a backup, or move it away so that commands fetch its proofs from the mesh if that still has them", path)
	}
	proofs := make([]*certificate.Evidence, len(entry.Evidence))
	for index := range proofs {
		proofs[index] = &entry.Evidence[index]
	}
	return proofs, nil
}

// writeProofFile durably writes proofs, unless there are none.
func (j *journalIndex) writeProofFile(proofs []certificate.Evidence, formatName func(content []byte) string) error {
	if len(proofs) == 0 {
		return nil
	}
	if err := atomicfile.MakeDirectory(j.directory, 0o700); err != nil {
		return err
	}
	content := codec.Append(nil, &registry.Entry{Evidence: proofs})
	return atomicfile.WriteDurably(filepath.Join(j.directory, formatName(content)), content)
}

// SaveProofs returns once the journal durably accuses the signer of each valid proof in messages. It contacts no node.
// The proofs need not be in the log, so a log without them does not count as rolled back.
func (a *Admin) SaveProofs(messages []*qcmeshv1.Evidence) error {
	if a.isReader || len(messages) == 0 {
		return nil
	}
	index, err := a.readJournalIndex()
	if err != nil {
		return err
	}
	isSaved := map[certificate.PublicKey]bool{}
	for _, name := range index.reportedFiles {
		proofs, _ := index.readProofFile(name, formatReportedName) // A damaged file must not keep new proofs out.
		for _, proof := range proofs {
			isSaved[proof.PublicKey] = true
		}
	}
	var added []certificate.Evidence
	for _, message := range messages {
		if proof, err := apiconvert.EvidenceFromProto(message); err == nil && !isSaved[proof.PublicKey] && proof.VerifyForMesh(a.Mesh()) == nil {
			added, isSaved[proof.PublicKey] = append(added, *proof), true
		}
	}
	if len(added) == 0 { // A concurrent command may not have synced its file's name yet.
		return atomicfile.SyncDirectory(index.directory)
	}
	return index.writeProofFile(added, formatReportedName)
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
			messages = append(messages, apiconvert.EvidenceToProto(new(certificate.NewEvidence(a.Mesh(), publicKey, key, first, statement))))
		}
		firstStatements[publicKey] = statement
	}
	return a.SaveProofs(messages)
}

// hasSigner reports whether a proof against the signer of proof was copied from a log.
func (p *journalProofs) hasSigner(proof certificate.Evidence) bool {
	_, isSaved := p.restoreIDs[proof.PublicKey]
	return isSaved
}

// hasSameSigners reports whether p accuses exactly the signers of messages.
func (p *journalProofs) hasSameSigners(messages []*qcmeshv1.Evidence) bool {
	signers := map[certificate.PublicKey]bool{}
	for _, message := range messages {
		proof, err := apiconvert.EvidenceFromProto(message)
		if err != nil || !p.hasSigner(*proof) {
			return false
		}
		signers[proof.PublicKey] = true
	}
	return len(signers) == len(p.restoreIDs)
}

// copyMissingProofs adds to the journal the proofs of the signers that only state accuses.
func (j *journalIndex) copyMissingProofs(state *registry.State) error {
	saved, err := j.readProofs()
	if err != nil {
		return err
	}
	var missing []certificate.Evidence
	for _, logged := range state.ListEvidence() {
		if !saved.hasSigner(logged.Evidence) {
			missing = append(missing, logged.Evidence)
		}
	}
	return j.writeProofFile(missing, func(content []byte) string { return formatProofsName(state.GetHighestRestoreID(), content) })
}

// checkProofsRestored fails with ErrRolledBack if the log lacks a proof that the journal has copied from it, unless every group has been restored since.
func (a *Admin) checkProofsRestored(index *journalIndex, state *registry.State) error {
	saved, err := index.readProofs()
	if err != nil {
		return err
	}
	lost := slices.DeleteFunc(listNewProofs(state, saved.proofs), func(proof *certificate.Evidence) bool { return !saved.hasSigner(*proof) })
	if len(lost) == 0 {
		return nil
	}
	_, restoreID, err := a.findMeshRestore(index, state)
	if err != nil {
		return err
	}
	lost = slices.DeleteFunc(lost, func(proof *certificate.Evidence) bool { return restoreID > saved.restoreIDs[proof.PublicKey] })
	if len(lost) > 0 {
		return fmt.Errorf("%w: its registry log lacks the proofs against %d signers, which it has held according to %s; %s",
			ErrRolledBack, len(lost), index.directory, rollbackAdvice)
	}
	return nil
}

// importLostProofs repeats the proofs that a restore from another copy of the admin directory did not know.
func (a *Admin) importLostProofs(ctx context.Context, index *journalIndex, state *registry.State) error {
	saved, err := index.readProofs()
	if err != nil {
		return err
	}
	lost := listNewProofs(state, saved.proofs)
	if len(lost) == 0 {
		return nil
	}
	a.ReportProgress("warning: importing the proofs against %d signers, which the journal has and the registry log lacks", len(lost))
	if err := a.ImportEvidence(ctx, lost); err != nil {
		return err
	}
	return a.syncRegistry(ctx, state)
}
