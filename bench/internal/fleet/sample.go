package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The files of an output directory.
const (
	hardwareFile  = "hardware.json"
	samplesFile   = "samples.jsonl"
	messagesFile  = "messages.json"
	summarySuffix = ".summary"
)

const sampleInterval = time.Second

// Hardware describes one machine.
type Hardware struct {
	Name            string
	Role            Role
	Processor       string
	CPUCount        int
	HasIFMA         bool
	Kernel          string
	DescriptorLimit uint64
}

func (m *Machine) writeHardware(role Role) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	processors, processorsErr := proc.CPUInfo()
	var system unix.Utsname
	var limit unix.Rlimit
	if err := errors.Join(processorsErr, unix.Uname(&system), unix.Getrlimit(unix.RLIMIT_NOFILE, &limit), os.MkdirAll(m.OutputDirectory, 0o750)); err != nil {
		return err
	}
	return writeJSON(filepath.Join(m.OutputDirectory, hardwareFile), Hardware{
		Name: m.Name, Role: role, Processor: processors[0].ModelName, CPUCount: runtime.NumCPU(),
		HasIFMA: slices.Contains(processors[0].Flags, "avx512ifma"), Kernel: unix.ByteSliceToString(system.Release[:]), DescriptorLimit: limit.Max,
	})
}

// Counters are a machine's work in some interval. CPU times are sums over its CPUs.
type Counters struct {
	// ProcessMs is the CPU time of the verifiers or load generators, and BusyMs that of everything.
	ProcessMs, BusyMs, StealMs, IdleMs  int64
	SentSegments, RetransmittedSegments int64
}

func (c *Counters) addCounters(other Counters, factor int64) {
	c.ProcessMs += factor * other.ProcessMs
	c.BusyMs += factor * other.BusyMs
	c.StealMs += factor * other.StealMs
	c.IdleMs += factor * other.IdleMs
	c.SentSegments += factor * other.SentSegments
	c.RetransmittedSegments += factor * other.RetransmittedSegments
}

// Sample has the counters since the previous one, and the state at UnixMs.
type Sample struct {
	UnixMs int64
	Counters
	ProcessCount, TotalResidentMiB, MaxResidentMiB int
	// ConnectionCount counts the machine's established TCP connections.
	ConnectionCount int
}

// sampler follows the children of parentPID.
type sampler struct {
	proc      procfs.FS
	parentPID int
	// processSeconds has the last CPU time of each child, also of those that have exited.
	processSeconds map[int]float64
}

// readTotals returns a sample whose counters are cumulative.
func (s *sampler) readTotals() (totals Sample, err error) {
	machine, machineErr := s.proc.Stat()
	processes, processesErr := s.proc.AllProcs()
	self, selfErr := s.proc.Self()
	network, networkErr := self.Snmp()
	if err := errors.Join(machineErr, processesErr, selfErr, networkErr); err != nil {
		return totals, err
	}
	cpu := machine.CPUTotal
	totals = Sample{UnixMs: time.Now().UnixMilli(), ConnectionCount: int(*network.CurrEstab), Counters: Counters{
		BusyMs: int64(1000 * (cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ)), StealMs: int64(1000 * cpu.Steal), IdleMs: int64(1000 * (cpu.Idle + cpu.Iowait)),
		SentSegments: int64(*network.OutSegs), RetransmittedSegments: int64(*network.RetransSegs),
	}}
	for _, process := range processes {
		// Any process may exit meanwhile.
		if stat, err := process.Stat(); err == nil && stat.PPID == s.parentPID && stat.State != "Z" {
			s.processSeconds[process.PID] = stat.CPUTime()
			totals.ProcessCount++
			totals.TotalResidentMiB += stat.ResidentMemory() >> 20
			totals.MaxResidentMiB = max(totals.MaxResidentMiB, stat.ResidentMemory()>>20)
		}
	}
	for _, seconds := range s.processSeconds {
		totals.ProcessMs += int64(1000 * seconds)
	}
	return totals, nil
}

// startSampling appends each sample at once, so that a crash of the machine loses no earlier one.
func (m *Machine) startSampling(ctx context.Context, parentPID int) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() { result <- appendSamples(ctx, filepath.Join(m.OutputDirectory, samplesFile), parentPID) }()
	return func() error {
		cancel()
		return <-result
	}
}

func appendSamples(ctx context.Context, path string, parentPID int) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	s := sampler{proc: proc, parentPID: parentPID, processSeconds: make(map[int]float64)}
	previous, err := s.readTotals()
	for err == nil {
		// Samples end at whole seconds, as phases do.
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Until(time.Now().Truncate(sampleInterval).Add(sampleInterval))):
		}
		var totals Sample
		if totals, err = s.readTotals(); err == nil {
			sample := totals
			sample.addCounters(previous.Counters, -1)
			previous, err = totals, json.NewEncoder(file).Encode(sample)
		}
	}
	return err
}
