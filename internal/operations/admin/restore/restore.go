// Package restore activates groups that may have lost acknowledged records.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	"github.com/wilhaven/qcmesh/internal/operations/admin/evidence"
	"github.com/wilhaven/qcmesh/internal/operations/admin/journal"
	"github.com/wilhaven/qcmesh/internal/operations/admin/logreader"
	"github.com/wilhaven/qcmesh/internal/operations/admin/membership"
	"github.com/wilhaven/qcmesh/internal/operations/admin/registryclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// Restorer plans and runs restores.
type Restorer struct {
	connection *connection.Connection
	mesh       *meshdirectory.Mesh
	journal    *journal.Journal
	log        *logreader.Reader
	registry   *registryclient.Client
	publisher  *membership.Publisher
	topology   *membership.Manager
}

// New contacts no node.
func New(c *connection.Connection, mesh *meshdirectory.Mesh, updates *journal.Journal, log *logreader.Reader, client *registryclient.Client, publisher *membership.Publisher, groups *membership.Manager) *Restorer {
	return &Restorer{connection: c, mesh: mesh, journal: updates, log: log, registry: client, publisher: publisher, topology: groups}
}

// Options select what Restore does. It always includes the groups that
// wait for a restore, because they would block the barrier of the others.
type Options struct {
	Groups    []topology.GroupID
	AllGroups bool
	// Replaced lists nodes that will never run again on their current disks.
	Replaced []topology.NodeID
	// ConfirmedStopped lists replaced nodes whose old machines are off.
	ConfirmedStopped []topology.NodeID
	// Evidence holds exported proofs that the backup may lack.
	Evidence []*certificate.Evidence
	// DryRun returns the planned result, and does not change the mesh.
	DryRun bool
	// Review, unless it is nil, gets the planned result before the first permanent step. Its error ends the restore.
	Review func(*Result) error
}

var errPlanOutdated = errors.New("the registry has changed since the restore showed its effect; its groups hold until you run it again")

// Restore activates groups that may have lost acknowledged records, after it has
// sealed every committee epoch that they served. An interrupted Restore leaves
// the groups on hold, and can run again. With ErrUpdateLost it also returns a result.
func (r *Restorer) Restore(ctx context.Context, options Options) (*Result, error) {
	for _, proof := range options.Evidence {
		if err := evidence.CheckProof(proof, r.mesh.Authority.Mesh); err != nil {
			return nil, fmt.Errorf("evidence against %s: %w", proof.PublicKey, err)
		}
	}
	statuses := r.connection.FetchStatuses(ctx, r.connection.ListNodes())
	groups, err := r.selectRestoreGroups(statuses, options)
	if err != nil {
		return nil, err
	}
	if err := r.checkRestoreParticipants(statuses, groups, options.Replaced); err != nil {
		return nil, err
	}
	if err := r.checkReplacedMachines(groups, options.ConfirmedStopped); err != nil {
		return nil, err
	}
	nodes, checkLogs := connection.ListAnswering(statuses), connection.CheckSingleView
	if !options.DryRun {
		r.publisher.PublishAddressBook(ctx) // The backup may predate a topology change, without which the log cannot spread.
		if err := r.publisher.WaitForAddressBook(ctx, nodes); err != nil {
			return nil, err
		}
		r.connection.ReportProgress("Waiting for the longest registry log to reach every node.")
		checkLogs = connection.NewLogTarget().CheckReached
	}
	if err := r.connection.WaitUntil(ctx, func() error {
		statuses = r.connection.FetchStatuses(ctx, nodes)
		return checkLogs(statuses)
	}); err != nil {
		return nil, err
	}
	plan, err := r.planRestore(ctx, statuses, groups, options.Evidence)
	if err != nil {
		return nil, err
	}
	if options.DryRun {
		return &plan.Result, nil
	}
	if options.Review != nil {
		if err := options.Review(&plan.Result); err != nil {
			return nil, err
		}
	}
	if err = r.executeRestore(ctx, plan, nodes, options); err != nil && !errors.Is(err, registryclient.ErrUpdateLost) {
		return nil, err
	}
	return &plan.Result, err
}

