package loadgen

import (
	"math"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

const (
	// Clones and forgeries are each invalidShare of the rate, within these bounds
	// per second. The upper one keeps them under the verifiers' quota of new
	// sub-threshold keys per signer.
	invalidShare                   = 0.001
	minInvalidRate, maxInvalidRate = 2, 100

	sprayDuration = time.Second

	// A conflict is also re-checked after firstLateRecheck times Config.MaxConflictGap, and then at doubling delays.
	firstLateRecheck = 3
	maxRecheckDelay  = 30 * time.Second
)

// probeDelays are the offsets of probes from the conflicting certificate. They
// cover the spread of the proof, the barrier, and the time after it.
var probeDelays = []time.Duration{2 * time.Millisecond, 8 * time.Millisecond, 30 * time.Millisecond, 120 * time.Millisecond}

// conflict is a key on which signers equivocate. It has a committee of its own.
type conflict struct {
	committee int
	// shards, signers and offsets describe the certificates for digests 0 and 1.
	shards  [2]int
	signers [2]history.Members
	offsets [2]time.Duration
	// memberships are those of the sharedEquivocator in other committees.
	memberships []membership
}

// addConflicts extends the population by the conflicts of all shards.
func (p *population) addConflicts(config *Config) []conflict {
	conflicts := make([]conflict, int(math.Ceil(config.ConflictRate*config.Duration.Seconds())))
	for index := range conflicts {
		first := time.Duration((float64(index) + p.random.Float64()/2) / float64(len(conflicts)) * float64(config.Duration))
		gap := time.Duration(p.random.Float64() * float64(min(config.MaxConflictGap, (config.Duration-first)*3/4)))
		c := conflict{signers: [2]history.Members{lowQuorum, highQuorum}, offsets: [2]time.Duration{first, first + gap}}
		// Half of the shards lie between the two, so that they are on different machines.
		c.shards = [2]int{index % config.ShardCount, (index + config.ShardCount/2) % config.ShardCount}
		switch index % 4 {
		case 1: // a race
			c.offsets[0] = c.offsets[1]
		case 3: // a lone statement, and then a quorum that stands without its signer
			c.signers = [2]history.Members{1 << sharedEquivocator, lowQuorum<<1 | 1}
		}
		c.committee = p.addContestedCommittee(c.signers[0] & c.signers[1])
		c.memberships = p.shareEquivocator(p.Committees[c.committee].Members[sharedEquivocator], config.EquivocatorCommitteeCount)
		conflicts[index] = c
	}
	return conflicts
}

// planConflict returns this shard's conflicting certificates, their re-checks, and
// probes of the shared equivocator before and after.
func (p *planner) planConflict(c conflict) []request {
	conflictOffset := c.offsets[1]
	recheckOffset := min(conflictOffset+p.config.MaxConflictGap, p.config.Duration)

	// This probe is accepted first, and has lost its quorum when it is re-checked.
	earlyProbe := p.newProbe(c, max(0, c.offsets[0]-p.config.MaxConflictGap))
	requests := []request{earlyProbe, earlyProbe}
	requests[1].offset = recheckOffset
	for _, delay := range probeDelays {
		requests = append(requests, p.newProbe(c, min(conflictOffset+delay, p.config.Duration)))
	}

	round := p.config.computeRound(0, c.shards[0])
	for digest, signers := range c.signers {
		if c.shards[digest] != p.config.ShardIndex {
			continue
		}
		subject := p.addSubject(c.committee, round, history.DigestID(digest))
		routed := p.newRequest(history.KindConflict, c.offsets[digest], subject, signers)
		// Routing may choose one owner for both digests, so each one also goes to
		// a random verifier.
		direct, recheck := routed, routed
		direct.direct, recheck.offset = true, recheckOffset
		// The earliest request that P3 covers starts right after this answer.
		p.followUps = append(p.followUps, p.newProbe(c, 0))
		routed.followUp = uint32(len(p.followUps))
		requests = append(requests, routed, direct, recheck)
		requests = append(requests, p.planLateRechecks(recheck, conflictOffset)...)
	}
	return requests
}

// planLateRechecks repeats recheck after conflictOffset. An owner waits only a second for evidence, so
// the final listing would otherwise be the first response to show any that takes longer.
func (p *planner) planLateRechecks(recheck request, conflictOffset time.Duration) (requests []request) {
	for delay := firstLateRecheck * p.config.MaxConflictGap; 0 < delay && delay < min(maxRecheckDelay, p.config.Duration-conflictOffset); delay *= 2 {
		recheck.offset = conflictOffset + delay
		requests = append(requests, recheck)
	}
	return requests
}

// newProbe returns a certificate of another committee that has a quorum only as
// long as the conflict's shared equivocator counts.
func (p *planner) newProbe(c conflict, offset time.Duration) request {
	target := chooseElement(p.random, c.memberships)
	return p.newRequest(history.KindProbe, offset, p.addKey(target.committee), lowQuorum>>1|1<<target.member)
}

func (p *planner) planClonesAndForgeries() (requests []request) {
	rate := min(max(p.config.Rate*invalidShare, minInvalidRate), maxInvalidRate)
	for index := range p.config.countPerShard(rate, p.config.Duration) {
		offset := p.config.computeOffset(index, rate)
		clone := p.newQuorumRequest(history.KindClone, offset, p.addKey(chooseElement(p.random, p.population.cloneCommittees)))
		forgery := p.newQuorumRequest(history.KindForgery, offset, p.addKey(p.chooseCommittee(offset)))
		for forgedCount := 1 + p.random.IntN(spareCount+1); forgery.forged.Count() < forgedCount; {
			forgery.forged |= forgery.valid & (1 << p.random.IntN(memberCount))
		}
		forgery.valid &^= forgery.forged
		requests = append(requests, clone, forgery)
	}
	return requests
}

// planSpray returns this shard's part of the spray at round 0 of committee.
// Digest 0 is the valid certificate's.
func (p *planner) planSpray(committee int) []request {
	valid := p.newRequest(history.KindAfterSpray, p.config.SprayAt+sprayDuration, p.addSubject(committee, 0, 0), allMembers>>2)
	requests := make([]request, p.config.computeShare(p.config.SprayCount))
	for index := range requests {
		offset := p.config.SprayAt + p.config.computeOffset(index, float64(p.config.SprayCount)/sprayDuration.Seconds())
		digest := history.DigestID(1 + index*p.config.ShardCount + p.config.ShardIndex)
		switch p.config.Spray {
		case SprayConflicting:
			requests[index] = p.newRequest(history.KindSpray, offset, p.addSubject(committee, 0, digest), lowQuorum<<p.random.IntN(spareCount+1))
		case SprayForged:
			requests[index] = request{kind: history.KindSpray, offset: offset, subject: valid.subject, forged: valid.valid, digestOffset: digest}
		default:
			requests[index] = p.newRequest(history.KindSpray, offset, valid.subject, valid.valid)
		}
	}
	if p.config.Spray == SprayForged {
		requests = append(requests, valid)
	}
	if p.config.Spray == SprayConflicting && p.config.ShardIndex == 0 {
		requests = append(requests, p.planLateRechecks(p.newRequest(history.KindConflict, 0, valid.subject, allMembers), p.config.SprayAt)...)
	}
	return requests
}
