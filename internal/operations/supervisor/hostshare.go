package supervisor

import (
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/node/config"
)

// oversubscribedNodesPerCPU is the density from which a host is treated as oversubscribed.
const oversubscribedNodesPerCPU = 8

// On such a host a node allocates little, so more collections save memory cheaply.
// Each draws its own percentage, so that they do not all collect at once.
const minOversubscribedGCPercent, maxOversubscribedGCPercent = 20, 45

// hostShare divides a supervisor's CPUs among its nodes. The zero value leaves each node all of them.
type hostShare struct{ cpuCount, nodeCount int }

func newHostShare(nodeCount int) hostShare { return hostShare{runtime.GOMAXPROCS(0), nodeCount} }

func (s hostShare) isOversubscribed() bool {
	return s.nodeCount > 0 && s.nodeCount >= oversubscribedNodesPerCPU*s.cpuCount
}

// drawEnvironment returns one node's runtime settings, except those that this process's environment has.
func (s hostShare) drawEnvironment() (environment []string) {
	if s.nodeCount > 1 && os.Getenv("GOMAXPROCS") == "" {
		environment = append(environment, "GOMAXPROCS="+strconv.Itoa(config.ComputeThreadCount(s.cpuCount, s.nodeCount)))
	}
	if s.isOversubscribed() && os.Getenv("GOGC") == "" {
		percent := minOversubscribedGCPercent + rand.N(maxOversubscribedGCPercent-minOversubscribedGCPercent)
		environment = append(environment, "GOGC="+strconv.Itoa(percent))
	}
	return environment
}

// enableBatchScheduling keeps a node from preempting the one that has just sent it a
// message, and has more to send. Later threads and child processes inherit the policy.
// A failure costs only speed. See journal/decisions/many-processes.md.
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
