package collector

import (
	"strings"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// maxRememberedPlacements bounds acceptedPlacements, which then starts empty again.
const maxRememberedPlacements = 1 << 14

type epochName struct {
	committee string
	epoch     uint64
}

// acceptedPlacement is the placement that has led to an acceptance, with the checkpoint and meshAuditState.restoreID of that verdict.
type acceptedPlacement struct {
	stripes    topology.Stripes
	checkpoint clientwire.Checkpoint
	restoreID  uint64
}

// acceptedPlacements covers an epoch that a rollback has erased, and that was registered again on other groups.
// Their own audits can pass, because the client's lost acceptances are those of the earlier groups.
type acceptedPlacements map[epochName]acceptedPlacement

func getEpochName(key certificate.Key) epochName { return epochName{key.Committee, key.Epoch} }

// findContradicted returns the checkpoint of an earlier acceptance in the epoch, if the deciding votes accept a key that
// then had another group. Only a missing checkpoint shows a rollback, because one node may have sent a false placement.
func (p acceptedPlacements) findContradicted(a *attempt, deciding quorum.Slots) (clientwire.Checkpoint, bool) {
	key := a.call.Certificate.Key
	earlier := p[getEpochName(key)]
	return earlier.checkpoint, earlier.checkpoint.Size > 0 && a.votes[deciding.First()].Verdict == certificate.VerdictAccept &&
		earlier.stripes.Locate(key) != a.flow.group.id && findCommonRestoreID(a.votes, deciding) <= earlier.restoreID
}

// recordLostPlacement follows a failed audit of a checkpoint. The registry log that has lost the epoch is that of all groups.
func (c *Collector) recordLostPlacement(a *attempt, deciding quorum.Slots) {
	checkpoint, isContradicted := c.acceptedPlacements.findContradicted(a, deciding)
	restoreID := c.acceptedPlacements[getEpochName(a.call.Certificate.Key)].restoreID
	for _, g := range c.groups {
		if isContradicted && g.audit.restoreID <= restoreID {
			if g.lostPlacements == nil {
				g.lostPlacements = make(map[clientwire.Checkpoint]uint64)
			}
			g.lostPlacements[checkpoint] = max(g.lostPlacements[checkpoint], restoreID)
		}
	}
}

// forgetLostPlacement follows a passed audit of checkpoint, which shows that the group only lagged.
func (c *Collector) forgetLostPlacement(checkpoint clientwire.Checkpoint) {
	for _, g := range c.groups {
		delete(g.lostPlacements, checkpoint)
	}
}

// lacksPlacement reports whether g has lost a placement that the restore with restoreID does not account for.
func (g *group) lacksPlacement(restoreID uint64) bool {
	for _, lostAt := range g.lostPlacements {
		if lostAt >= restoreID {
			return true
		}
	}
	return false
}

// rememberPlacement follows rememberRegistry, which sets the restore ID.
func (c *Collector) rememberPlacement(a *attempt, deciding quorum.Slots) {
	if a.call.directoryStripes == nil || a.votes[deciding.First()].Verdict != certificate.VerdictAccept {
		return
	}
	key := a.call.Certificate.Key
	earlier, isKnown := c.acceptedPlacements[getEpochName(key)]
	if isKnown && earlier.stripes.Locate(key) == a.flow.group.id && findCommonRestoreID(a.votes, deciding) <= earlier.restoreID {
		// This verdict may be from a rolled-back log, so only a restore of its own group replaces the checkpoint.
		if earlier.restoreID < c.meshAudit.restoreID {
			earlier.restoreID = c.meshAudit.restoreID
			c.acceptedPlacements[epochName{strings.Clone(key.Committee), key.Epoch}] = earlier
		}
		return
	}
	if !isKnown && len(c.acceptedPlacements) == maxRememberedPlacements {
		clear(c.acceptedPlacements)
	}
	key.Committee = strings.Clone(key.Committee)
	checkpoint := a.votes[findShortestLog(a.votes, deciding)].Checkpoint
	c.acceptedPlacements[getEpochName(key)] = acceptedPlacement{a.call.directoryStripes, checkpoint, c.meshAudit.restoreID}
}
