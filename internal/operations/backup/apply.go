package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// ImportResult is the effect of Import.
type ImportResult struct {
	ImportCounts
	AddressBookVersion uint64 `json:"addressBookVersion,string"`
	// NextSteps says what is still to run before the mesh has all of the backup. It is empty if the mesh has it.
	NextSteps []string `json:"nextSteps"`
}

// Import adds the updates and proofs of all logs to the journal of mesh, and adopts the address book if it is newer. If the
// registry group is ready, it then gives the mesh what that lacks. It can be repeated. See ImportLog for acceptsSuperseded.
func (b *Backup) Import(ctx context.Context, mesh *membership.Manager, acceptsSuperseded bool) (result ImportResult, err error) {
	for index, log := range b.manifest.Logs {
		counts, err := ImportLog(mesh.Admin, log.getPrefix(b.directory), b.histories[index].State, acceptsSuperseded)
		if err != nil {
			return result, err
		}
		result.UpdateCount += counts.UpdateCount
		result.ProofCount += counts.ProofCount
	}
	// A failure of the book must not keep the proofs from the mesh.
	bookErr := b.importAddressBook(ctx, mesh)
	result.AddressBookVersion = mesh.Mesh.AddressBook.Version
	result.NextSteps, err = b.applyJournal(ctx, mesh.Mesh.Directory, mesh.Options)
	result.NextSteps = append(result.NextSteps, b.listLostNodeRevocations(&mesh.Mesh.AddressBook)...)
	return result, errors.Join(bookErr, err)
}

// importAddressBook adds the backup's book to b.abandonedBooks instead if the mesh has continued without it. Its
// retirements, groups and keys would displace those in use.
func (b *Backup) importAddressBook(ctx context.Context, mesh *membership.Manager) error {
	path := filepath.Join(b.directory, config.AddressBookFile)
	isAbandoned, err := b.isAddressBookAbandoned(ctx, mesh)
	if isAbandoned {
		mesh.ReportProgress("warning: ignoring %s, because the mesh has continued without it after a rollback", path)
		b.abandonedBooks[path] = b.book
		return nil
	}
	if err == nil {
		_, err = mesh.ImportAddressBook(b.signedBook)
	}
	if err != nil {
		return fmt.Errorf("the journal has the backup's updates and proofs, but %s is not adopted: %w", path, err)
	}
	return nil
}

// isAddressBookAbandoned reports whether the admin directory lacks a part of the backup's book, and either its
// journal has a restore of the registry group that the backup has not seen, or that group is ready without the book.
func (b *Backup) isAddressBookAbandoned(ctx context.Context, mesh *membership.Manager) (bool, error) {
	own := &mesh.Mesh.AddressBook
	if !topology.IsSameGeneration(own.Version, b.book.Version) || own.Version >= b.book.Version && own.Includes(b.book) {
		return false, nil
	}
	restoreID, err := mesh.Journal.FindLastRestoreID(topology.RegistryGroup)
	if err != nil || restoreID > b.getCurrentHistory().State.Groups.GetRestoreID(topology.RegistryGroup) {
		return err == nil, err
	}
	a, err := admin.OpenWithoutAuthorityKey(mesh.Mesh.Directory)
	if err != nil {
		return false, nil //nolint:nilerr // applyJournal reports it.
	}
	defer a.Close()
	a.Options = mesh.Options
	return hasContinuedWithout(ctx, &a.Observer, a.ListOwners(topology.RegistryGroup), b.book.Version), nil
}

// applyJournal gives a running mesh the facts that only the journal has, or returns the steps that will.
func (b *Backup) applyJournal(ctx context.Context, meshDirectory string, options meshclient.Options) (nextSteps []string, err error) {
	a, err := admin.Open(meshDirectory)
	if err != nil { // In a disaster, the import precedes the replacement of a lost key or identity.
		return []string{fmt.Sprintf("the admin directory is unusable (%v): repair it, and run this command again", err)}, nil
	}
	defer a.Close()
	a.Options = options
	statuses := a.FetchStatuses(ctx, a.ListOwners(topology.RegistryGroup))
	if len(a.ListGroupsWithMajority(statuses, (*qcmeshv1.GetStatusResponse).GetReady)) == 0 {
		return []string{"group 0 has no ready majority: run `qcmesh restore` if it needs one, and otherwise this command again once it is ready"}, nil
	}
	state, err := a.FetchState(ctx)
	if err == nil {
		err = a.CheckAuthorityCurrent(state)
	}
	var skipped []admin.SkippedEntry
	var earlierSize uint64
	if err == nil {
		earlierSize = state.Size()
		skipped, err = a.SyncWithJournal(ctx, state)
	}
	nextSteps = []string{}
	if err == nil {
		var path string
		if path, err = restore.New(membership.New(a)).RefreshSuccessors(ctx, state, earlierSize); path != "" {
			nextSteps = append(nextSteps, fmt.Sprintf("the import has changed the successor epochs: check %s again, and apply it", path))
		}
	}
	if errors.Is(err, journal.ErrRolledBack) {
		return []string{err.Error()}, nil
	} else if err != nil {
		return nil, fmt.Errorf("the mesh may lack the backup's updates and proofs (it is safe to run the command again): %w", err)
	}
	if names := b.listOutdatedCommittees(state); len(names) > 0 {
		nextSteps = append(nextSteps, fmt.Sprintf("the successor epochs of %q have continued committees that the backup has ended or changed: "+
			"unless you intended that, seal those epochs, and register the right members", names))
	}
	if len(state.Barriers.List()) > 0 {
		nextSteps = append(nextSteps, "a registry change is pending: start the groups that `qcmesh status` names, and run this command again")
	}
	return nextSteps, admin.CheckSkippedResolved(skipped)
}

// listOutdatedCommittees returns those whose open epoch in state repeats an earlier definition, although an abandoned log has changed or ended the committee.
func (b *Backup) listOutdatedCommittees(state *registry.State) (names []string) {
	for _, history := range b.histories {
		abandoned := history.State
		if abandoned.Size() <= state.Size() && state.CheckpointAt(abandoned.Size()) == abandoned.Checkpoint() {
			continue
		}
		for _, name := range abandoned.Epochs.ListCommittees() {
			numbers := state.Epochs.ListEpochNumbers(name)
			if len(numbers) == 0 {
				continue
			}
			lost, current := abandoned.FindEpoch(name, slices.Max(abandoned.Epochs.ListEpochNumbers(name))), state.FindEpoch(name, slices.Max(numbers))
			if current.Number <= lost.Number || current.IsSealed(registry.AllRounds) {
				continue
			}
			hasCurrentDefinition := func(number uint64) bool {
				earlier := abandoned.FindEpoch(name, number)
				return earlier.Threshold == current.Threshold && slices.Equal(earlier.Members, current.Members)
			}
			isEnded := lost.IsSealed(registry.AllRounds) && !lost.IsRestored() || abandoned.HasEndRecord(lost)
			if isEnded || !hasCurrentDefinition(lost.Number) && slices.ContainsFunc(abandoned.Epochs.ListEpochNumbers(name), hasCurrentDefinition) {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
