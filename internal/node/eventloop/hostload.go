package eventloop

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// hostLoadSampler measures the utilization of the CPUs that this process may use, by all processes. The loop owns it.
type hostLoadSampler struct {
	previous   cpuTimes
	sampledAt  time.Time
	isSampling bool
}

// cpuTimes has seconds since the boot, summed over CPUs. Time that a hypervisor withheld counts as busy.
type cpuTimes struct{ busy, idle float64 }

// readCPUTimes returns zeros if the kernel does not provide the times.
func readCPUTimes() cpuTimes {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return cpuTimes{}
	}
	stat, _ := proc.Stat() // It has no CPUs after an error.
	return sumCPUTimes(stat.CPU, &allowed)
}

func sumCPUTimes(cpus map[int64]procfs.CPUStat, allowed *unix.CPUSet) (times cpuTimes) {
	for index, cpu := range cpus {
		if allowed.IsSet(int(index)) {
			times.busy += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
			times.idle += cpu.Idle + cpu.Iowait
		}
	}
	return times
}

// recordSample returns the busy share of the time since the previous sample, or 0 if that is unknown.
func (s *hostLoadSampler) recordSample(times cpuTimes) (utilization float64) {
	previous := s.previous
	s.previous, s.isSampling = times, false
	busy, idle := times.busy-previous.busy, times.idle-previous.idle
	if previous == (cpuTimes{}) || busy <= 0 || idle < 0 {
		return 0
	}
	return busy / (busy + idle)
}

// sampleHostLoadIfDue updates batcher.hostUtilization in the background.
func (l *Loop) sampleHostLoadIfDue() {
	s, now := &l.hostLoad, l.verifier.Now
	if s.isSampling || now.Sub(s.sampledAt) < hostSampleInterval {
		return
	}
	s.isSampling, s.sampledAt = true, now
	go func() {
		times := readCPUTimes()
		l.post(func() { l.store.batcher.hostUtilization = s.recordSample(times) })
	}()
}
