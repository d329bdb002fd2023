package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/parallel"
)

// DefaultClockSkew is the default bound on the difference between two shards' clocks.
const DefaultClockSkew = 100 * time.Millisecond

const maxExamplesPerRule = 5

// Rule names a property that every history must have.
type Rule string

// The rules. docs/testing.md says what breaks each one.
const (
	RuleSingleAcceptance   Rule = "P1"
	RuleMajority           Rule = "P2"
	RuleQuarantine         Rule = "P3"
	RuleSameVerdict        Rule = "P4"
	RuleDurability         Rule = "P5"
	RuleFalseAcceptance    Rule = "false-acceptance"
	RuleFalseRefusal       Rule = "false-refusal"
	RuleReversedRefusal    Rule = "reversed-refusal"
	RuleFalseEvidence      Rule = "false-evidence"
	RuleLostEvidence       Rule = "lost-evidence"
	RuleMissedEquivocation Rule = "missed-equivocation"
	RuleMissingDigest      Rule = "missing-possibly-accepted"
	RuleImpossibleDigest   Rule = "false-possibly-accepted"
	RuleIgnoredSeal        Rule = "ignored-seal"
	RuleHistoryIncomplete  Rule = "wrong-history-incomplete"
)

// Violation is one breach of a rule.
type Violation struct {
	Rule    Rule   `json:"rule"`
	Message string `json:"message"`
}

// Findings is the checker's result.
type Findings struct {
	OperationCount   int          `json:"operationCount"`
	ViolationCount   int          `json:"violationCount"`
	ViolationsByRule map[Rule]int `json:"violationsByRule,omitempty"`
	// Violations holds a few examples for each broken rule.
	Violations []Violation `json:"violations,omitempty"`
}

// AddViolation counts a breach of rule, and keeps its message as an example.
func (f *Findings) AddViolation(rule Rule, format string, arguments ...any) {
	f.ViolationCount++
	f.countRule(rule, 1)
	if f.ViolationsByRule[rule] <= maxExamplesPerRule {
		f.Violations = append(f.Violations, Violation{rule, fmt.Sprintf(format, arguments...)})
	}
}

func (f *Findings) addFindings(other *Findings) {
	f.OperationCount += other.OperationCount
	f.ViolationCount += other.ViolationCount
	for _, example := range other.Violations {
		if f.ViolationsByRule[example.Rule] < maxExamplesPerRule {
			f.Violations = append(f.Violations, example)
		}
	}
	for rule, count := range other.ViolationsByRule {
		f.countRule(rule, count)
	}
}

func (f *Findings) countRule(rule Rule, count int) {
	if f.ViolationsByRule == nil {
		f.ViolationsByRule = make(map[Rule]int)
	}
	f.ViolationsByRule[rule] += count
}

func (f *Findings) sortViolations() {
	slices.SortFunc(f.Violations, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.Rule, b.Rule), cmp.Compare(a.Message, b.Message))
	})
}

// instant is a time on the clock of the history at index source.
type instant struct {
	source int
	offset time.Duration
}

// event is an operation of the history at index source.
type event struct {
	*Operation
	source int
}

func (e event) getStart() instant { return instant{e.source, e.Start} }
func (e event) getEnd() instant   { return instant{e.source, e.End} }

type checker struct {
	*Population
	histories []*History
	clockSkew time.Duration
	relations []relations // by committee
	// partitions holds every event, sorted by key and then by start. All events
	// of a key are in one partition.
	partitions [][]event
	// hasUnrecordedRestore allows any key to be sealed.
	hasUnrecordedRestore bool

	mutex    sync.Mutex
	findings *Findings
	// By signer. The first pass writes these under mutex; later ones only read.
	equivocatedSince    []earliest // a second digest was sent
	storedSince         []earliest // a response showed the evidence as stored
	revocationSentSince []earliest // a command to revoke the signer or an ancestor started
	revokedSince        []earliest // such a command succeeded, or a response showed the signer as revoked
}

// validateShards checks that histories are different shards of one run.
func validateShards(histories []*History) error {
	if len(histories) == 0 {
		return errors.New("no history to check")
	}
	first, seen := histories[0], make(map[int]bool)
	haveSameMembers := func(a, b Committee) bool { return slices.Equal(a.Members, b.Members) }
	for _, history := range histories {
		if history.RunID != first.RunID {
			return fmt.Errorf("the histories have run IDs %q and %q, expected shards of one run", first.RunID, history.RunID)
		}
		if history.ShardCount != first.ShardCount || !slices.EqualFunc(history.Committees, first.Committees, haveSameMembers) {
			return fmt.Errorf("shards %d and %d differ in their shard count or committees", first.ShardIndex, history.ShardIndex)
		}
		if seen[history.ShardIndex] {
			return fmt.Errorf("shard %d appears twice", history.ShardIndex)
		}
		seen[history.ShardIndex] = true
	}
	return nil
}

