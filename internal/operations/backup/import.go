package backup

import (
	"errors"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
)

// ErrSupersededUpdates reports updates that a stolen key may have signed, and that a restore would sign with the current one.
var ErrSupersededUpdates = errors.New("the log has updates that the journal lacks, and whose authority key has since been replaced")

// ImportCounts counts what a log has added to the journal.
type ImportCounts struct {
	UpdateCount int `json:"importedUpdateCount"`
	ProofCount  int `json:"importedProofCount"`
}

// ImportLog gives the journal what a command would have copied from a mesh with the log in source, whose replay is state.
// It contacts no node. Unless acceptsSuperseded is set, it fails with ErrSupersededUpdates before it writes anything.
func ImportLog(a *admin.Admin, source registryexport.Prefix, state *registry.State, acceptsSuperseded bool) (counts ImportCounts, err error) {
	if actual, expected := state.CheckpointAt(0).Head, registry.NewState(a.Mesh.Genesis).Checkpoint().Head; actual != expected {
		return counts, fmt.Errorf("%s belongs to another mesh: it has the genesis hash %x, expected %x", source.Path, actual, expected)
	}
	index, err := a.Journal.ReadIndex()
	if err != nil {
		return counts, err
	}
	saved, err := index.ReadProofs()
	if err != nil {
		return counts, err
	}
	if !acceptsSuperseded {
		err := visitMissingUpdates(source, state, index, func(_ uint64, _ int, signed authority.Signed) error {
			if !a.Mesh.HasCurrentSignature(signed) {
				return ErrSupersededUpdates
			}
			return nil
		})
		if err != nil {
			return counts, err
		}
	}
	knownCount := len(index.UpdateNames)
	err = visitMissingUpdates(source, state, index, func(logSize uint64, indexInEntry int, signed authority.Signed) error {
		return index.AppendIfMissing(logSize, indexInEntry, signed)
	})
	if err != nil {
		return counts, err
	}
	counts.UpdateCount = len(index.UpdateNames) - knownCount
	for _, logged := range state.Signers.ListEvidence() {
		if !saved.HasSigner(logged.Evidence) {
			counts.ProofCount++
		}
	}
	if err := errors.Join(atomicfile.MakeDirectory(index.Directory, 0o700), index.CopyMissingProofs(state)); err != nil {
		return counts, err
	}
	for _, update := range state.ListUpdates() {
		if index.UpdateNames[journal.FormatUpdateHash(update.Hash)] == "" {
			continue // It lacks the authority's signature.
		}
		if err := index.AddConfirmation(journal.BuildConfirmation(state, update), state.Groups.GetHighestRestoreID(), update.IsValid); err != nil {
			return counts, err
		}
	}
	return counts, atomicfile.SyncDirectory(index.Directory)
}

// visitMissingUpdates calls visit with each update that state lists and index lacks, and with the size of the log before it.
func visitMissingUpdates(source registryexport.Prefix, state *registry.State, index *journal.Index, visit func(logSize uint64, indexInEntry int, signed authority.Signed) error) error {
	isListed, logSize := map[registry.UpdateHash]bool{}, uint64(0)
	for _, update := range state.ListUpdates() {
		isListed[update.Hash] = true
	}
	_, err := source.ReadEntries(func(encoded []byte) error {
		var entry registry.Entry
		if err := codec.Decode(encoded, &entry); err != nil {
			return err
		}
		for indexInEntry, signed := range entry.Updates {
			if hash := registry.HashUpdate(signed); isListed[hash] && index.UpdateNames[journal.FormatUpdateHash(hash)] == "" {
				if err := visit(logSize, indexInEntry, signed); err != nil {
					return err
				}
			}
		}
		logSize++
		return nil
	})
	return err
}
