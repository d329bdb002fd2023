package isolation

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// schedulerTimes are how long threads ran, and how long they were runnable without a CPU.
type schedulerTimes struct{ running, waiting time.Duration }

// readSchedulerTimes sums the threads of all nodes. Without Linux's scheduler statistics it returns zeros.
func (m *target) readSchedulerTimes() (sum schedulerTimes) {
	for _, process := range m.ListProcesses() {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", process.PID()))
		for _, path := range paths {
			var thread schedulerTimes
			content, _ := os.ReadFile(path) // The thread may have exited.
			_, _ = fmt.Sscan(string(content), &thread.running, &thread.waiting)
			sum.running += thread.running
			sum.waiting += thread.waiting
		}
	}
	return sum
}

func (s schedulerTimes) subtract(earlier schedulerTimes) schedulerTimes {
	return schedulerTimes{s.running - earlier.running, s.waiting - earlier.waiting}
}

// isStarved reports whether other processes left the nodes under half of the CPU time that they
// needed. A flood that only keeps a node busy adds running time, so it does not count as starvation.
func (s schedulerTimes) isStarved() bool { return s.waiting > s.running }