// newChecker returns a checker that adds to findings.
func newChecker(histories []*History, clockSkew time.Duration, findings *Findings) *checker {
	c := &checker{
		findings:             findings,
		Population:           &histories[0].Population,
		histories:            histories,
		clockSkew:            clockSkew,
		hasUnrecordedRestore: hasUnrecordedRestore(histories),
		equivocatedSince:     make([]earliest, len(histories[0].Lineage)),
		storedSince:          make([]earliest, len(histories[0].Lineage)),
		revocationSentSince:  make([]earliest, len(histories[0].Lineage)),
		revokedSince:         make([]earliest, len(histories[0].Lineage)),
	}
	for _, committee := range c.Committees {
		c.relations = append(c.relations, findRelations(c.Lineage, committee))
	}
	operationCount := 0
	for _, history := range histories {
		operationCount += len(history.Operations)
	}
	findings.OperationCount += operationCount
	c.partitionEvents(operationCount)
	return c
}

func (c *checker) partitionEvents(operationCount int) {
	const partitionSize = 4096 // so that a sort stays in the processor's cache
	c.partitions = make([][]event, operationCount/partitionSize+1)
	for source, history := range c.histories {
		for index := range history.Operations {
			operation := &history.Operations[index]
			hash := (operation.Round + uint64(operation.Committee)<<24) * 0x9e3779b97f4a7c15 >> 32
			partition := &c.partitions[hash%uint64(len(c.partitions))]
			*partition = append(*partition, event{operation, source})
		}
	}
	parallel.ProcessEach(len(c.partitions), func(index int) {
		slices.SortFunc(c.partitions[index], func(a, b event) int {
			if order := compareKeys(a, b); order != 0 {
				return order
			}
			return c.compareInstants(a.getStart(), b.getStart())
		})
	})
}

func compareKeys(a, b event) int {
	return cmp.Or(cmp.Compare(a.Committee, b.Committee), cmp.Compare(a.Round, b.Round))
}

// visitKeys calls visit, concurrently, with the events of each key in start order.
func (c *checker) visitKeys(visit func(events []event)) {
	parallel.ProcessEach(len(c.partitions), func(index int) {
		for events := c.partitions[index]; len(events) > 0; {
			count := 1
			for count < len(events) && compareKeys(events[0], events[count]) == 0 {
				count++
			}
			visit(events[:count])
			events = events[count:]
		}
	})
}

func (c *checker) checkRules() {
	c.visitKeys(c.collectEvidence)
	c.checkListings()
	c.collectRevocations()
	c.visitKeys(func(events []event) {
		for _, event := range events {
			c.checkAccusations(event)
			if event.IsDecided() {
				c.checkSeals(event)
				c.checkVerdict(event)
				c.checkQuarantine(event)
				c.checkMajority(event)
			}
		}
		c.checkKey(events)
	})
	c.findings.sortViolations()
}

// subtract returns a - b as the clocks show it.
func (c *checker) subtract(a, b instant) time.Duration {
	return time.Duration(c.histories[a.source].Origin.UnixNano()-c.histories[b.source].Origin.UnixNano()) + a.offset - b.offset
}

func (c *checker) compareInstants(a, b instant) int { return cmp.Compare(c.subtract(a, b), 0) }

// isBefore reports whether a is earlier than b, whatever the clocks' error.
func (c *checker) isBefore(a, b instant) bool {
	if a.source == b.source {
		return a.offset < b.offset
	}
	return c.subtract(b, a) > c.clockSkew
}

// earliest holds, per source, the first time at which something was observed.
type earliest []instant

func (e earliest) add(observed instant) earliest {
	for index := range e {
		if e[index].source == observed.source {
			e[index].offset = min(e[index].offset, observed.offset)
			return e
		}
	}
	return append(e, observed)
}

func (c *checker) isAnyBefore(observations earliest, limit instant) bool {
	return slices.ContainsFunc(observations, func(observed instant) bool { return c.isBefore(observed, limit) })
}

func (c *checker) reportViolation(rule Rule, format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.findings.AddViolation(rule, format, arguments...)
}

func (c *checker) reportEvent(rule Rule, e event, format string, arguments ...any) {
	history := c.histories[e.source]
	c.reportViolation(rule, "%s digest %d signed by members %s (%s request, group %d, shard %d, %v to %v) got %s (%s): %s",
		c.GetKey(e.Committee, e.Round), e.Digest, e.Valid, e.Kind, e.Group, history.ShardIndex,
		e.Start-history.TimedStart, e.End-history.TimedStart, e.Verdict, e.Reason, fmt.Sprintf(format, arguments...))
}
