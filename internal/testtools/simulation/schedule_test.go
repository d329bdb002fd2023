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
	reachedCounts := runSchedules(t, RunSchedule, *scheduleCount)
	if t.Failed() || *isReplay {
		return
	}
	for situation, count := range reachedCounts {
		t.Logf("%8d schedules: %s", count, Situation(situation))
		if count == 0 && *scheduleCount >= quickScheduleCount && *groupSize == 0 {
			t.Errorf("no schedule reached: %s", Situation(situation))
		}
	}
}

func TestRestoresWithDamageAndStrayCopies(t *testing.T) {
	runSchedules(t, RunRestoreSchedule, (*scheduleCount+7)/8)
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
