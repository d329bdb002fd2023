package restore

import (
	"context"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// receivedFiles collects what the registry owners keep outside their data directories. After a
// rollback of every disk, that is the mesh's only trace of its proofs, and of what another copy
// of the admin directory registered. Updates and their confirmations go to the journal.
type receivedFiles struct {
	admin       *Restorer
	index       *journal.Index
	proofs      []*certificate.Evidence
	isCollected map[certificate.PublicKey]bool
	// restoreIDs has, for each signer whose proof was logged, the highest restore ID in a log that held a proof against it.
	restoreIDs map[certificate.PublicKey]uint64
	// supersededAt lists the owners whose logs have held an update of an earlier authority generation.
	supersededAt map[journal.UpdateHash][]topology.NodeID
}

// collectReceivedFiles asks the registry owners that answered in statuses.
func (a *Restorer) collectReceivedFiles(ctx context.Context, statuses []meshclient.StatusReply) (*receivedFiles, error) {
	logSize := meshclient.FindLongestLog(statuses).Response.GetCheckpoint().GetSize()
	index, err := a.Journal.ReadIndex()
	if err != nil {
		return nil, err
	}
	r := &receivedFiles{admin: a, index: index, restoreIDs: map[certificate.PublicKey]uint64{}, supersededAt: map[journal.UpdateHash][]topology.NodeID{}}
	r.isCollected = map[certificate.PublicKey]bool{}
	addPage := func(owner topology.NodeID, page *qcmeshv1.ListReceivedUpdatesResponse) error {
		return r.addPage(owner, page, logSize)
	}
	if err := a.readReceivedPages(ctx, statuses, addPage); err != nil {
		return nil, err
	}
	for hash := range r.supersededAt {
		if index.UpdateNames[hash] == "" {
			a.ReportProgress("warning: ignoring update %s, which is not in the journal and has a superseded key's signature; "+
				"if it was yours, do not register its committee epochs again", hash)
		}
	}
	return r, nil
}

// checkProofsLogged fails if the log in state has lost a proof since the registry group's last restore.
func (r *receivedFiles) checkProofsLogged(state *registry.State) error {
	for _, proof := range journal.ListNewProofs(state, r.proofs) {
		if restoreID, wasLogged := r.restoreIDs[proof.PublicKey]; wasLogged && restoreID >= state.Groups.GetRestoreID(topology.RegistryGroup) {
			return fmt.Errorf("%w: its registry log lacks the proof against %s, which it has held according to received-updates/; %s",
				journal.ErrRolledBack, proof.PublicKey, admin.RollbackAdvice)
		}
	}
	return nil
}

// readReceivedPages passes to addPage all files of the registry owners that answered in statuses.
func (a *Restorer) readReceivedPages(ctx context.Context, statuses []meshclient.StatusReply, addPage func(topology.NodeID, *qcmeshv1.ListReceivedUpdatesResponse) error) error {
	for _, owner := range a.ListOwners(topology.RegistryGroup) {
		if meshclient.FindStatus(statuses, owner).Err != nil {
			continue
		}
		// A machine's image may predate the declaration or a move, and the copy of config.json may be the only thing that names the directory.
		var settings config.NodeSettings
		_ = config.ReadSettings(config.GetNodeDirectory(a.Mesh.Directory, owner), &settings) // Without a copy, the node's own setting counts.
		if err := a.ReadReceivedUpdates(ctx, owner, settings.AnchorDirectory, addPage); err != nil {
			return fmt.Errorf("collect the received updates: %w", err)
		}
	}
	return nil
}

// addPage sorts the updates that no log is known to have held after logSize.
func (r *receivedFiles) addPage(owner topology.NodeID, page *qcmeshv1.ListReceivedUpdatesResponse, logSize uint64) error {
	a := r.admin
	reportDamage := func(cause any) {
		a.ReportProgress("warning: skipping a file in received-updates/ of %s: %v", owner, cause)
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
		} else if hash := journal.HashUpdate(signed); !a.Mesh.HasCurrentSignature(signed) {
			r.supersededAt[hash] = slices.Clip(r.supersededAt[hash]) // lists it, without this owner
		} else if err := r.index.AppendIfMissing(logSize, 0, signed); err != nil {
			return err
		}
	}
	return nil
}

func (r *receivedFiles) checkUpdate(signed authority.Signed) error {
	if r.index.UpdateNames[journal.HashUpdate(signed)] != "" {
		return nil
	}
	return r.admin.Mesh.Genesis.Anchor.Open(signed, new(registry.Update))
}

// openEntry verifies the updates and the proofs that are new.
func (r *receivedFiles) openEntry(received *qcmeshv1.ReceivedEntry) (*registry.Entry, error) {
	entry := new(registry.Entry)
	if err := codec.Decode(received.Entry, entry); err != nil {
		return nil, err
	}
	if length, expected := len(received.Checkpoint.GetHeadHash()), len(registry.Checkpoint{}.Head); length != expected && received.Checkpoint != nil {
		return nil, fmt.Errorf("the head has %d bytes, expected %d", length, expected)
	}
	for _, signed := range entry.Updates {
		if err := r.checkUpdate(signed); err != nil {
			return nil, err
		}
	}
	for index := range entry.Evidence {
		if r.isCollected[entry.Evidence[index].PublicKey] {
			continue
		}
		if err := meshclient.CheckEvidence(&entry.Evidence[index], r.admin.GetMeshName()); err != nil {
			return nil, err
		}
	}
	return entry, nil
}

func (r *receivedFiles) addEntry(owner topology.NodeID, received *qcmeshv1.ReceivedEntry, entry *registry.Entry) error {
	for index := range entry.Evidence {
		proof := &entry.Evidence[index]
		if !r.isCollected[proof.PublicKey] {
			r.proofs, r.isCollected[proof.PublicKey] = append(r.proofs, proof), true
		}
	}
	if received.Checkpoint == nil { // The owner has voted for these proofs, which may still be pending.
		return nil
	}
	for _, proof := range entry.Evidence {
		r.restoreIDs[proof.PublicKey] = max(r.restoreIDs[proof.PublicKey], received.RestoreId)
	}
	checkpoint := registry.Checkpoint{Size: received.Checkpoint.Size, Head: [32]byte(received.Checkpoint.HeadHash)}
	for indexInEntry, signed := range entry.Updates {
		hash := journal.HashUpdate(signed)
		if r.index.UpdateNames[hash] == "" && !r.admin.Mesh.HasCurrentSignature(signed) {
			// One node and a stolen key must not suffice to have an update signed with the current key.
			r.supersededAt[hash] = slices.Compact(append(r.supersededAt[hash], owner))
			if len(r.supersededAt[hash]) < r.admin.Layout.Majority() {
				continue
			}
		}
		if err := r.index.AppendIfMissing(checkpoint.Size-1, indexInEntry, signed); err != nil {
			return err
		}
		if err := r.index.AddConfirmation(journal.NewConfirmation(checkpoint, hash), received.RestoreId, true); err != nil {
			return err
		}
	}
	return nil
}
