package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// errDisputedUpdates reports files in received-updates/ that may be a rehearsal's.
var errDisputedUpdates = errors.New("the registry owners disagree about this mesh's updates")

// archiveSurvey compares the registry owners' received-updates/ before a restore copies any of them to the journal.
//
// An owner saves an update before it votes for it, so a majority has each chosen one. An update is disputed if a log has held it
// according to some owners, but more owners have kept other entries and no trace of it. It is then a rehearsal's, or the others
// were rolled back. Only the operator can tell: a replay would make a rehearsal real, and an omission could reopen a real epoch.
type archiveSurvey struct {
	admin *Admin
	index *journalIndex
	// holders has the slots of the owners with any file of each update that the journal lacks.
	holders map[updateHash]bitset.Set
	// logSizes has the size of a log that ended with the update, for those of holders that a log has held.
	logSizes map[updateHash]uint64
	// archiveOwners has the slots of the owners with at least one entry file.
	archiveOwners bitset.Set
}

// checkDisputedUpdates fails unless each disputed update is in the longest checked log, or one of its holders is in confirmed.
// It reports whether it has relied on confirmed.
func (a *Admin) checkDisputedUpdates(ctx context.Context, statuses []statusReply, confirmed []topology.NodeID) (usesConfirmation bool, err error) {
	index, err := a.readJournalIndex()
	if err != nil {
		return false, err
	}
	s := &archiveSurvey{admin: a, index: index, holders: map[updateHash]bitset.Set{}, logSizes: map[updateHash]uint64{}}
	if err := a.readReceivedPages(ctx, statuses, s.addPage); err != nil {
		return false, err
	}
	maps.DeleteFunc(s.logSizes, func(hash updateHash, _ uint64) bool {
		return (s.archiveOwners &^ s.holders[hash]).Count() <= s.holders[hash].Count()
	})
	if len(s.logSizes) == 0 {
		return false, nil
	}
	if err := a.waitUntil(ctx, func() error { return s.removeCheckedUpdates(ctx, a.fetchStatuses(ctx, listAnswering(statuses))) }); err != nil {
		return false, err
	}
	return len(s.logSizes) > 0, s.checkConfirmed(confirmed)
}

// addPage ignores damaged files and superseded signatures, which collectReceivedFiles reports.
func (s *archiveSurvey) addPage(owner topology.NodeID, page *qcmeshv1.ListReceivedUpdatesResponse) error {
	slot := bitset.Only(s.admin.layout.Slot(owner))
	for _, signed := range page.SignedUpdates {
		if hash := hashUpdate(signed); s.index.updateNames[hash] == "" {
			s.holders[hash] |= slot
		}
	}
	for _, received := range page.Entries {
		var entry registry.Entry
		if received.Checkpoint == nil || codec.Decode(received.Entry, &entry) != nil {
			continue
		}
		s.archiveOwners |= slot
		for _, signed := range entry.Updates {
			hash := hashUpdate(signed)
			if s.index.updateNames[hash] != "" {
				continue
			}
			s.holders[hash] |= slot
			if s.logSizes[hash] == 0 && s.admin.hasCurrentSignature(signed) && s.admin.mesh.Genesis.Anchor.IsAuthentic(signed, new(registry.Update)) {
				s.logSizes[hash] = received.Checkpoint.Size
			}
		}
	}
	return nil
}

// removeCheckedUpdates leaves in s.logSizes what the longest checked log lacks. It fails while a disk that may have those awaits its check.
func (s *archiveSurvey) removeCheckedUpdates(ctx context.Context, statuses []statusReply) error {
	if err := checkSingleView(statuses); err != nil {
		return err
	}
	checked := slices.DeleteFunc(slices.Clone(statuses), func(status statusReply) bool { return status.response.LogUnchecked })
	if len(checked) > 0 {
		state, err := s.admin.withLogSource(findLongestLog(checked).node).fetchState(ctx)
		if err != nil {
			return err
		}
		for _, update := range state.ListUpdates() {
			delete(s.logSizes, formatUpdateHash(update.Hash))
		}
	}
	if len(s.logSizes) == 0 {
		return nil
	}
	minLogSize := slices.Min(slices.Collect(maps.Values(s.logSizes)))
	for _, status := range statuses {
		if response := status.response; response.LogUnchecked && !response.KnownStale && response.Checkpoint.GetSize() >= minLogSize {
			return fmt.Errorf("no peer has checked the disk of %s, and %d updates of received-updates/ are in no checked log", status.node, len(s.logSizes))
		}
	}
	return nil
}

func (s *archiveSurvey) checkConfirmed(confirmed []topology.NodeID) error {
	var confirmedSlots, disputedSlots bitset.Set
	for _, owner := range s.listOwners(s.archiveOwners) {
		if slices.Contains(confirmed, owner) {
			confirmedSlots |= bitset.Only(s.admin.layout.Slot(owner))
		}
	}
	disputedCount := 0
	for hash := range s.logSizes {
		if s.holders[hash]&confirmedSlots == 0 {
			disputedCount, disputedSlots = disputedCount+1, disputedSlots|s.holders[hash]
		}
	}
	if disputedCount == 0 {
		return nil
	}
	nodes := s.listOwners(disputedSlots)
	return fmt.Errorf("%w: received-updates/ of %v has %d updates that the journal, the checked logs and more other owners lack; "+
		"if those nodes' files are from a rehearsal, move their data/ and received-updates/ away, and start them again; "+
		"if the other owners were rolled back or replaced, merge the other journals, or pass --confirm-log %s", errDisputedUpdates, nodes, disputedCount, nodes[0])
}

func (s *archiveSurvey) listOwners(slots bitset.Set) []topology.NodeID {
	return slices.DeleteFunc(s.admin.listOwners(topology.RegistryGroup), func(owner topology.NodeID) bool { return !slots.Has(s.admin.layout.Slot(owner)) })
}

// withJournalCopy returns an Admin whose journal is a copy in the empty directory.
func (a *Admin) withJournalCopy(directory string) (*Admin, error) {
	files, err := a.listJournalFiles()
	if err == nil && len(files) > 0 {
		err = os.CopyFS(directory, os.DirFS(a.getJournalDirectory()))
	}
	return &Admin{Observer: a.Observer, mesh: a.mesh, identity: a.identity, journalDirectory: directory}, err
}
