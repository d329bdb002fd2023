package interfaces

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// cpuTimes separates the servers' CPU time from that of the benchmark's own client.
type cpuTimes struct {
	// servers has the verifiers, and then the gateway if it runs.
	servers []time.Duration
	// caller is this process, and the commands that it has run.
	caller time.Duration
}

func (b *benchmark) readCPUTimes() (times cpuTimes, err error) {
	var pids []int
	for _, process := range b.mesh.ListProcesses() {
		pids = append(pids, process.PID())
	}
	if b.gateway != nil {
		pids = append(pids, b.gateway.Process.Pid)
	}
	// The 10 ms ticks of /proc are too coarse for these short measurements.
	for _, pid := range pids {
		clockID := int32(^pid<<3 | 2) // what clock_getcpuclockid(3) returns on Linux
		var used unix.Timespec
		if err := unix.ClockGettime(clockID, &used); err != nil {
			return cpuTimes{}, fmt.Errorf("read the CPU clock of process %d: %w", pid, err)
		}
		times.servers = append(times.servers, time.Duration(used.Nano()))
	}
	for _, who := range []int{unix.RUSAGE_SELF, unix.RUSAGE_CHILDREN} {
		var usage unix.Rusage
		if err := unix.Getrusage(who, &usage); err != nil {
			return cpuTimes{}, err
		}
		times.caller += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return times, nil
}

// subtract requires that earlier has the same servers.
func (c cpuTimes) subtract(earlier cpuTimes) cpuTimes {
	difference := cpuTimes{caller: c.caller - earlier.caller}
	for index, used := range c.servers {
		difference.servers = append(difference.servers, used-earlier.servers[index])
	}
	return difference
}

func (c cpuTimes) getServerTotal() (total time.Duration) {
	for _, used := range c.servers {
		total += used
	}
	return total
}

func (c cpuTimes) getBusiestServer() time.Duration { return slices.Max(c.servers) }
