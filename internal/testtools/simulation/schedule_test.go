package simulation

import (
	"bytes"
	"flag"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

const (
	quickScheduleCount  = 400
	maxReportedFailures = 50
)

var (
	firstSeed     = flag.Uint64("seed", 1, "the seed of the first random schedule")
	scheduleCount = flag.Uint64("schedules", quickScheduleCount, "the number of random schedules")
	groupSize     = flag.Int("replicas", 0, "the group size of every random schedule, or 0 for a mix")
	isReplay      = flag.Bool("replay", false, "run only the first schedule, and print its events")
)

func TestRandomSchedules(t *testing.T) {
	requireSituations(t, runSchedules(t, RunSchedule, *scheduleCount), 0, falseAcceptance)
}

func TestSchedulesWithPrechecksAndForgers(t *testing.T) {
	requireSituations(t, runSchedules(t, RunPrecheckSchedule, (*scheduleCount+3)/4), falseAcceptance, earlyVote)
}

// requireSituations requires that a schedule has reached each situation from first to before end.
func requireSituations(t *testing.T, reachedCounts [situationCount]int, first, end Situation) {
	if t.Failed() || *isReplay {
		return
	}
	for situation := first; situation < end; situation++ {
		t.Logf("%8d schedules: %s", reachedCounts[situation], situation)
		if reachedCounts[situation] == 0 && *scheduleCount >= quickScheduleCount && *groupSize == 0 {
			t.Errorf("no schedule reached: %s", situation)
		}
	}
}

func TestSchedulesWithGrowth(t *testing.T) {
	runSchedules(t, RunGrowthSchedule, (*scheduleCount+7)/8)
}

func TestRestoresWithDamageAndStrayCopies(t *testing.T) {
	runSchedules(t, RunRestoreSchedule, (*scheduleCount+7)/8)
}

func TestSchedulesWithReinstalledGroups(t *testing.T) {
	requireSituations(t, runSchedules(t, RunReinstallSchedule, (*scheduleCount+3)/4), secondFirstStart, situationCount)
}

// runSchedules returns the number of schedules that reached each situation.
func runSchedules(t *testing.T, run func(uint64, int, io.Writer) Outcome, seedCount uint64) (reachedCounts [situationCount]int) {
	if *isReplay {
		if err := run(*firstSeed, *groupSize, os.Stdout).Err; err != nil {
			t.Fatal(err)
		}
		return reachedCounts
	}
	var (
		workers      sync.WaitGroup
		startedCount atomic.Uint64
		mutex        sync.Mutex
		failureCount int
		eventCount   uint64
	)
	addOutcome := func(seed uint64, outcome Outcome) {
		mutex.Lock()
		defer mutex.Unlock()
		eventCount += outcome.EventCount
		for situation, isReached := range outcome.Coverage {
			if isReached {
				reachedCounts[situation]++
			}
		}
		if outcome.Err != nil {
			if failureCount++; failureCount <= maxReportedFailures {
				t.Errorf("-seed %d -replay: %v", seed, outcome.Err)
			}
		}
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for count := startedCount.Add(1); count <= seedCount; count = startedCount.Add(1) {
				seed := *firstSeed + count - 1
				addOutcome(seed, run(seed, *groupSize, nil))
			}
		})
	}
	workers.Wait()

	t.Logf("%d of %d schedules failed, %d events", failureCount, seedCount, eventCount)
	return reachedCounts
}

func TestSeedDeterminesEveryEvent(t *testing.T) {
	for seed := range uint64(10) {
		var first, second bytes.Buffer
		RunSchedule(seed, *groupSize, &first)
		traced := RunSchedule(seed, *groupSize, &second)
		if !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d gave two different traces", seed)
		}
		if untraced := RunSchedule(seed, *groupSize, nil); untraced.EventCount != traced.EventCount {
			t.Errorf("seed %d has %d events without a trace and %d with one", seed, untraced.EventCount, traced.EventCount)
		}
	}
}

// The fault generator has not counted a superseded copy as stale, so a crash must not start it again.
func TestCrashDiscardsASupersededCopyThatWasOnceResumed(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		n := s.nodes[0]
		s.takeIdleSnapshots(n)[0].resumeProcess(resumption{hasSignal: true})
		s.waitUntilSettled()
		s.dropPackets(hasType[*wire.Superseded])
		successor := n.duplicate(emptyImage)
		s.runFor(3 * longWait)
		if len(n.disks) != 2 || n.current != successor.disk || n.isStale() {
			s.t.Fatalf("%s has %d disks and isStale=%t, expected a recovered successor beside the original", n.id, len(n.disks), n.isStale())
		}
		if n.restartProcess(); n.isStale() {
			s.t.Fatalf("%s is stale after a restart, expected only its successor's disk", n.id)
		}
	})
}
