package node

import (
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"

	"golang.org/x/sys/unix"
)

// oversubscribedNodesPerCPU is the density from which a host is treated as oversubscribed.
const oversubscribedNodesPerCPU = 8

// On such a host a node allocates little, so more collections save memory cheaply.
// Each draws its own percentage, so that they do not all collect at once.
const minOversubscribedGCPercent, maxOversubscribedGCPercent = 20, 45

func isOversubscribed(hostNodeCount int) bool {
	return hostNodeCount >= oversubscribedNodesPerCPU*runtime.NumCPU()
}

// tuneRuntime gives the process its share of a host that runs hostNodeCount
// verifiers, unless the environment sets one, and returns its thread count.
// Call it once: a second call would divide the share again.
func tuneRuntime(hostNodeCount int) int {
	if isOversubscribed(hostNodeCount) {
		enableBatchScheduling()
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(minOversubscribedGCPercent + rand.N(maxOversubscribedGCPercent-minOversubscribedGCPercent))
		}
	}
	if os.Getenv("GOMAXPROCS") == "" {
		// With one thread, passing work between goroutines wakes nothing. With more,
		// two extra ones keep the event loop and the disk writer from queueing
		// behind the signature workers.
		cpuCount, threadCount := runtime.GOMAXPROCS(0), 1
		if share := cpuCount / max(hostNodeCount, 1); share > 1 {
			threadCount = min(share+2, cpuCount)
		}
		runtime.GOMAXPROCS(threadCount)
	}
	return runtime.GOMAXPROCS(0)
}

// enableBatchScheduling keeps the process from preempting the node that has just
// sent it a message, and has more to send. Later threads inherit the policy.
// A failure costs only speed. See journal/many-processes.md.
func enableBatchScheduling() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(id, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Policy = unix.SCHED_BATCH
			_ = unix.SchedSetAttr(id, attributes, 0)
		}
	}
}
