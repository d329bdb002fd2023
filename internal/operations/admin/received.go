package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// receivedFiles collects what the registry owners keep outside their data directories. After a
// rollback of every disk, that is the mesh's only trace of its proofs, and of what another copy
// of the admin directory registered. Updates and their confirmations go to the journal.
type receivedFiles struct {
	admin  *Admin
	index  *journalIndex
	proofs []*certificate.Evidence
	// hasProof has the signers of proofs.
	hasProof map[certificate.PublicKey]bool
	// supersededAt lists the owners whose logs have held an update of an earlier authority generation.
	supersededAt map[updateHash][]topology.NodeID
	// completeCount counts the owners whose files have all outlasted a rollback.
	completeCount int
}

// collectReceivedFiles sorts the updates that no log is known to have held after logSize.
func (a *Admin) collectReceivedFiles(ctx context.Context, logSize uint64) (*receivedFiles, error) {
	index, err := a.readJournalIndex()
	if err != nil {
		return nil, err
	}
	r := &receivedFiles{admin: a, index: index, hasProof: map[certificate.PublicKey]bool{}, supersededAt: map[updateHash][]topology.NodeID{}}
	for _, owner := range a.listOwners(topology.RegistryGroup) {
		if err := r.collectFrom(ctx, owner, logSize); err != nil {
			return nil, fmt.Errorf("collect the received updates: %w", err)
		}
	}
	for hash := range r.supersededAt {
		if index.updateNames[hash] == "" {
			a.ReportProgress("warning: ignoring update %s, which is not in the journal and has a superseded key's signature; "+
				"if it was yours, do not register its committee epochs again", hash)
		}
	}
	return r, nil
}

func (r *receivedFiles) collectFrom(ctx context.Context, owner topology.NodeID, logSize uint64) error {
	a, isComplete := r.admin, true
	reportDamage := func(cause any) {
		isComplete = false
		a.ReportProgress("warning: skipping a file in received-updates/ of %s: %v", owner, cause)
	}
	for request := new(qcmeshv1.ListReceivedUpdatesRequest); ; {
		page, err := callAny(ctx, &a.Observer, []topology.NodeID{owner}, nodeClient.ListReceivedUpdates, request)
		if err != nil {
			return err
		}
		for _, cause := range page.ReadErrors {
			reportDamage(cause)
		}
		for _, received := range page.Entries {
			if entry, err := r.openEntry(received); err != nil {
				reportDamage(fmt.Errorf("entry %d: %w", received.Checkpoint.GetSize(), err))
			} else if err := r.addEntry(owner, received, entry); err != nil {
				return err
			}
		}
		for _, signed := range page.SignedUpdates {
			if err := r.checkUpdate(signed); err != nil {
				reportDamage(err)
			} else if hash := hashUpdate(signed); !a.hasCurrentSignature(signed) {
				r.supersededAt[hash] = slices.Clip(r.supersededAt[hash]) // lists it, without this owner
			} else if err := a.appendIfMissing(r.index, logSize, 0, signed); err != nil {
				return err
			}
		}
		if page.NextPageToken == "" {
			if isComplete && page.SurvivedRollback {
				r.completeCount++
			}
			return nil
		}
		request = &qcmeshv1.ListReceivedUpdatesRequest{PageToken: page.NextPageToken}
	}
}

func (r *receivedFiles) checkUpdate(signed authority.Signed) error {
	if r.index.updateNames[hashUpdate(signed)] != "" {
		return nil
	}
	return r.admin.mesh.Genesis.Anchor.Open(signed, new(registry.Update))
}

// openEntry verifies the updates and the proofs that are new.
func (r *receivedFiles) openEntry(received *qcmeshv1.ReceivedEntry) (*registry.Entry, error) {
	entry := new(registry.Entry)
	if err := codec.Decode(received.Entry, entry); err != nil {
		return nil, err
	}
	if length, expected := len(received.Checkpoint.GetHeadHash()), len(registry.Checkpoint{}.Head); length != expected {
		return nil, fmt.Errorf("the head has %d bytes, expected %d", length, expected)
	}
	for _, signed := range entry.Updates {
		if err := r.checkUpdate(signed); err != nil {
			return nil, err
		}
	}
	entry.Evidence = slices.DeleteFunc(entry.Evidence, func(proof certificate.Evidence) bool { return r.hasProof[proof.PublicKey] })
	for index := range entry.Evidence {
		if err := CheckEvidence(&entry.Evidence[index], r.admin.Mesh()); err != nil {
			return nil, err
		}
	}
	return entry, nil
}

func (r *receivedFiles) addEntry(owner topology.NodeID, received *qcmeshv1.ReceivedEntry, entry *registry.Entry) error {
	for index := range entry.Evidence {
		proof := &entry.Evidence[index]
		r.proofs, r.hasProof[proof.PublicKey] = append(r.proofs, proof), true
	}
	checkpoint := registry.Checkpoint{Size: received.Checkpoint.Size, Head: [32]byte(received.Checkpoint.HeadHash)}
	for indexInEntry, signed := range entry.Updates {
		hash := hashUpdate(signed)
		if r.index.updateNames[hash] == "" && !r.admin.hasCurrentSignature(signed) {
			// One node and a stolen key must not suffice to have an update signed with the current key.
			r.supersededAt[hash] = slices.Compact(append(r.supersededAt[hash], owner))
			if len(r.supersededAt[hash]) < r.admin.layout.Majority() {
				continue
			}
		}
		if err := r.admin.appendIfMissing(r.index, checkpoint.Size-1, indexInEntry, signed); err != nil {
			return err
		}
		if err := r.index.addConfirmation(newConfirmation(checkpoint, hash), received.RestoreId); err != nil {
			return err
		}
	}
	return nil
}
