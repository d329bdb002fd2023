package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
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
	// The book may be an abandoned one, which must not keep the proofs from the mesh.
	var bookErr error
	if result.AddressBookVersion, err = mesh.ImportAddressBook(b.signedBook); err != nil {
		bookErr = fmt.Errorf("the journal has the backup's updates and proofs, but %s is not adopted: %w", filepath.Join(b.directory, config.AddressBookFile), err)
	}
	result.NextSteps, err = applyJournal(ctx, mesh.Mesh.Directory, mesh.Options)
	result.NextSteps = append(result.NextSteps, b.listLostNodeRevocations(&mesh.Mesh.AddressBook)...)
	return result, errors.Join(bookErr, err)
}

// applyJournal gives a running mesh the facts that only the journal has, or returns the steps that will.
func applyJournal(ctx context.Context, meshDirectory string, options meshclient.Options) (nextSteps []string, err error) {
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
	if err == nil {
		skipped, err = a.SyncWithJournal(ctx, state)
	}
	if errors.Is(err, journal.ErrRolledBack) {
		return []string{err.Error()}, nil
	} else if err != nil {
		return nil, fmt.Errorf("the mesh may lack the backup's updates and proofs (it is safe to run the command again): %w", err)
	}
	nextSteps = []string{}
	if len(state.Barriers.List()) > 0 {
		nextSteps = append(nextSteps, "a registry change is pending: start the groups that `qcmesh status` names, and run this command again")
	}
	if slices.ContainsFunc(statuses, func(status meshclient.StatusReply) bool {
		return status.Err == nil && status.Response.AddressBookVersion < a.Mesh.AddressBook.Version
	}) {
		nextSteps = append(nextSteps, "nodes have an older address book: run `qcmesh topology activate`")
	}
	return nextSteps, admin.CheckSkippedResolved(skipped)
}
