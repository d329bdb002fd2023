package admin

import (
	"fmt"
	"os"
	"path/filepath"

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

// listNewProofs returns one of proofs for each signer that state does not accuse.
func listNewProofs(state *registry.State, proofs []*certificate.Evidence) []*certificate.Evidence {
	var added []*certificate.Evidence
	isAdded := map[certificate.PublicKey]bool{}
	for _, proof := range proofs {
		if !isAdded[proof.PublicKey] && state.FindEvidence(proof.PublicKey) == nil {
			added, isAdded[proof.PublicKey] = append(added, proof), true
		}
	}
	return added
}
