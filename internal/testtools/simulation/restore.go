package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

const (
	// restoreSigners are outside the random workload, so none is quarantined.
	restoreSigners = (1<<signerCount - 1) &^ workloadSigners
	// witnessDelay is enough for an owner's progress to reach its witnesses.
	witnessDelay = time.Second
)

// runRestore takes a settled mesh beyond the bound on stale disks: W or more owners
// of group restart from backups that lack an acceptance. The group must hold until
// the authority restores it, and then serve new epochs only.
func (m *mesh) runRestore(group topology.GroupID) {
	owners := m.getOwners(group)[:drawElement(m.random, m.layout.Majority(), m.layout.Replicas, m.layout.Replicas)]
	backups := make([]image, len(owners))
	for slot, owner := range owners {
		backups[slot] = owner.drawBackup()
	}
	lost := m.acceptInNewEpoch(group)
	m.runFor(witnessDelay)
	m.damageBackups(backups)
	latest := m.listCurrentDisks()
	for slot, owner := range owners {
		owner.replaceDisk(backups[slot])
		owner.start()
	}
	m.startRestoreStrays(owners, latest)
	m.runFor(witnessDelay)
	m.runUntil(func() error {
		for _, owner := range owners {
			if owner.findVoter() != nil {
				reportViolation("P5", "%s recovered although %d disks of its group are stale", owner.id, len(owners))
			}
			if status := owner.findProcess(0).verifier.Recovery.GetStatus(); !status.NeedsRestore && !status.NeedsResume {
				return fmt.Errorf("%s waits for %q, expected it to ask for a restore", owner.id, status.WaitingFor)
			}
		}
		return nil
	})
	if group == topology.RegistryGroup {
		approveLogs(m.listUnretiredNodes()...)
	}
	m.runUntil(m.checker.checkLogsEqual)

	restore := registry.Restore{ID: m.restores.chooseID(), Group: group}
	m.startRestoreStrays(owners, latest)
	m.orderRestore(restore)
	if m.drawBool(0.5) {
		// The order must outlive the processes that received it.
		for _, owner := range owners {
			owner.restartProcess()
		}
		m.waitForRecovery(owners...)
	}
	conflicting := lost
	conflicting.digest = buildDigest(1)
	if early := m.drawProcess(group).submit(conflicting); m.waitForResult(early).Verdict != certificate.VerdictHold {
		reportViolation("restore", "%s answered %s before its epochs were sealed", early.decider, early.result.Verdict)
	}
	m.applyUpdate(&registry.Update{Restores: []registry.Restore{restore}})
	m.waitUntilSettled()
	if result := m.decideAll(conflicting)[0].result; result.Reason != certificate.ReasonSealed || !result.HistoryIncomplete {
		reportViolation("restore", "an old key got %+v, expected a sealed key with an incomplete history", result)
	}
	m.acceptInNewEpoch(group)
	m.waitUntilSettled()
	m.mark(restoredGroup)
	m.markIf(restoredRegistryGroup, group == topology.RegistryGroup)
}

// restoreIfAsked waits until owners have recovered, or have asked for a command for so long that no true statement helps.
// It then restores their group.
func (m *mesh) restoreIfAsked(owners []*node) {
	var isAsked bool
	m.runFor(maxOutageDuration)
	m.runUntil(func() error {
		isAsked = slices.ContainsFunc(owners, func(n *node) bool {
			p := n.findProcess(0)
			status := p.verifier.Recovery.GetStatus()
			return status.NeedsRestore || status.NeedsResume
		})
		if slices.ContainsFunc(owners, func(n *node) bool { return n.findProcess(0).isPaused || n.findProcess(0).isExiting }) {
			return errors.New("an owner is paused or exits")
		}
		if isAsked {
			return nil
		}
		return checkActive(owners)
	})
	if isAsked {
		m.restoreGroup(owners[0].group)
		m.mark(restoredAfterFaults)
	}
}

// restoreIfEntryIsAmbiguous covers the hold of rule 5: a silent proposer has left two values for
// one ballot, and an untrusted acceptor may have voted for either. Every other mesh must settle.
func (m *mesh) restoreIfEntryIsAmbiguous() {
	deadline, isAmbiguous := m.now+progressTimeout/2, false
	m.runUntil(func() error {
		if isAmbiguous = m.now > deadline && m.hasAmbiguousEntry(); isAmbiguous {
			return nil
		}
		return m.checker.checkSettled()
	})
	if isAmbiguous {
		m.bound.isExceeded = true
		m.restoreGroup(topology.RegistryGroup)
	}
}

