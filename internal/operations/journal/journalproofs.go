package journal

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

// Proofs is the evidence in the journal. After a rollback of whole machines, it may be the only copy.
type Proofs struct {
	Proofs []*certificate.Evidence
	// RestoreIDs has, for each signer whose proof was copied from a log, the highest restore ID in that log.
	RestoreIDs map[certificate.PublicKey]uint64
}

func formatProofsName(restoreID uint64, content []byte) string {
	return fmt.Sprintf("%d-%s%s", restoreID, HashUpdate(content), proofsSuffix)
}

func FormatReportedName(content []byte) string { return string(HashUpdate(content)) + reportedSuffix }

func (j *Index) ReadProofs() (*Proofs, error) {
	saved := &Proofs{RestoreIDs: map[certificate.PublicKey]uint64{}}
	for name, restoreID := range j.proofFiles {
		proofs, err := j.ReadProofFile(name, func(content []byte) string { return formatProofsName(restoreID, content) })
		if err != nil {
			return nil, err
		}
		for _, proof := range proofs {
			saved.RestoreIDs[proof.PublicKey] = max(saved.RestoreIDs[proof.PublicKey], restoreID)
		}
		saved.Proofs = append(saved.Proofs, proofs...)
	}
	for _, name := range j.ReportedFiles {
		proofs, err := j.ReadProofFile(name, FormatReportedName)
		if err != nil {
			return nil, err
		}
		saved.Proofs = append(saved.Proofs, proofs...)
	}
	return saved, nil
}

// ReadProofFile fails unless formatName gives the file's content its name.
func (j *Index) ReadProofFile(name string, formatName func(content []byte) string) ([]*certificate.Evidence, error) {
	path, entry := filepath.Join(j.Directory, name), new(registry.Entry)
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

// WriteProofFile durably writes proofs, unless there are none.
func (j *Index) WriteProofFile(proofs []certificate.Evidence, formatName func(content []byte) string) error {
	if len(proofs) == 0 {
		return nil
	}
	if err := atomicfile.MakeDirectory(j.Directory, 0o700); err != nil {
		return err
	}
	content := codec.Append(nil, &registry.Entry{Evidence: proofs})
	return atomicfile.WriteDurably(filepath.Join(j.Directory, formatName(content)), content)
}

// HasSigner reports whether a proof against the signer of proof was copied from a log.
func (p *Proofs) HasSigner(proof certificate.Evidence) bool {
	_, isSaved := p.RestoreIDs[proof.PublicKey]
	return isSaved
}

// HasSameSigners reports whether p accuses exactly the signers of messages.
func (p *Proofs) HasSameSigners(messages []*qcmeshv1.Evidence) bool {
	signers := map[certificate.PublicKey]bool{}
	for _, message := range messages {
		proof, err := apiconvert.EvidenceFromProto(message)
		if err != nil || !p.HasSigner(*proof) {
			return false
		}
		signers[proof.PublicKey] = true
	}
	return len(signers) == len(p.RestoreIDs)
}

// CopyMissingProofs adds to the journal the proofs of the signers that only state accuses.
func (j *Index) CopyMissingProofs(state *registry.State) error {
	saved, err := j.ReadProofs()
	if err != nil {
		return err
	}
	var missing []certificate.Evidence
	for _, logged := range state.Signers.ListEvidence() {
		if !saved.HasSigner(logged.Evidence) {
			missing = append(missing, logged.Evidence)
		}
	}
	return j.WriteProofFile(missing, func(content []byte) string { return formatProofsName(state.Groups.GetHighestRestoreID(), content) })
}

// ListNewProofs returns one of proofs for each signer that state does not accuse.
func ListNewProofs(state *registry.State, proofs []*certificate.Evidence) []*certificate.Evidence {
	var added []*certificate.Evidence
	isAdded := map[certificate.PublicKey]bool{}
	for _, proof := range proofs {
		if !isAdded[proof.PublicKey] && state.Signers.FindEvidence(proof.PublicKey) == nil {
			added, isAdded[proof.PublicKey] = append(added, proof), true
		}
	}
	return added
}
