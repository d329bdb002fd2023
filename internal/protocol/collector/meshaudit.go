package collector

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// maxRememberedQuarantines bounds meshAuditState.quarantines, which then starts empty again.
const maxRememberedQuarantines = 1 << 16

// meshAuditState is what a client remembers of the registry log, which all groups share. It takes only what
// all deciding votes of a verdict report, so that a lying owner cannot make other groups hold.
type meshAuditState struct {
	// restoreID is the highest of any group. A group with a higher one may lack any of these facts.
	restoreID  uint64
	checkpoint clientwire.Checkpoint
	// hasAlarm makes every group confirm checkpoint. Without an alarm, a group that lacks it only lags.
	hasAlarm    bool
	quarantines map[certificate.PublicKey]seenQuarantine
}

// seenQuarantine has Collector.lastID and meshAuditState.restoreID as of a verdict that reported a quarantine.
type seenQuarantine struct {
	lastID    clientwire.RequestID
	restoreID uint64
}

// needsAudit reports whether the deciding votes may come from a log that the rollback behind an alarm has shortened.
func (s *meshAuditState) needsAudit(a *attempt, deciding quorum.Slots) bool {
	if !s.hasAlarm || a.audit.isMeshAudit || s.checkpoint.Size == 0 || findCommonRestoreID(a.votes, deciding) > s.restoreID {
		return false
	}
	return !slices.ContainsFunc(slices.Collect(deciding.All()), func(slot int) bool { return a.votes[slot].Checkpoint == s.checkpoint })
}

// startMeshAudit asks the deciding owners for checkpoint. A failure holds only a, because they may lag.
func (c *Collector) startMeshAudit(a *attempt, deciding quorum.Slots, checkpoint clientwire.Checkpoint) {
	c.changePhase(a, phaseAuditing)
	a.audit = auditProgress{isMeshAudit: true}
	c.sendAudit(a, deciding, c.encode(&clientwire.AuditRequest{ID: a.id, Checkpoint: checkpoint}))
}

// findCountedQuarantine returns a quarantine that the client saw before it asked for the deciding votes, if they
// accept with its signer. No group misses stored evidence, however far it lags, so that shows a rollback.
func (s *meshAuditState) findCountedQuarantine(a *attempt, deciding quorum.Slots) (seenQuarantine, bool) {
	vote := &a.votes[deciding.First()]
	if len(s.quarantines) == 0 || vote.Verdict != certificate.VerdictAccept {
		return seenQuarantine{}, false
	}
	for position := range a.call.Certificate.Signatures {
		seen, isSeen := s.quarantines[a.call.Certificate.Signatures[position].PublicKey]
		if isSeen && vote.Counted.Has(position) && vote.ID > seen.lastID && findCommonRestoreID(a.votes, deciding) <= seen.restoreID {
			return seen, true
		}
	}
	return seenQuarantine{}, false
}

// recordLostQuarantine makes IsRolledBack report the groups without a restore since seen, because all groups share the evidence.
func (c *Collector) recordLostQuarantine(seen seenQuarantine) {
	for _, g := range c.groups {
		if g.audit.restoreID <= seen.restoreID && !g.lacksQuarantine(seen.restoreID) {
			g.lostQuarantine = &seen
		}
	}
}

// lacksQuarantine reports whether g has lost a quarantine that the restore with restoreID does not account for.
func (g *group) lacksQuarantine(restoreID uint64) bool {
	return g.lostQuarantine != nil && g.lostQuarantine.restoreID >= restoreID
}

// rememberRegistry adds the verdict of a to c.meshAudit. It precedes group.rememberVerdict, which ends the group's alarm.
func (c *Collector) rememberRegistry(a *attempt, deciding quorum.Slots) {
	s, restoreID := &c.meshAudit, findCommonRestoreID(a.votes, deciding)
	if g := a.flow.group; !g.lacksQuarantine(restoreID) {
		g.lostQuarantine = nil
	}
	if g := a.flow.group; !g.lacksPlacement(restoreID) {
		g.lostPlacements = nil
	}
	if restoreID > s.restoreID {
		*s = meshAuditState{restoreID: restoreID, quarantines: s.quarantines}
	}
	s.hasAlarm = s.hasAlarm && !a.flow.group.audit.isRolledBack
	first := &a.votes[deciding.First()]
	isCommonCheckpoint, quarantined := true, first.Quarantined
	for slot := range deciding.All() {
		isCommonCheckpoint = isCommonCheckpoint && a.votes[slot].Checkpoint == first.Checkpoint
		quarantined &= a.votes[slot].Quarantined
	}
	if isCommonCheckpoint && first.Checkpoint.Size > s.checkpoint.Size {
		s.checkpoint = first.Checkpoint
	}
	for position := range a.call.Certificate.Signatures {
		if quarantined.Has(position) {
			s.addQuarantine(a.call.Certificate.Signatures[position].PublicKey, c.lastID)
		}
	}
}

func (s *meshAuditState) addQuarantine(signer certificate.PublicKey, lastID clientwire.RequestID) {
	if seen, isSeen := s.quarantines[signer]; isSeen && seen.restoreID == s.restoreID {
		return
	}
	if s.quarantines == nil || len(s.quarantines) == maxRememberedQuarantines {
		s.quarantines = make(map[certificate.PublicKey]seenQuarantine)
	}
	s.quarantines[signer] = seenQuarantine{lastID, s.restoreID}
}
