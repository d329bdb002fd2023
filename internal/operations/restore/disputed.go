package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// errDisputedUpdates reports files in received-updates/ that may be a rehearsal's.
var errDisputedUpdates = errors.New("the journal lacks updates that the registry owners have saved")

// archiveSurvey compares the registry owners' received-updates/ before a restore copies any of them to the journal.
//
// An update is disputed if the journal and the checked logs lack it. It is then a rehearsal's, or another copy of the admin directory
// has sent it, and no number of holders tells which. A replay would make a rehearsal real, and an omission could reopen a real epoch.
type archiveSurvey struct {
	admin   *Restorer
	index   *journal.Index
	updates map[journal.UpdateHash]*archivedUpdate
}

// archivedUpdate is an update that needs a confirmation unless a checked log has it.
type archivedUpdate struct {
	// holders has the slots of the owners with any file of it, and loggers those whose logs have held it.
	holders, loggers bitset.Set
	// logSize is the size of the shortest log that may have it.
	logSize      uint64
	isSuperseded bool
}

// checkDisputedUpdates fails unless each disputed update is in the longest checked log, or one of its holders is in options.ConfirmedLogs.
// It reports whether it has relied on that option.
func (a *Restorer) checkDisputedUpdates(ctx context.Context, statuses []meshclient.StatusReply, options Options) (usesConfirmation bool, err error) {
	index, err := a.Journal.ReadIndex()
	if err != nil {
		return false, err
	}
	s := &archiveSurvey{admin: a, index: index, updates: map[journal.UpdateHash]*archivedUpdate{}}
	if err := a.readReceivedPages(ctx, statuses, s.addPage); err != nil {
		return false, err
	}
	// A concurrent command writes the journal before it sends an update.
	if index, err = a.Journal.ReadIndex(); err != nil {
		return false, err
	}
	for hash, update := range s.updates {
		isConfirmed := slices.ContainsFunc(s.listOwners(update.holders), func(owner topology.NodeID) bool { return slices.Contains(options.ConfirmedLogs, owner) })
		isIgnored := update.isSuperseded && update.loggers.Count() < a.Layout.Majority()
		if isIgnored || isConfirmed || index.UpdateNames[hash] != "" {
			delete(s.updates, hash)
			usesConfirmation = usesConfirmation || isConfirmed
		}
	}
	if len(s.updates) == 0 {
		return usesConfirmation, nil
	}
	nodes := meshclient.ListAnswering(statuses)
	if !options.DryRun { // No peer can check the disk of a node that has moved since the backup without its address.
		if _, err := a.PublishAddressBook(ctx); err != nil {
			return false, err
		}
	}
	if err := a.WaitUntil(ctx, func() error { return s.removeCheckedUpdates(ctx, a.FetchStatuses(ctx, nodes)) }); err != nil {
		return false, errors.Join(err, s.checkUndisputed())
	}
	return usesConfirmation, s.checkUndisputed()
}

// hasFacts is false for the updates that commands send to wait for a barrier or to announce a key. No replay repeats a restore.
func hasFacts(update registry.Update) bool {
	update.Restores = nil
	return !bytes.Equal(codec.Append(nil, &update), codec.Append(nil, new(registry.Update)))
}

// addPage ignores damaged files, which collectReceivedFiles reports.
func (s *archiveSurvey) addPage(owner topology.NodeID, page *qcmeshv1.ListReceivedUpdatesResponse) error {
	slot := bitset.Only(s.admin.Layout.Slot(owner))
	for _, signed := range page.SignedUpdates {
		if update := s.findUpdate(signed); update != nil {
			update.holders |= slot
		}
	}
	for _, received := range page.Entries {
		var entry registry.Entry
		if received.Checkpoint == nil || codec.Decode(received.Entry, &entry) != nil {
			continue
		}
		for _, signed := range entry.Updates {
			if update := s.findUpdate(signed); update != nil {
				update.holders, update.loggers, update.logSize = update.holders|slot, update.loggers|slot, received.Checkpoint.Size
			}
		}
	}
	return nil
}

// findUpdate returns nil unless signed has facts that the journal lacks.
func (s *archiveSurvey) findUpdate(signed authority.Signed) *archivedUpdate {
	hash := journal.HashUpdate(signed)
	if s.updates[hash] == nil && s.index.UpdateNames[hash] == "" {
		var update registry.Update
		if s.admin.Mesh.Genesis.Anchor.Open(signed, &update) == nil && hasFacts(update) {
			s.updates[hash] = &archivedUpdate{logSize: 1, isSuperseded: !s.admin.Mesh.HasCurrentSignature(signed)}
		}
	}
	return s.updates[hash]
}

// removeCheckedUpdates leaves in s.updates what the longest checked log lacks. It fails while a disk that may have those awaits its check.
func (s *archiveSurvey) removeCheckedUpdates(ctx context.Context, statuses []meshclient.StatusReply) error {
	if err := meshclient.CheckSingleView(statuses); err != nil {
		return err
	}
	checked := slices.DeleteFunc(slices.Clone(statuses), func(status meshclient.StatusReply) bool { return status.Response.LogUnchecked })
	if len(checked) > 0 {
		state, err := s.admin.WithLogSource(meshclient.FindLongestLog(checked).Node).FetchState(ctx)
		if err != nil {
			return err
		}
		for _, update := range state.ListUpdates() {
			delete(s.updates, journal.FormatUpdateHash(update.Hash))
		}
	}
	if len(s.updates) == 0 {
		return nil
	}
	minLogSize := uint64(math.MaxUint64)
	for _, update := range s.updates {
		minLogSize = min(minLogSize, update.logSize)
	}
	for _, status := range statuses {
		if s.admin.awaitsCheck(statuses, status) && status.Response.Checkpoint.GetSize() >= minLogSize {
			return fmt.Errorf("no peer has checked the disk of %s, and %d updates of received-updates/ are in no checked log", status.Node, len(s.updates))
		}
	}
	return nil
}

func (s *archiveSurvey) checkUndisputed() error {
	var disputedSlots bitset.Set
	for _, update := range s.updates {
		disputedSlots |= update.holders
	}
	if disputedSlots == 0 {
		return nil
	}
	var names []string
	for _, owner := range s.listOwners(disputedSlots) {
		names = append(names, owner.String())
	}
	return fmt.Errorf("%w: received-updates/ of %v has %d updates that no checked log has; "+
		"if a node's received-updates/ is from a rehearsal, stop the node, move that directory away, and data/ too if it is the rehearsal's, and start it again; "+
		"if another copy of admin/ sent those updates to this mesh, or the journal is old, merge the newest journal, or pass --confirm-log %s",
		errDisputedUpdates, names, len(s.updates), strings.Join(names, ","))
}

func (s *archiveSurvey) listOwners(slots bitset.Set) []topology.NodeID {
	return slices.DeleteFunc(s.admin.ListOwners(topology.RegistryGroup), func(owner topology.NodeID) bool { return !slots.Has(s.admin.Layout.Slot(owner)) })
}

// withJournalCopy returns a copy of a whose journal is a copy in the empty directory.
func (a *Restorer) withJournalCopy(directory string) (*Restorer, error) {
	files, err := a.Journal.ListFiles()
	if err == nil && len(files) > 0 {
		err = os.CopyFS(directory, os.DirFS(a.Journal.Directory))
	}
	copied := &Restorer{a.WithAdmin(a.Clone())}
	copied.Journal = journal.New(directory, a.Mesh.Genesis.Anchor)
	return copied, err
}
