package admin

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// FetchRegistry reads the registry, and completes the journal from its log. The
// result includes every update that was stored before the call.
func (a *Admin) FetchRegistry(ctx context.Context) (*registry.State, error) {
	index, journalErr := a.Journal.ReadIndex()
	state, err := a.FetchState(ctx)
	if err != nil {
		return nil, err
	}
	if a.IsReader {
		return state, nil
	}
	if journalErr == nil {
		journalErr = a.reconcileJournal(ctx, index, state)
	}
	// A read still works during an incident, or with a read-only admin directory.
	if journalErr != nil {
		a.ReportProgress("warning: %v", journalErr)
	}
	return state, nil
}

// FetchState is FetchRegistry without the journal.
func (a *Admin) FetchState(ctx context.Context) (*registry.State, error) {
	state, err := a.fetchInitialState(ctx)
	if err != nil {
		return nil, err
	}
	return state, a.SyncRegistry(ctx, state)
}

// CheckNotRolledBack precedes an update that does not go through Apply. An entry in a
// rolled-back log would conflict with a later disk that has survived.
func (a *Admin) CheckNotRolledBack(ctx context.Context) error {
	index, err := a.Journal.ReadIndex()
	if err != nil {
		return err
	}
	state, err := a.FetchState(ctx)
	if err != nil {
		return err
	}
	return a.reconcileJournal(ctx, index, state)
}

// SyncWithJournal is SyncRegistry that also gives the journal and the log each
// what only the other has. It returns the lost updates that conflict with the log.
func (a *Admin) SyncWithJournal(ctx context.Context, state *registry.State) ([]SkippedEntry, error) {
	index, err := a.Journal.ReadIndex()
	if err != nil {
		return nil, err
	}
	if err := a.SyncRegistry(ctx, state); err != nil {
		return nil, err
	}
	if err := a.reconcileJournal(ctx, index, state); err != nil {
		return nil, err
	}
	if err := a.importLostProofs(ctx, index, state); err != nil {
		return nil, err
	}
	skipped, err := a.replayLostUpdates(ctx, index, state)
	if err != nil {
		return nil, err
	}
	if err := a.pruneRetiredEpochs(ctx, index, state); err != nil {
		return nil, err
	}
	return skipped, a.logLostUpdates(ctx, index, state, skipped)
}

// SyncRegistry appends the entries that state lacks.
func (a *Admin) SyncRegistry(ctx context.Context, state *registry.State) error {
	for progress := time.Tick(meshclient.ProgressInterval); ; {
		page, err := a.ReadLogPage(ctx, state.Size())
		if err != nil {
			return err
		}
		if err := AppendEntries(state, page.Entries); err != nil {
			return err
		}
		local, remote := state.Checkpoint(), page.Checkpoint
		if local.Size < remote.GetSize() && len(page.Entries) > 0 {
			select {
			case <-progress:
				a.ReportProgress("Read %d of %d registry entries.", local.Size, remote.GetSize())
			default:
			}
			continue
		}
		if !bytes.Equal(local.Head[:], remote.GetHeadHash()) {
			return fmt.Errorf("the registry log has head %x at size %d, expected %x at size %d; %s",
				remote.GetHeadHash(), remote.GetSize(), local.Head, local.Size, a.describeGenesisMismatch(ctx))
		}
		return nil
	}
}

// ReadLogPage returns entries from startIndex on, after a majority read of the log unless a.logSource is set.
func (a *Admin) ReadLogPage(ctx context.Context, startIndex uint64) (*qcmeshv1.ReadRegistryLogResponse, error) {
	request, nodes := &qcmeshv1.ReadRegistryLogRequest{StartIndex: startIndex}, a.ListOwners(topology.RegistryGroup)
	firstSlot := a.lastLogSlot.Load()
	nodes = slices.Concat(nodes[firstSlot:], nodes[:firstSlot])
	if a.logSource != nil {
		request.Local, nodes = true, []topology.NodeID{*a.logSource}
	}
	read := meshclient.NodeClient.ReadRegistryLog
	if a.isClient {
		read = meshclient.NodeClient.ReadExportedLog
	}
	page := meshclient.FetchFirstReply(ctx, &a.Observer, nodes, read, request)
	if page.Err != nil {
		return nil, fmt.Errorf("read the registry log: %w", page.Err)
	}
	a.lastLogSlot.Store(int64(a.Layout.Slot(page.Node)))
	return page.Response, nil
}

func AppendEntries(state *registry.State, entries [][]byte) error {
	for _, entry := range entries {
		if err := state.Append(entry); err != nil {
			return fmt.Errorf("decode registry log entry %d: %w", state.Size(), err)
		}
	}
	return nil
}

// Apply validates the whole of update, then applies what is new in it, and
// returns once that is stored. After any other failure than validation, a part
// of it may be or become applied; applying it again completes it.
func (a *Admin) Apply(ctx context.Context, update *registry.Update) (warnings []string, err error) {
	return a.ApplyAfterReview(ctx, update, nil)
}

