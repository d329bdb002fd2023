package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// errDisputedUpdates reports files in received-updates/ that may be a rehearsal's.
var errDisputedUpdates = errors.New("the registry owners disagree about this mesh's updates")

// archiveSurvey compares the registry owners' received-updates/ before a restore copies any of them to the journal.
//
// An owner saves an update before it votes for it, so a majority has each chosen one. An update is disputed if some owners have
// a file of it, but more owners have other files or a log, and no file of it. It is then a rehearsal's, or the others were rolled back,
// or only the owner that received it has saved it. Only the operator can tell: a replay would make a rehearsal real, and an omission could reopen a real epoch.
type archiveSurvey struct {
	admin *Admin
	index *journalIndex
	// holders has the slots of the owners with any file of each update that the journal lacks.
	holders map[updateHash]bitset.Set
	// logSizes has the size of the shortest log that may have the update, for those of holders that a restore would replay.
	logSizes map[updateHash]uint64
	// nonemptyOwners has the slots of the owners with an update file, an entry file or a log entry.
	nonemptyOwners bitset.Set
}

// checkDisputedUpdates fails unless each disputed update is in the longest checked log, or one of its holders is in options.ConfirmedLogs.
// It reports whether it has relied on that option.
func (a *Admin) checkDisputedUpdates(ctx context.Context, statuses []statusReply, options RestoreOptions) (usesConfirmation bool, err error) {
	index, err := a.readJournalIndex()
	if err != nil {
		return false, err
	}
	s := &archiveSurvey{admin: a, index: index, holders: map[updateHash]bitset.Set{}, logSizes: map[updateHash]uint64{}}
	if err := a.readReceivedPages(ctx, statuses, s.addPage); err != nil {
		return false, err
	}
	var confirmedSlots bitset.Set
	for _, owner := range a.listOwners(topology.RegistryGroup) {
		slot := bitset.Only(a.layout.Slot(owner))
		if findStatus(statuses, owner).response.GetCheckpoint().GetSize() > 0 { // An earlier release may have left it no files.
			s.nonemptyOwners |= slot
		}
		if slices.Contains(options.ConfirmedLogs, owner) {
			confirmedSlots |= slot
		}
	}
	for hash, holders := range s.holders {
		if s.logSizes[hash] == 0 || (s.nonemptyOwners&^holders).Count() <= holders.Count() {
			delete(s.logSizes, hash)
		} else if holders&confirmedSlots != 0 {
			delete(s.logSizes, hash)
			usesConfirmation = true
		}
	}
	if len(s.logSizes) == 0 {
		return usesConfirmation, nil
	}
	nodes := listAnswering(statuses)
	if !options.DryRun { // No peer can check the disk of a node that has moved since the backup without its address.
		if _, err := a.publishAddressBook(ctx); err != nil {
			return false, err
		}
	}
	if err := a.waitUntil(ctx, func() error { return s.removeCheckedUpdates(ctx, a.fetchStatuses(ctx, nodes)) }); err != nil {
		return false, errors.Join(err, s.checkUndisputed())
	}
	return usesConfirmation, s.checkUndisputed()
}

// isReplayable reports whether signed could add a fact to the registry. Commands also send updates that only wait for a barrier
// or announce a key. Those are in no journal, and may be in no log. A restore reports superseded signatures instead of replaying them.
func (s *archiveSurvey) isReplayable(signed authority.Signed) bool {
	var update registry.Update
	if !s.admin.hasCurrentSignature(signed) || s.admin.mesh.Genesis.Anchor.Open(signed, &update) != nil {
		return false
	}
	update.Restores = nil
	return !bytes.Equal(codec.Append(nil, &update), codec.Append(nil, new(registry.Update)))
}

// addPage ignores damaged files and superseded signatures, which collectReceivedFiles reports.
func (s *archiveSurvey) addPage(owner topology.NodeID, page *qcmeshv1.ListReceivedUpdatesResponse) error {
	slot := bitset.Only(s.admin.layout.Slot(owner))
	for _, signed := range page.SignedUpdates {
		s.nonemptyOwners |= slot
		if hash := hashUpdate(signed); s.index.updateNames[hash] == "" {
			s.holders[hash] |= slot
			if s.logSizes[hash] == 0 && s.isReplayable(signed) {
				s.logSizes[hash] = 1
			}
		}
	}
	for _, received := range page.Entries {
		var entry registry.Entry
		if received.Checkpoint == nil || codec.Decode(received.Entry, &entry) != nil {
			continue
		}
		s.nonemptyOwners |= slot
		for _, signed := range entry.Updates {
			hash := hashUpdate(signed)
			if s.index.updateNames[hash] != "" {
				continue
			}
			s.holders[hash] |= slot
			if s.logSizes[hash] <= 1 && s.admin.hasCurrentSignature(signed) && s.admin.mesh.Genesis.Anchor.IsAuthentic(signed, new(registry.Update)) {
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

func (s *archiveSurvey) checkUndisputed() error {
	var disputedSlots bitset.Set
	for hash := range s.logSizes {
		disputedSlots |= s.holders[hash]
	}
	if disputedSlots == 0 {
		return nil
	}
	var names []string
	for _, owner := range s.listOwners(disputedSlots) {
		names = append(names, owner.String())
	}
	return fmt.Errorf("%w: received-updates/ of %v has %d updates that the journal, the checked logs and more other owners lack; "+
		"if a node's received-updates/ is from a rehearsal, stop the node, move that directory away, and data/ too if it is the rehearsal's, and start it again; "+
		"if an interrupted restore or another copy of admin/ sent those updates to this mesh, or the journal is old, merge the newest journal, or pass --confirm-log %s",
		errDisputedUpdates, names, len(s.logSizes), strings.Join(names, ","))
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
