// Package registryclient signs and sends registry updates, and replays those that a rollback erased.
package registryclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	"github.com/wilhaven/qcmesh/internal/operations/admin/journal"
	"github.com/wilhaven/qcmesh/internal/operations/admin/logreader"
	"github.com/wilhaven/qcmesh/internal/operations/admin/markscan"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// Client reads and changes the registry, and keeps the journal consistent with its log.
// Its journal is nil without an admin directory, and it can then only read.
type Client struct {
	connection *connection.Connection
	mesh       *meshdirectory.Mesh
	journal    *journal.Journal
	log        *logreader.Reader
	scanner    *markscan.Scanner
}

// New contacts no node.
func New(c *connection.Connection, mesh *meshdirectory.Mesh, updates *journal.Journal, log *logreader.Reader, scanner *markscan.Scanner) *Client {
	return &Client{connection: c, mesh: mesh, journal: updates, log: log, scanner: scanner}
}

// FetchRegistry reads the registry, and completes the journal from its log. The
// result includes every update that was stored before the call.
func (c *Client) FetchRegistry(ctx context.Context) (*registry.State, error) {
	if c.journal == nil {
		return c.log.FetchMajorityState(ctx)
	}
	index, journalErr := c.journal.ReadIndex()
	state, err := c.log.FetchMajorityState(ctx)
	if err != nil {
		return nil, err
	}
	if journalErr == nil {
		journalErr = c.reconcileJournal(ctx, index, state)
	}
	if journalErr == nil && index.HasUnresolvedLoss() {
		journalErr = fmt.Errorf("%w; the next registry change replays it, or names its conflict", ErrUpdateLost)
	}
	// A read still works during an incident, or with a read-only admin directory.
	if journalErr != nil {
		c.connection.ReportProgress("warning: %v", journalErr)
	}
	return state, nil
}

// syncWithJournal is SyncRegistry that also gives the journal and the log each
// what only the other has. It returns the lost updates that conflict with the log.
func (c *Client) syncWithJournal(ctx context.Context, state *registry.State) ([]SkippedEntry, error) {
	index, err := c.journal.ReadIndex()
	if err != nil {
		return nil, err
	}
	if err := c.log.SyncRegistry(ctx, state); err != nil {
		return nil, err
	}
	if err := c.reconcileJournal(ctx, index, state); err != nil {
		return nil, err
	}
	return c.replayLostUpdates(ctx, index, state)
}

// Apply validates the whole of update, then applies what is new in it, and
// returns once that is stored. After any other failure than validation, a part
// of it may be or become applied; applying it again completes it.
func (c *Client) Apply(ctx context.Context, update *registry.Update) (warnings []string, err error) {
	return c.ApplyAfterReview(ctx, update, nil)
}

// ApplyAfterReview is Apply that signs update only if review, unless it is nil, accepts its effects.
func (c *Client) ApplyAfterReview(ctx context.Context, update *registry.Update, review func(*registryfile.Effects) error) (warnings []string, err error) {
	state, err := c.fetchRegistryForUpdate(ctx, update)
	if err != nil {
		return nil, err
	}
	if err := c.CheckAuthorityCurrent(state); err != nil {
		return nil, err
	}
	parts, warnings, err := registryfile.Plan(state, update, review)
	if err != nil {
		return nil, err
	}
	skipWarnings, err := c.sendPartsWithHorizon(ctx, state, parts)
	return append(warnings, skipWarnings...), err
}

// CheckAuthorityCurrent fails if state has an authority generation that the admin directory lacks.
func (c *Client) CheckAuthorityCurrent(state *registry.State) error {
	if err := c.mesh.Authority.Chain.CheckExtends(state.GetAuthorityChain()); err != nil {
		return fmt.Errorf("the admin directory is out of date; use its newest copy, or finish an interrupted `qcmesh authority enroll`: %w", err)
	}
	return nil
}