// hasAmbiguousEntry reports whether the silent owner, the unknown votes and the holders of a value form a majority
// for two values, or whether an acceptor waits for a statement that would be false.
func (m *mesh) hasAmbiguousEntry() bool {
	holderCounts := make(map[string]int)
	for _, n := range m.getOwners(topology.RegistryGroup) {
		if voter := n.findVoter(); voter != nil && n != m.bound.silent {
			if register := voter.verifier.Log.Acceptor.GetState(); register.HasValue() {
				holderCounts[string(register.Value)]++
			}
		} else if p := n.findProcess(0); p != nil && p.isWaitingBetweenValues() && !p.deservesStatement() {
			return true
		}
	}
	possibleCount := 0
	for value, count := range holderCounts {
		if value != "" && 1+holderCounts[""]+count >= m.layout.Majority() {
			possibleCount++
		}
	}
	return possibleCount > 1 || 1+holderCounts[""] >= m.layout.Majority()
}

// restoreGroup ends the hold of a group whose disks have no abandoned registry entries.
func (m *mesh) restoreGroup(group topology.GroupID) {
	m.stopFaults()
	m.runUntil(m.checker.checkLogsEqual)
	restore := registry.Restore{ID: m.restores.chooseID(), Group: group}
	m.orderRestore(restore)
	m.applyUpdate(&registry.Update{Restores: []registry.Restore{restore}})
}

// approveLogs lets the logs of nodes spread from stale disks, as `qcmesh restore` does once the journal has confirmed them.
func approveLogs(nodes ...*node) {
	for _, n := range nodes {
		p := n.findProcess(0)
		p.runEvent(func() {
			approval := &registry.LogApproval{Checkpoint: p.verifier.Registry.Checkpoint()}
			if err := p.verifier.Log.Approve(meshAuthority.Sign(approval)); err != nil {
				reportViolation("restore", "%s rejected the approval: %v", p, err)
			}
		})
	}
}

// orderRestore returns once the owners have recovered from their stale disks.
func (m *mesh) orderRestore(restore registry.Restore) {
	owners, order := m.getOwners(restore.Group), &registry.RestoreOrder{Restore: restore}
	for _, owner := range owners {
		order.BootIDs = append(order.BootIDs, uint64(owner.findProcess(0).verifier.Recovery.GetStatus().Boot))
	}
	signed := meshAuthority.Sign(order)
	for _, owner := range owners {
		p := owner.findProcess(0)
		m.restores.ordered[p.disk] = p
		p.runEvent(func() {
			if err := p.verifier.Recovery.BeginRestore(signed); err != nil {
				reportViolation("restore", "%s rejected the order: %v", p, err)
			}
		})
	}
	m.waitForRecovery(owners...)
}

func (m *mesh) waitForRecovery(nodes ...*node) {
	m.runUntil(func() error {
		for _, n := range nodes {
			if n.isStale() || n.findVoter() == nil {
				return fmt.Errorf("%s has not recovered", n.id)
			}
		}
		return nil
	})
}

func (m *mesh) waitForResult(c *call) *certificate.Result {
	m.runUntil(func() error {
		if c.result == nil {
			return errUnanswered
		}
		return nil
	})
	return c.result
}

// acceptInNewEpoch registers an epoch and has group accept a certificate in it.
func (m *mesh) acceptInNewEpoch(group topology.GroupID) submission {
	m.restores.lastEpoch++
	epoch := m.restores.lastEpoch
	definition := registry.Committee{Name: "restore", Epoch: epoch, Threshold: restoreSigners.Count()}
	update := buildCommitteeUpdate(definition, restoreSigners)
	if m.countOwners(group, func(owner *node) bool { return owner.disks[0].hasOrphans(m.checker.log) }) > 0 {
		// That owner sets its store aside on this entry, and fails its open requests.
		m.drawProcess(topology.RegistryGroup).proposeUpdate(update)
		m.runFor(witnessDelay)
		m.waitUntilSettled()
	}
	m.applyUpdate(update)
	s := submission{key: certificate.Key{Committee: definition.Name, Epoch: epoch}, valid: restoreSigners}
	for m.checker.locateKey(s.key) != group {
		s.key.Round++
	}
	// The checker rejects a refusal.
	m.decideAll(s)
	m.waitUntilSettled()
	return s
}