// ApplyAfterReview is Apply that signs update only if review, unless it is nil, accepts its effects.
func (a *Admin) ApplyAfterReview(ctx context.Context, update *registry.Update, review func(*registryfile.Effects) error) (warnings []string, err error) {
	state, err := a.fetchRegistryForUpdate(ctx, update)
	if err != nil {
		return nil, err
	}
	if err := a.CheckAuthorityCurrent(state); err != nil {
		return nil, err
	}
	parts, warnings, err := registryfile.Plan(state, update, review)
	if err != nil {
		return nil, err
	}
	if err := a.waitForFirstStarts(ctx, state, update); err != nil {
		return nil, err
	}
	for index, part := range parts {
		signed := a.Mesh.Authority.Sign(part)
		if err := a.Journal.AppendUpdate(state.Size(), index, signed); err != nil {
			return nil, fmt.Errorf("write the authority's journal: %w", err)
		}
		request := &qcmeshv1.ApplyUpdateRequest{SignedUpdate: signed}
		if len(part.Committees) > 0 { // The review's verdict on epoch numbers holds only until the next restore.
			request.MaxRestoreId = new(state.Groups.GetRestoreID(topology.RegistryGroup))
		}
		if err := a.sendUpdateRequest(ctx, request); err != nil {
			return nil, fmt.Errorf("update part %d of %d is not confirmed (it is safe to run the command again): %w", index+1, len(parts), err)
		}
		if len(parts) > 1 {
			a.ReportProgress("Stored part %d of %d.", index+1, len(parts))
		}
	}
	skipped, err := a.SyncWithJournal(ctx, state)
	if err != nil {
		return nil, fmt.Errorf("the update is stored, but not confirmed in the journal (it is safe to run the command again): %w", err)
	}
	for _, entry := range skipped {
		warnings = append(warnings, entry.Describe())
	}
	return warnings, checkNotRestored(state, parts)
}

func (a *Admin) CheckAuthorityCurrent(state *registry.State) error {
	if err := a.Mesh.Authority.Chain.CheckExtends(state.GetAuthorityChain()); err != nil {
		return fmt.Errorf("the admin directory is out of date; use its newest copy, or finish an interrupted `qcmesh authority enroll`: %w", err)
	}
	return nil
}

// checkNotRestored fails if a concurrent restore has sealed an epoch that parts register.
func checkNotRestored(state *registry.State, parts []*registry.Update) error {
	for _, part := range parts {
		for _, committee := range part.Committees {
			if epoch := state.FindEpoch(committee.Name, committee.Epoch); !committee.Restored && (epoch == nil || epoch.IsRestored()) {
				return fmt.Errorf("the update was stored, but a concurrent restore has sealed committee %q epoch %d; register a new epoch", committee.Name, committee.Epoch)
			}
		}
	}
	return nil
}

// fetchRegistryForUpdate fails if update could reopen an epoch that a rollback erased.
func (a *Admin) fetchRegistryForUpdate(ctx context.Context, update *registry.Update) (*registry.State, error) {
	state, err := a.fetchInitialState(ctx)
	if err != nil {
		return nil, err
	}
	skipped, err := a.SyncWithJournal(ctx, state)
	if err != nil {
		return nil, err
	}
	return state, a.checkRegistrations(state, update, skipped)
}

func (a *Admin) SendUpdate(ctx context.Context, signed authority.Signed) error {
	return a.sendUpdateRequest(ctx, &qcmeshv1.ApplyUpdateRequest{SignedUpdate: signed})
}

func (a *Admin) sendUpdateRequest(ctx context.Context, request *qcmeshv1.ApplyUpdateRequest) error {
	return meshclient.CallUntilStored(ctx, &a.Observer, meshclient.NodeClient.ApplyUpdate, request)
}

// PreviewUpdate validates update, and returns what Apply would change. It signs nothing.
func (a *Admin) PreviewUpdate(ctx context.Context, update *registry.Update) (effects *registryfile.Effects, warnings []string, err error) {
	state, err := a.FetchRegistry(ctx)
	if err != nil {
		return nil, nil, err
	}
	_, warnings, err = registryfile.Plan(state, update, func(planned *registryfile.Effects) error {
		effects = planned
		return nil
	})
	return effects, warnings, err
}

// getSettingsPath returns the config.json that a command reads in meshDirectory.
func getSettingsPath(meshDirectory string) string {
	if meshdirectory.HasAdminDirectory(meshDirectory) {
		return filepath.Join(meshdirectory.GetAdminDirectory(meshDirectory), config.SettingsFile)
	}
	return filepath.Join(meshdirectory.GetClientDirectory(meshDirectory), config.SettingsFile)
}

// describeGenesisMismatch names the settings that can make a correct registry log fail its check, because its hash chain starts from them.
func (a *Admin) describeGenesisMismatch(ctx context.Context) string {
	path, local := getSettingsPath(a.Mesh.Directory), a.Mesh.Genesis
	switch remote, err := a.FetchTopology(ctx); {
	case err == nil && remote.Mesh != local.Anchor.Mesh:
		return fmt.Sprintf(`"mesh" in %s is %q, but the nodes have %q`, path, local.Anchor.Mesh, remote.Mesh)
	case err == nil && int(remote.Replicas) != local.Replicas && remote.GrowthStep == 0:
		return fmt.Sprintf(`"replicas" in %s is %d, but the nodes have %d`, path, local.Replicas, remote.Replicas)
	}
	return fmt.Sprintf(`the log starts from "authorityPublicKey", "recoveryPublicKey" and "initialGroupCount", so check that %s has the nodes' values`, path)
}
