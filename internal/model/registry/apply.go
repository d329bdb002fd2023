package registry

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// applyChange applies a validated change, and so cannot fail. Facts that are
// already in the log, pending or not, have no effect.
func (s *State) applyChange(c *change) {
	if missing := c.facts.GroupCount - len(s.groups); missing > 0 {
		s.groups = append(s.groups, make([]group, missing)...)
	}
	for _, id := range c.facts.Drains {
		s.groups[id].isDrained = true
	}
	for _, name := range c.facts.Revocations {
		if !s.isRevoked[name] {
			setMapEntry(&s.isRevoked, name, true)
			s.revocations = append(s.revocations, name)
			if node, err := topology.ParseNodeID(name); err == nil {
				s.revokedNodes = append(s.revokedNodes, node)
			}
		}
	}

	barrier := &pendingBarrier{edges: c.lineage.lateEdges}
	affected := s.listEpochsBelow(barrier.edges)
	for _, epoch := range affected {
		epoch.relations = nil
	}
	c.lineage.applyTo(&s.graph)
	memberNodes := c.memberNodes
	for _, committee := range c.facts.Committees {
		s.registerEpoch(&committee, memberNodes[:len(committee.Members)])
		memberNodes = memberNodes[len(committee.Members):]
	}

	closeRounds := func(epoch *Epoch, added closedRounds) {
		s.extendClosedRounds(epoch, added)
		affected = append(affected, epoch)
		barrier.ranges = append(barrier.ranges, pendingRanges{epoch, epoch.logged})
	}
	for _, seal := range c.facts.Seals {
		if epoch := s.FindEpoch(seal.Committee, seal.Epoch); !epoch.IsSealed(seal.ThroughRound) {
			closeRounds(epoch, closedRounds{sealed: newRoundPrefix(seal.ThroughRound)})
		}
	}
	for _, prune := range c.facts.Prunes {
		if epoch := s.FindEpoch(prune.Committee, prune.Epoch); !epoch.IsPruned(prune.ThroughRound) {
			closeRounds(epoch, closedRounds{pruned: newRoundPrefix(prune.ThroughRound)})
		}
	}
	for _, restore := range c.facts.Restores {
		if restore.ID <= s.GetRestoreID(restore.Group) {
			continue
		}
		s.groups[restore.Group].restoreID = restore.ID
		barrier.restores = append(barrier.restores, restore)
		// Epochs that are already sealed and restored count as affected, because
		// the earlier barrier may still be pending.
		for _, epoch := range s.epochs {
			if slices.Contains(epoch.Stripes, restore.Group) {
				if !slices.Contains(epoch.RestoredGroups, restore.Group) {
					epoch.RestoredGroups = append(epoch.RestoredGroups, restore.Group)
				}
				closeRounds(epoch, closedRounds{sealed: newRoundPrefix(AllRounds)})
			}
		}
	}
	s.openBarrier(barrier, affected)
}

// listEpochsBelow returns, with repeats, the epochs that have a member which
// descends from the child of one of edges.
//
// It includes epochs whose relations stay the same. They may stay the same only
// because of an earlier edge that is still pending, and the new edge must not
// count as stored while a coordinator can be unaware of both.
func (s *State) listEpochsBelow(edges []lineage.Edge) []*Epoch {
	if len(edges) == 0 {
		return nil
	}
	children := make([]lineage.Node, len(edges))
	for index, edge := range edges {
		children[index] = edge.Child
	}
	var epochs []*Epoch
	for _, node := range s.graph.ListDescendants(children) {
		epochs = s.appendEpochsOfNode(epochs, node)
	}
	return epochs
}

func (s *State) registerEpoch(committee *Committee, memberNodes []lineage.Node) {
	epoch := &Epoch{
		ID:                   uint32(len(s.epochs)),
		Name:                 committee.Name,
		Number:               committee.Epoch,
		Threshold:            committee.Threshold,
		Members:              make([]Member, len(committee.Members)),
		Version:              s.Size(),
		requestedStripeCount: committee.getStripeCount(),
	}
	epoch.Stripes = s.placeStripes(epoch.ID, epoch.requestedStripeCount)
	for index, node := range memberNodes {
		publicKey, _ := s.graph.GetPublicKey(node)
		epoch.Members[index] = Member{ID: s.graph.GetID(node), PublicKey: publicKey}
		s.memberships.add(node, epoch.ID)
		if logged := s.FindEvidence(publicKey); logged != nil {
			epoch.markMember(logged)
		}
	}
	if committee.Restored {
		// No barrier is needed: whoever knows the epoch knows that it is sealed.
		s.extendClosedRounds(epoch, closedRounds{sealed: newRoundPrefix(AllRounds)})
		epoch.stored, epoch.RestoredGroups = epoch.logged, slices.Clip(epoch.Stripes)
	}
	s.epochs = append(s.epochs, epoch)
	setMapEntry(&s.epochsByKey, epochKey{epoch.Name, epoch.Number}, epoch)
}

func (s *State) extendClosedRounds(epoch *Epoch, added closedRounds) {
	if added.sealed.contains(AllRounds) && !epoch.IsSealed(AllRounds) {
		for _, id := range epoch.Stripes {
			s.groups[id].load--
		}
	}
	if added.pruned.hasRounds && !epoch.IsPruned(0) {
		s.prunedEpochs = append(s.prunedEpochs, epoch)
	}
	epoch.logged.extend(added)
}
