package meshclient

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// UndeclaredAnchorAdvice says what undeclared anchors mean.
const UndeclaredAnchorAdvice = "after a power loss, or a restart while a site is down, such nodes wait for `qcmesh resume`. " +
	`To let them recover unattended, set "anchorDirectory" in their config.json to a directory that is never snapshotted, backed up or restored`

// formatAdvice returns what an operator must run for the group, or "".
func (g *GroupStatus) formatAdvice() string {
	const importAdvice = ". Before a restore, run `qcmesh backup import DIR`: the backup may have the only copy of a quarantine or a revocation"
	switch {
	case g.NeedsResume:
		return fmt.Sprintf("nothing vouches for its disks. If none of its machines was rolled back to a snapshot or a backup, and no copy of one will start, "+
			"run `qcmesh resume`. Otherwise, or if you do not know, run `qcmesh restore --group %d` (--all for the whole mesh), which seals its epochs", g.ID) + importAdvice
	case g.NeedsRestore && g.Health != Unavailable:
		return "a reverted owner has left two values for one registry entry, so the registry takes no change, and quarantines stay pending. " +
			"Reconnect any node that may have that entry, or run `qcmesh restore`, which seals the group's epochs"
	case g.NeedsRestore:
		return "too many of its disks are known to be stale or empty, which `qcmesh resume` cannot override. " +
			"Put their latest data back, or run `qcmesh restore`, which seals its epochs" + importAdvice
	case g.IsArchiveBlocked:
		return "too many of its owners cannot write to their anchor directories, so the registry takes no change, and revocations and quarantines stay pending. Add space there"
	}
	return ""
}

// ListRollbackNotes describes the settings in statuses that weaken the protection against rollbacks.
func (o *Observer) ListRollbackNotes(statuses []StatusReply) (notes []string) {
	var undeclared []StatusReply
	for _, status := range statuses {
		if status.Err == nil && !status.Response.AnchorDeclared {
			undeclared = append(undeclared, status)
		}
	}
	if len(undeclared) > 0 {
		notes = append(notes, fmt.Sprintf("the anchors of %d nodes, such as %s, are undeclared: %s", len(undeclared), undeclared[0].Node, UndeclaredAnchorAdvice))
	}
	// Two quorums of an odd group may share only one owner.
	const intolerance = "tolerate no silent rollback, such as a memory snapshot that a node cannot notice"
	switch replicas, step := o.Layout.Replicas, o.Addresses.Growth; {
	case step.IsUnfinished():
		notes = append(notes, fmt.Sprintf("the groups %s, until `qcmesh topology grow` is complete; it is at step %d of %d", intolerance, step, topology.GrowthComplete))
	case replicas == topology.GrowableReplicas:
		notes = append(notes, fmt.Sprintf("groups of %d %s; groups of %d tolerate one, so run `qcmesh topology grow`", replicas, intolerance, meshdirectory.DefaultReplicas))
	case replicas%2 == 1:
		notes = append(notes, fmt.Sprintf("groups of %d %s; groups of %d tolerate one", replicas, intolerance, meshdirectory.DefaultReplicas))
	}
	return notes
}

// DescribeOutage says why `qcmesh resume` has not made an unavailable group decide.
func (g *GroupStatus) DescribeOutage() error {
	if g.NeedsRestore {
		return fmt.Errorf("group %d does not decide: %s", g.ID, g.Advice)
	}
	if g.NeedsResume {
		return fmt.Errorf("group %d waits for a new statement, because an owner has started or paused since the command began; check its machines, and run the command again", g.ID)
	}
	var cause, staleAdvice string
	for _, node := range slices.Backward(g.Nodes) {
		if node.Error != "" {
			cause = node.ID + " does not answer: " + node.Error
		} else if !node.Ready && cause == "" {
			cause = node.ID + " waits for " + node.WaitingFor
		}
		if node.KnownStale {
			staleAdvice = "; the disk of " + node.ID + " is known to be stale, so start the other owners or run `qcmesh restore`"
		}
	}
	return fmt.Errorf("group %d does not decide: %s%s", g.ID, cause, staleAdvice)
}