// SendParts journals, sends and confirms parts, which must be valid after state.
func (c *Client) SendParts(ctx context.Context, state *registry.State, parts []*registry.Update) (warnings []string, err error) {
	var attempts []journal.Attempt
	for index, part := range parts {
		signed := c.mesh.Authority.Sign(part)
		attempt, err := c.journal.AppendAttempt(state.Size(), index, signed)
		if err != nil {
			return nil, fmt.Errorf("write the authority's journal: %w", err)
		}
		attempts = append(attempts, attempt)
		if err := c.SendUpdate(ctx, signed); err != nil {
			if connection.IsPermanent(err) {
				err = errors.Join(err, c.markIfRejected(ctx, state, part, attempt))
			} else if ctx.Err() == nil { // A verifier does not answer before the update's barrier has ended.
				err = fmt.Errorf("%w; the update needs a majority of each affected group, which `qcmesh status` shows", err)
			}
			return nil, fmt.Errorf("update part %d of %d is not confirmed (it is safe to run the command again): %w", index+1, len(parts), err)
		}
		if len(parts) > 1 {
			c.connection.ReportProgress("Stored part %d of %d.", index+1, len(parts))
		}
	}
	skipped, err := c.syncWithJournal(ctx, state)
	if err != nil {
		return nil, fmt.Errorf("the update is stored, but not confirmed in the journal (it is safe to run the command again): %w", err)
	}
	for _, attempt := range attempts {
		attempt.RemoveMarker()
	}
	if err := c.checkSkippedResolved(skipped); err != nil {
		return nil, fmt.Errorf("this change is stored, but %w", err)
	}
	for _, entry := range skipped {
		warnings = append(warnings, entry.Describe())
	}
	return warnings, nil
}

// fetchRegistryForUpdate fails if update could reopen an epoch that a rollback erased.
func (c *Client) fetchRegistryForUpdate(ctx context.Context, update *registry.Update) (*registry.State, error) {
	state, err := c.log.FetchBaseState(ctx)
	if err != nil {
		return nil, err
	}
	skipped, err := c.syncWithJournal(ctx, state)
	if err != nil {
		return nil, err
	}
	return state, c.checkRegistrations(update, skipped)
}

// SendUpdate returns once the registry has stored signed. It does not write the journal.
func (c *Client) SendUpdate(ctx context.Context, signed authority.Signed) error {
	request := &qcmeshv1.ApplyUpdateRequest{SignedUpdate: signed}
	_, err := connection.CallAny(ctx, c.connection, c.connection.ListOwners(topology.RegistryGroup), connection.NodeClient.ApplyUpdate, request)
	return err
}

func (c *Client) reconcileJournal(ctx context.Context, index *journal.Index, state *registry.State) error {
	return c.journal.Reconcile(index, state, c.log.NewUpdateFetcher(ctx, state))
}

// markIfRejected keeps restores from replaying update if it contradicts the mesh's registry
// log. That log has then never held it, so its parents and seals are not facts.
func (c *Client) markIfRejected(ctx context.Context, state *registry.State, update *registry.Update, attempt journal.Attempt) error {
	if err := c.log.SyncRegistry(ctx, state); err != nil {
		return err
	}
	if _, err := state.CheckUpdate(update); err == nil {
		return nil
	}
	return attempt.MarkRejected()
}

// FetchRegistryForGroups also checks that every registered group has addresses.
func (c *Client) FetchRegistryForGroups(ctx context.Context) (*registry.State, error) {
	state, err := c.FetchRegistry(ctx)
	if groupCount := c.connection.GetGroupCount(); err == nil && state.GroupCount() > groupCount {
		return nil, fmt.Errorf("the admin directory is out of date: it has %d groups, and the registry has %d; %s",
			groupCount, state.GroupCount(), meshdirectory.StaleAdminAdvice)
	}
	return state, err
}

// PreviewUpdate validates update, and returns what Apply would change. It signs nothing.
func (c *Client) PreviewUpdate(ctx context.Context, update *registry.Update) (effects *registryfile.Effects, warnings []string, err error) {
	state, err := c.FetchRegistry(ctx)
	if err != nil {
		return nil, nil, err
	}
	_, warnings, err = registryfile.Plan(state, update, func(planned *registryfile.Effects) error {
		effects = planned
		return nil
	})
	return effects, warnings, err
}
