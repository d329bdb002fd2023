package quorummodel

import (
	"flag"
	"strings"
	"testing"
)

var (
	isExhaustive  = flag.Bool("exhaustive", false, "also search the large cases, and search for each counterexample")
	searchTimeout = flag.Duration("search-timeout", 0, "duration after which one search fails as incomplete; 0 means none")
	maxStateCount = flag.Int("max-states", 100_000_000, "number of states, of up to 80 bytes each, above which one search fails as incomplete")
)

// checker hides the type parameters of a model.
type checker struct {
	exploreStates func(searchLimits) searchResult
	replayTrace   func([]string) (string, error)
}

func newChecker[State, Key comparable](m model[State, Key]) checker {
	return checker{
		exploreStates: func(limits searchLimits) searchResult { return exploreStates(m, limits) },
		replayTrace:   func(trace []string) (string, error) { return replayTrace(m, trace) },
	}
}

type caseSize bool

const small, large caseSize = false, true

// safeCase has no reachable violation.
type safeCase[Model any] struct {
	name  string
	size  caseSize
	model Model
}

// unsafeCase has a counterexample once weaken has changed its model, and the unchanged model prevents that counterexample.
type unsafeCase[Model any] struct {
	name              string
	model             Model
	weaken            func(*Model)
	expectedViolation string
	// trace has the counterexample's steps, separated by "; ".
	trace string
}

func runSearch(t *testing.T, c checker, expectedViolation string) {
	t.Helper()
	result := c.exploreStates(searchLimits{maxStateCount: *maxStateCount, timeout: *searchTimeout})
	t.Logf("%d states, counterexample %q", result.stateCount, strings.Join(result.trace, "; "))
	if result.isIncomplete {
		t.Fatalf("the search is incomplete after %d states", result.stateCount)
	}
	if result.violation != expectedViolation {
		t.Fatalf("the violation is %q, expected %q", result.violation, expectedViolation)
	}
}

func runSafeCases[Model any](t *testing.T, createChecker func(Model) checker, cases []safeCase[Model]) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			if c.size == large && !*isExhaustive {
				t.Skip("a large case needs -exhaustive")
			}
			t.Parallel()
			runSearch(t, createChecker(c.model), "")
		})
	}
}

func runUnsafeCases[Model any](t *testing.T, createChecker func(Model) checker, cases []unsafeCase[Model]) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			weakened, trace := c.model, strings.Split(c.trace, "; ")
			c.weaken(&weakened)
			if *isExhaustive {
				runSearch(t, createChecker(weakened), c.expectedViolation)
			}
			if violation, err := createChecker(weakened).replayTrace(trace); err != nil || violation != c.expectedViolation {
				t.Errorf("the weakened model's violation is %q, expected %q; error: %v", violation, c.expectedViolation, err)
			}
			if violation, _ := createChecker(c.model).replayTrace(trace); violation != "" {
				t.Errorf("the unchanged model's violation is %q, expected none", violation)
			}
		})
	}
}

func allowAnyStale(_, silentCount int) bool { return silentCount == 0 }

func allowThreeStale(staleCount, silentCount int) bool { return silentCount == 0 && staleCount <= 3 }

// allowFaultModel is the fault model of a group of even size.
func allowFaultModel(staleCount, silentCount int) bool {
	return silentCount == 0 || silentCount == 1 && staleCount <= 1
}

func allowOneSilent(staleCount, silentCount int) bool { return staleCount == 0 && silentCount <= 1 }
