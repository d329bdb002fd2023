package comb

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/signature/ifma"
)

const (
	laneCount = ifma.LaneCount
	// prefetchDistance is the number of steps between selecting an entry and adding it.
	prefetchDistance = 6
)

// pointBatch is points that share an inversion: the entries of a table, or the results of a chunk.
type pointBatch struct {
	points      [max(cachedEntryCount, chunkSize/laneCount)]ifma.Point
	z, inverseZ [max(cachedEntryCount, chunkSize/laneCount)]ifma.Element
}

func (b *pointBatch) invertZ(pointCount int) {
	for i := range pointCount {
		b.points[i].StoreZ(&b.z[i])
	}
	invertAll(b.inverseZ[:], b.z[:pointCount], (*ifma.Element).HasZeroLane)
}

// vectorEngine processes jobs in groups of eight, one per lane. The unused lanes of a group read the table of its
// first job with stale scalars, so every lane always holds a curve point.
//
// The struct is large enough to be allocated at a page boundary, and the size of each field is a multiple of 64.
type vectorEngine struct {
	hasher           ifma.Hasher
	scalars          [termCount]ifma.Scalars
	selections       [stepCount]ifma.Selection
	accumulator      ifma.Accumulator
	doubledTeeth     [maxToothCount]ifma.Point
	results, entries pointBatch
	windowTables     [laneCount][uncachedEntryCount]ifma.Entry
}

func countGroups(jobs []job) int { return (len(jobs) + laneCount - 1) / laneCount }

func getGroup(jobs []job, index int) []job {
	return jobs[index*laneCount : min((index+1)*laneCount, len(jobs))]
}

func (e *vectorEngine) buildTables(jobs []job) {
	for group := range slices.Chunk(jobs, laneCount) {
		var tables [laneCount][]ifma.Entry
		for lane := range group {
			tables[lane] = group[lane].table[:]
		}
		decoded := e.fillTables(tables[:len(group)], group, cachedGeometry)
		for lane := range group {
			if !decoded.HasLane(lane) {
				group[lane].table = nil
			}
		}
	}
}

func (e *vectorEngine) verifyCached(jobs []job) {
	for index := range countGroups(jobs) {
		group := getGroup(jobs, index)
		var tables [laneCount][]ifma.Entry
		for lane := range group {
			tables[lane] = group[lane].table[:]
		}
		e.computeResult(&e.results.points[index], group, tables[:len(group)], cachedSchedule)
	}
	e.compareResults(jobs)
}

func (e *vectorEngine) verifyUncached(jobs []job) {
	var decoded [chunkSize / laneCount]ifma.Mask
	var tables [laneCount][]ifma.Entry
	for lane := range tables {
		tables[lane] = e.windowTables[lane][:]
	}
	for index := range countGroups(jobs) {
		group := getGroup(jobs, index)
		decoded[index] = e.fillTables(tables[:len(group)], group, uncachedGeometry)
		e.computeResult(&e.results.points[index], group, tables[:len(group)], uncachedSchedule)
	}
	e.compareResults(jobs)
	for i := range jobs {
		jobs[i].Valid = jobs[i].Valid && decoded[i/laneCount].HasLane(i%laneCount)
	}
}

// fillTables writes a table of geometry g for each key of group, and returns the lanes whose key is a curve point.
// The other lanes get the table of the identity.
func (e *vectorEngine) fillTables(tables [][]ifma.Entry, group []job, g geometry) (decoded ifma.Mask) {
	var keys ifma.Words
	for lane := range group {
		keys.SetLane(lane, group[lane].PublicKey)
	}
	decoded = e.accumulator.Decode(&keys)
	computeEntries(e.entries.points[:], g, &e.accumulator.Point, e.doubledTeeth[:])
	e.entries.invertZ(len(tables[0]))
	for i := range tables[0] {
		e.entries.points[i].StoreEntries(tables, i, &e.entries.inverseZ[i])
	}
	return decoded
}

func (e *vectorEngine) computeScalars(group []job) {
	var challenges [laneCount]ifma.Challenge
	for lane, pending := range group {
		challenges[lane] = ifma.Challenge{R: pending.getR(), PublicKey: pending.PublicKey, Message: pending.Message}
	}
	e.hasher.HashChallenges(challenges[:len(group)])
	var digest [8]uint64
	var scalar signedBits
	for lane := range group {
		scalar.setBaseScalar(group[lane].getS())
		e.scalars[baseTerm].SetLane(lane, (*[5]uint64)(&scalar))
		e.hasher.StoreDigest(lane, &digest)
		scalar.setKeyScalar(&digest)
		e.scalars[keyTerm].SetLane(lane, (*[5]uint64)(&scalar))
	}
}

// computeResult sets result to sB - kA for each job of group.
func (e *vectorEngine) computeResult(result *ifma.Point, group []job, keyTables [][]ifma.Entry, steps *schedule) {
	e.computeScalars(group)
	var tables [termCount]ifma.Tables
	baseTable := getBaseTable()
	for lane := range laneCount {
		tables[baseTerm][lane], tables[keyTerm][lane] = &baseTable[0], &keyTables[0][0]
	}
	for lane, table := range keyTables {
		tables[keyTerm][lane] = &table[0]
	}

	sum := &e.accumulator
	sum.SetIdentity()
	for i := -prefetchDistance; i < stepCount; i++ {
		if ahead := i + prefetchDistance; ahead < stepCount {
			next := &steps[ahead]
			e.selections[ahead].Select(&tables[next.term], &e.scalars[next.term], &next.digit)
		}
		if i >= 0 {
			for range steps[i].doublingCount {
				sum.Double(&sum.Point)
			}
			sum.AddSelection(&e.selections[i])
		}
	}
	*result = sum.Point
}

// compareResults sets Valid for each job to whether its result equals its R up to a point of small order.
func (e *vectorEngine) compareResults(jobs []job) {
	e.results.invertZ(countGroups(jobs))
	for index := range countGroups(jobs) {
		group, result := getGroup(jobs, index), &e.results.points[index]
		var computed, claimed ifma.Words
		result.Encode(&computed, &e.results.inverseZ[index])
		for lane := range group {
			claimed.SetLane(lane, group[lane].getR())
		}
		valid := computed.MatchLanes(&claimed)
		if used := ifma.Mask(1<<len(group) - 1); valid&used != used {
			point := &e.accumulator.Point
			decoded := point.Decode(&claimed)
			valid = decoded & point.Subtract(result, point).FindSmallOrder()
		}
		for lane := range group {
			group[lane].Valid = valid.HasLane(lane)
		}
	}
}
