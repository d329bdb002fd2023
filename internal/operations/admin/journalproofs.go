package admin

import (
	"context"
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
	// restoreIDs has, for each signer of proofs, the highest restore ID in the log from which its proof was copied.
	restoreIDs map[certificate.PublicKey]uint64
}

func formatProofsName(restoreID uint64, content []byte) string {
	return fmt.Sprintf("%d-%s%s", restoreID, hashUpdate(content), proofsSuffix)
}

func (j *journalIndex) readProofs() (*journalProofs, error) {
	saved := &journalProofs{restoreIDs: map[certificate.PublicKey]uint64{}}
	for name, restoreID := range j.proofFiles {
		path, entry := filepath.Join(j.directory, name), new(registry.Entry)
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read the authority's journal: %w", err)
		}
		if name != formatProofsName(restoreID, content) || codec.Decode(content, entry) != nil {
			return nil, fmt.Errorf("%s is damaged; take it from a backup, or move it away so that commands fetch its proofs from the mesh if that still has them", path)
		}
		for index := range entry.Evidence {
			proof := &entry.Evidence[index]
			saved.proofs, saved.restoreIDs[proof.PublicKey] = append(saved.proofs, proof), max(saved.restoreIDs[proof.PublicKey], restoreID)
		}
	}
	return saved, nil
}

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
	var entry registry.Entry
	for _, logged := range state.ListEvidence() {
		if !saved.hasSigner(logged.Evidence) {
			entry.Evidence = append(entry.Evidence, logged.Evidence)
		}
	}
	if len(entry.Evidence) == 0 {
		return nil
	}
	if err := atomicfile.MakeDirectory(j.directory, 0o700); err != nil {
		return err
	}
	content := codec.Append(nil, &entry)
	return atomicfile.WriteDurably(filepath.Join(j.directory, formatProofsName(state.GetHighestRestoreID(), content)), content)
}

// checkProofsRestored fails with ErrRolledBack if the log lacks a proof of the journal, unless every group has been restored since.
func (a *Admin) checkProofsRestored(index *journalIndex, state *registry.State) error {
	saved, err := index.readProofs()
	if err != nil {
		return err
	}
	lost := listNewProofs(state, saved.proofs)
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
	a.ReportProgress("warning: importing the proofs against %d signers, which the mesh lost in a rollback", len(lost))
	if err := a.ImportEvidence(ctx, lost); err != nil {
		return err
	}
	return a.syncRegistry(ctx, state)
}
