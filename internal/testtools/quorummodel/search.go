package quorummodel

import (
	"fmt"
	"hash/maphash"
	"slices"
	"time"
)

// model is a finite transition system. Two states with one key must be symmetric.
type model[State any, Key comparable] interface {
	getInitialState() State
	computeKey(State) Key
	decodeKey(Key) State
	visitSuccessors(State, func(State, step))
	// findViolation returns "" if the state satisfies the invariant.
	findViolation(State) string
}

// searchLimits end a search as incomplete. A zero timeout means none.
type searchLimits struct {
	maxStateCount int
	timeout       time.Duration
}

type searchResult struct {
	stateCount   int
	violation    string
	trace        []string
	isIncomplete bool
}

// exploreStates searches all reachable states breadth first, so a counterexample is a shortest one.
func exploreStates[State any, Key comparable](m model[State, Key], limits searchLimits) searchResult {
	table, start := stateTable[Key]{seed: maphash.MakeSeed()}, time.Now()
	table.addKey(m.computeKey(m.getInitialState()), -1)
	for index := int32(0); index < table.count; index++ {
		if int(table.count) > limits.maxStateCount || limits.timeout != 0 && index%1024 == 0 && time.Since(start) > limits.timeout {
			return searchResult{stateCount: int(table.count), isIncomplete: true}
		}
		state := m.decodeKey(table.getEntry(index).key)
		if violation := m.findViolation(state); violation != "" {
			return searchResult{stateCount: int(table.count), violation: violation, trace: buildTrace(m, table.listPath(index))}
		}
		m.visitSuccessors(state, func(next State, _ step) { table.addKey(m.computeKey(next), index) })
	}
	return searchResult{stateCount: int(table.count)}
}

// buildTrace follows path without the symmetry reduction, so that each owner keeps one index in the trace.
func buildTrace[State any, Key comparable](m model[State, Key], path []Key) (trace []string) {
	state := m.getInitialState()
	for position, key := range path {
		m.visitSuccessors(state, func(next State, taken step) {
			if len(trace) == position && m.computeKey(next) == key {
				state, trace = next, append(trace, taken.String())
			}
		})
		if len(trace) == position {
			panic(fmt.Sprintf("step %d of the counterexample has no transition, so computeKey merges states that are not symmetric", position))
		}
	}
	return trace
}

// replayTrace returns the violation that trace ends in. A step's text may match several transitions, and each is followed.
func replayTrace[State, Key comparable](m model[State, Key], trace []string) (violation string, err error) {
	states := map[State]bool{m.getInitialState(): true}
	for position, text := range trace {
		successors := make(map[State]bool)
		for state := range states {
			m.visitSuccessors(state, func(next State, taken step) {
				if taken.String() == text {
					successors[next] = true
				}
			})
		}
		if states = successors; len(states) == 0 {
			return "", fmt.Errorf("step %d, %q, has no transition", position, text)
		}
	}
	for state := range states {
		violation = max(violation, m.findViolation(state))
	}
	return violation, nil
}

const blockSize = 1 << 14

type tableEntry[Key comparable] struct {
	key    Key
	parent int32
}

// stateTable is an exact set of keys in the order of their insertion, so it is also the search's queue.
type stateTable[Key comparable] struct {
	blocks [][]tableEntry[Key]
	// slots have 0, or 1 plus the index of an entry.
	slots []int32
	count int32
	seed  maphash.Seed
}

func (t *stateTable[Key]) getEntry(index int32) *tableEntry[Key] {
	return &t.blocks[index/blockSize][index%blockSize]
}

func (t *stateTable[Key]) findSlot(key Key) *int32 {
	for position := maphash.Comparable(t.seed, key); ; position++ {
		if slot := &t.slots[position&uint64(len(t.slots)-1)]; *slot == 0 || t.getEntry(*slot-1).key == key {
			return slot
		}
	}
}

func (t *stateTable[Key]) addKey(key Key, parent int32) {
	if int(t.count) >= len(t.slots)/2 {
		t.slots = make([]int32, max(1024, 2*len(t.slots)))
		for index := range t.count {
			*t.findSlot(t.getEntry(index).key) = index + 1
		}
	}
	if slot := t.findSlot(key); *slot == 0 {
		if t.count%blockSize == 0 {
			t.blocks = append(t.blocks, make([]tableEntry[Key], blockSize))
		}
		*t.getEntry(t.count) = tableEntry[Key]{key, parent}
		t.count++
		*slot = t.count
	}
}

// listPath returns the keys from the initial state's successor to the entry at index.
func (t *stateTable[Key]) listPath(index int32) (path []Key) {
	for ; index > 0; index = t.getEntry(index).parent {
		path = append(path, t.getEntry(index).key)
	}
	slices.Reverse(path)
	return path
}
