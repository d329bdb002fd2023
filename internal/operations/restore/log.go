package restore

import (
	"context"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// errUnprovenLog reports a longest registry log that may be a rehearsal's.
var errUnprovenLog = meshclient.FinalError("nothing shows that the longest registry log is this mesh's")

// logApprover decides which registry log a restore may continue. That is the longest, if a node has it as a checked log.
// A log that only stale or unvouched disks have may be the latest backup's or a rehearsal's, so its updates need a trace outside data/.
type logApprover struct {
	admin *Restorer
	// index must include the registry owners' received files.
	index   *journal.Index
	groups  []topology.GroupID
	options Options
	// proven is the longest log that has passed. Nodes that restart need its approval again.
	proven *registry.State
}

// approveLongestLog fails unless the restore may continue the longest log in statuses. Except in a dry run, it lets that log spread.
func (p *logApprover) approveLongestLog(ctx context.Context, statuses []meshclient.StatusReply) error {
	if err := meshclient.CheckSingleView(statuses); err != nil {
		return err
	}
	longest := meshclient.FindLongestLog(statuses).Response.Checkpoint
	holders := slices.DeleteFunc(slices.Clone(statuses), func(status meshclient.StatusReply) bool {
		return status.Response.Checkpoint.GetSize() < longest.GetSize()
	})
	unchecked := meshclient.ListAnswering(slices.DeleteFunc(slices.Clone(holders), func(status meshclient.StatusReply) bool { return !status.Response.LogUnchecked }))
	hasCheckedHolder := len(unchecked) < len(holders)
	if !slices.Contains(p.groups, topology.RegistryGroup) {
		if hasCheckedHolder {
			return nil
		}
		return p.checkRegistryGroupHolds(ctx, longest, unchecked)
	}
	if !hasCheckedHolder && (p.proven == nil || !admin.ContainsCheckpoint(p.proven, longest)) {
		if err := p.proveLog(ctx, statuses, holders); err != nil {
			return err
		}
	}
	if p.options.DryRun {
		return nil
	}
	approval := &registry.LogApproval{Checkpoint: registry.Checkpoint{Size: longest.GetSize()}}
	copy(approval.Head[:], longest.GetHeadHash())
	request := &qcmeshv1.ApproveLogRequest{SignedApproval: p.admin.Mesh.Authority.Sign(approval)}
	for _, result := range meshclient.CallEach(ctx, &p.admin.Observer, unchecked, meshclient.NodeClient.ApproveLog, request) {
		if result.Err != nil {
			return fmt.Errorf("approve the registry log of %s: %w", result.Node, result.Err)
		}
	}
	return nil
}

// checkRegistryGroupHolds replaces the approval if the registry group is not restored. An intact
// one has every chosen entry, and entries from a stale disk would only hide its rollback.
func (p *logApprover) checkRegistryGroupHolds(ctx context.Context, longest *qcmeshv1.Checkpoint, holders []topology.NodeID) error {
	for _, owner := range p.admin.FetchStatuses(ctx, p.admin.ListOwners(topology.RegistryGroup)) {
		if owner.Err == nil && !owner.Response.LogUnchecked && owner.Response.Checkpoint.GetSize() >= longest.GetSize() {
			return nil
		}
	}
	return fmt.Errorf("the unchecked disks of %v have %d registry log entries, and no running, checked owner of group 0 has as many; "+
		"if those disks are from a rehearsal, start their nodes empty; otherwise keep those disks, and run `qcmesh restore --all`", holders, longest.GetSize())
}

// awaitsCheck reports whether the unchecked log of holder will become checked or known stale without an operator. That needs a trusted owner.
func (a *Restorer) awaitsCheck(statuses []meshclient.StatusReply, holder meshclient.StatusReply) bool {
	return holder.Response.LogUnchecked && !holder.Response.KnownStale && slices.ContainsFunc(statuses, func(owner meshclient.StatusReply) bool {
		return a.Layout.Group(owner.Node) == a.Layout.Group(holder.Node) && meshclient.HasTrust(owner.Response, quorum.Trusted)
	})
}

// proveLog sets p.proven to the log of holders, which is the longest in statuses and unchecked.
func (p *logApprover) proveLog(ctx context.Context, statuses, holders []meshclient.StatusReply) error {
	nodes, longest := meshclient.ListAnswering(holders), holders[0].Response.Checkpoint
	source := p.admin.WithLogSource(nodes[0])
	state, err := source.FetchState(ctx)
	if err != nil {
		return err
	}
	if !admin.ContainsCheckpoint(state, longest) || state.Size() != longest.GetSize() {
		return fmt.Errorf("%s: the registry log has changed", nodes[0])
	}
	unknownCount, err := p.countUnknownUpdates(ctx, statuses, &admin.LogReader{Admin: source, State: state})
	if err != nil {
		return err
	}
	isConfirmed := slices.ContainsFunc(nodes, func(node topology.NodeID) bool { return slices.Contains(p.options.ConfirmedLogs, node) })
	if unknownCount == 0 || isConfirmed {
		p.proven = state
		return nil
	}
	if slices.ContainsFunc(holders, func(holder meshclient.StatusReply) bool { return p.admin.awaitsCheck(statuses, holder) }) {
		return fmt.Errorf("no peer has checked the disks of %v, and %d updates of their registry log are not in the journal", nodes, unknownCount)
	}
	return fmt.Errorf("%w: only the stale or unvouched disks of %v have it, and %d of its updates are neither in the journal nor in received-updates/; "+
		"if those disks are from a rehearsal, start their nodes empty; otherwise merge the other journals, or pass --confirm-log %s",
		errUnprovenLog, nodes, unknownCount, nodes[0])
}

// countUnknownUpdates counts the effective updates of reader's log that need a confirmation, and that are
// neither in the journal nor in a checked log. A proof is valid in any log.
func (p *logApprover) countUnknownUpdates(ctx context.Context, statuses []meshclient.StatusReply, reader *admin.LogReader) (count int, err error) {
	var knownSize uint64
	for _, status := range statuses {
		if checkpoint := status.Response.Checkpoint; !status.Response.LogUnchecked && admin.ContainsCheckpoint(reader.State, checkpoint) {
			knownSize = max(knownSize, checkpoint.GetSize())
		}
	}
	for _, logged := range reader.State.ListUpdates() {
		if !logged.IsValid || logged.LogSize <= knownSize || p.index.UpdateNames[journal.FormatUpdateHash(logged.Hash)] != "" {
			continue
		}
		signed, _, err := reader.FetchUpdate(ctx, logged)
		if err != nil {
			return 0, err
		}
		var update registry.Update
		if p.admin.Mesh.Genesis.Anchor.Open(signed, &update) != nil || hasFacts(update) {
			count++
		}
	}
	return count, nil
}
