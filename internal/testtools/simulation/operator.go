package simulation

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// operatorDelay bounds the time from a node's request for `qcmesh resume` to the command.
const operatorDelay = 5 * time.Millisecond

// operator runs `qcmesh resume`, only where the design requires it, and only with a true statement.
// Every other recovery must end unattended.
type operator struct {
	// isOperatorAbsent makes the groups wait.
	isOperatorAbsent bool
	// isOperatorEager runs the command as soon as a disk is unvouched, without waiting for the alert.
	isOperatorEager bool
	// alertedGroups have a command scheduled.
	alertedGroups map[topology.GroupID]bool
	// hasAskedForRestore is set if a status request could have seen NeedsRestore.
	hasAskedForRestore bool
}

// observeStatus is the monitoring of p.
func (m *mesh) observeStatus(p *process) {
	if !p.verifier.Recovery.IsBusy() || p.disk.isStray() {
		return
	}
	o, group, status := &m.operator, p.node.group, p.verifier.Recovery.GetBriefStatus()
	p.wasTrusted = status.Trust == quorum.Trusted
	if status.NeedsRestore && !o.hasAskedForRestore {
		m.logf("%s waits for %s", p, p.verifier.Recovery.GetStatus().WaitingFor)
		o.hasAskedForRestore = true
	}
	isAlerted := status.NeedsResume || o.isOperatorEager && status.Trust == quorum.Unvouched
	if isAlerted && !o.isOperatorAbsent && !o.alertedGroups[group] {
		o.alertedGroups[group] = true
		m.schedule(m.drawDuration(operatorDelay), func() {
			delete(o.alertedGroups, group)
			if !o.isOperatorAbsent && (m.countVoters(group) < m.layout.Majority() || p.isRunning() && p.isWaitingBetweenValues()) {
				if status.NeedsResume {
					m.discardCopiesOfFirstStart(group)
				}
				m.resumeGroup(group, (*process).deservesStatement)
			}
		})
	}
}

// discardCopiesOfFirstStart makes a statement true for duplicated nodes, if a group needs them because its first start has left
// other disks new. The bound on faults has counted those disks as intact, since no majority had been active then.
func (m *mesh) discardCopiesOfFirstStart(group topology.GroupID) {
	isNew := func(n *node) bool { return n.incarnation == 0 }
	isSingle := func(n *node) bool { return !isNew(n) && len(n.disks) == 1 }
	if m.countOwners(group, isNew) == 0 || m.countOwners(group, isSingle) >= m.layout.Majority() {
		return
	}
	for _, n := range m.getOwners(group) {
		for _, d := range n.disks {
			if n.current == nil || isNew(n) || d == n.current {
				continue
			}
			m.logf("the operator discards a copy of %s", n.id)
			if d.process != nil {
				d.process.crash()
			}
			n.removeDisk(d)
		}
	}
}

// isWaitingBetweenValues reports whether p has copied its peers, and needs a statement because they have two values for one ballot.
func (p *process) isWaitingBetweenValues() bool {
	return p.verifier.Recovery.IsFencing() && p.verifier.Recovery.GetStatus().NeedsResume
}

// countVoters omits a node whose address may lead to another copy.
func (m *mesh) countVoters(group topology.GroupID) int {
	return m.countOwners(group, func(owner *node) bool { return owner.findVoter() != nil && len(owner.disks) == 1 })
}

// deservesStatement reports whether no declaration covers p's anchor, its machine was not rolled back, and its node has no other.
func (p *process) deservesStatement() bool {
	isVouched := p.anchor.IsDeclared && !p.disk.machine.needsStatement && (p.disk.machine.disruptionMarker == 0 || !discountsPausedOwner(p.verifier.Layout))
	return !isVouched && p.disk.machine.incarnation == p.node.incarnation && len(p.node.disks) == 1
}

// discountsPausedOwner reports whether a paused owner needs a majority of other owners, or a statement.
func discountsPausedOwner(layout topology.Layout) bool {
	return layout.Replicas > 1 && layout.Replicas%2 == 1 || layout.IsGrowing
}

// resumeGroup signs a statement for the unvouched processes of group that isNamed selects.
func (m *mesh) resumeGroup(group topology.GroupID, isNamed func(*process) bool) {
	statement := &registry.ResumeStatement{Group: group}
	var named []*process
	for _, owner := range m.getOwners(group) {
		if p := owner.findProcess(0); p != nil && !p.isPaused && isNamed(p) {
			if status := p.verifier.Recovery.GetStatus(); status.Trust == quorum.Unvouched {
				named, statement.BootIDs = append(named, p), append(statement.BootIDs, uint64(status.Boot))
			}
		}
	}
	if len(named) == 0 {
		return
	}
	m.logf("the operator resumes %v", named)
	m.mark(resumedGroup)
	signed := meshAuthority.Sign(statement)
	for _, p := range named {
		p.schedule(m.drawDuration(m.maxNetworkDelay), func() {
			// The node rejects the statement if a pause has changed its boot ID, and then asks again.
			p.runEvent(func() { _ = p.verifier.Recovery.Resume(signed) })
		})
	}
}