func (r *Restorer) executeRestore(ctx context.Context, plan *restorePlan, nodes []topology.NodeID, options Options) error {
	// After an interruption, the log would otherwise make the skipped one of two such entries look rejected.
	if err := r.journal.MarkAmbiguous(plan.ambiguous); err != nil {
		return err
	}
	if err := r.topology.RecordStoppedMachines(ctx, options.ConfirmedStopped); err != nil {
		return err
	}
	r.connection.ReportProgress("Recovering groups %v from their surviving data.", plan.Groups)
	if err := r.beginRestores(ctx, plan.update.Restores, nodes); err != nil {
		return err
	}
	r.connection.ReportProgress("Replaying %d journal entries and importing %d proofs.", len(plan.replayed), len(options.Evidence))
	state, err := r.log.FetchMajorityState(ctx)
	if err != nil {
		return err
	}
	checkScope := func(update *registry.Update) error { return plan.checkScope(state, update) } // The journal may hold an earlier restore.
	if err := plan.replay(r.registry.NewMeshReplayer(ctx, state, checkScope)); err != nil {
		return err
	}
	if err := evidence.ImportProofs(ctx, r.connection, options.Evidence); err != nil {
		return err
	}
	r.connection.ReportProgress("Sealing the groups' committee epochs.")
	if err := r.log.SyncRegistry(ctx, state); err != nil {
		return err
	}
	if err := plan.checkScope(state, plan.update); err != nil {
		return err
	}
	// A lost update does not keep the groups on hold, because its correction needs them.
	_, err = r.registry.SendParts(ctx, state, []*registry.Update{plan.update})
	if err != nil && !errors.Is(err, registryclient.ErrUpdateLost) {
		return err
	}
	return cmp.Or(r.connection.WaitForNodes(ctx, r.listRestoredOwners(plan.update.Restores), connection.CheckVoting), err)
}

// replay repeats with mesh the steps of simulate that precede the last update.
func (p *restorePlan) replay(mesh *registryclient.Replayer) error {
	if err := mesh.DrainRetiredGroups(); err != nil {
		return err
	}
	if _, err := mesh.SealReusedEpochs(p.confirmed); err != nil {
		return err
	}
	skipped, err := mesh.ReplayEntries(p.replayed)
	if len(skipped) > 0 {
		return fmt.Errorf("%s: %w", skipped[0].Describe(), errPlanOutdated)
	}
	return err
}

func (r *Restorer) selectRestoreGroups(statuses []connection.StatusReply, options Options) ([]topology.GroupID, error) {
	groups := r.connection.ListGroups()
	for _, group := range options.Groups {
		if err := r.connection.CheckGroupExists(group); err != nil {
			return nil, err
		}
		if r.connection.IsRetired(group) {
			return nil, fmt.Errorf("group %d is retired, so it has nothing to restore", group)
		}
	}
	// A minority's reports may be outdated, and without that minority the group still decides.
	// Counting known-stale disks would also select a group that is refilling from intact peers.
	waitingCounts := map[topology.GroupID]int{}
	for _, status := range statuses {
		if status.Response.GetNeedsRestore() {
			waitingCounts[r.connection.GetLayout().Group(status.Node)]++
		}
	}
	groups = slices.DeleteFunc(groups, func(group topology.GroupID) bool {
		return !options.AllGroups && !slices.Contains(options.Groups, group) && waitingCounts[group] < r.connection.GetLayout().Majority()
	})
	if len(groups) == 0 {
		return nil, errors.New("no running group waits for a restore with a majority of its owners; start all owners of the restored groups, " +
			"or name the groups with --group or --all, since nodes cannot detect a rollback that includes their anchors and witnesses")
	}
	return groups, nil
}

func (r *Restorer) checkRestoreParticipants(statuses []connection.StatusReply, groups []topology.GroupID, replaced []topology.NodeID) error {
	for _, status := range statuses {
		switch group := r.connection.GetLayout().Group(status.Node); {
		case status.Err == nil:
		case errors.Is(status.Err, connection.ErrRetired):
			return fmt.Errorf("the admin directory is out of date: it does not know that group %d is retired; %s", group, meshdirectory.StaleAdminAdvice)
		case slices.Contains(groups, group):
			return fmt.Errorf("every owner of group %d must run, with an empty disk if necessary, but %s does not answer: %w", group, status.Node, status.Err)
		case slices.Contains(groups, topology.RegistryGroup) && !slices.Contains(replaced, status.Node):
			return fmt.Errorf("%s may hold the longest registry log; start it, or pass --replaced %[1]s if its disk will never be used again: %w", status.Node, status.Err)
		}
	}
	return nil
}

func (r *Restorer) listRestoredOwners(restores []registry.Restore) []topology.NodeID {
	var owners []topology.NodeID
	for _, restore := range restores {
		owners = append(owners, r.connection.ListOwners(restore.Group)...)
	}
	return owners
}

// checkReplacedMachines fails if old machines could still form a majority of one
// of groups. They would not learn of the restore, and would go on accepting
// certificates in the epochs that it seals. That a machine does not answer the
// administrator does not show that it is off.
func (r *Restorer) checkReplacedMachines(groups []topology.GroupID, confirmedStopped []topology.NodeID) error {
	var names []string
	for _, group := range groups {
		unconfirmed := slices.DeleteFunc(r.connection.ListOwners(group), func(id topology.NodeID) bool {
			return !r.connection.GetAddress(id).Keys.MayStillRun || slices.Contains(confirmedStopped, id)
		})
		if len(unconfirmed) >= r.connection.GetLayout().Majority() {
			for _, id := range unconfirmed {
				names = append(names, id.String())
			}
		}
	}
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("the old machines of the replaced nodes %s may still run, and together could accept certificates in the sealed epochs; "+
		"switch them off, and pass --confirm-stopped %s", strings.Join(names, ", "), strings.Join(names, ","))
}
