package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/prometheus/procfs"

	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

// maxRecoveredP99Ms is the p99 within which a second counts as recovered.
const maxRecoveredP99Ms = 250

// sample has the means of the running nodes, and the largest resident size.
type sample struct {
	cpuSeconds      float64
	descriptorCount int
	residentBytes   int
	// loadSeconds is the busy time of the load's CPUs, and stolenSeconds the time that the host withheld from all CPUs.
	loadSeconds, stolenSeconds float64
}

func takeSample(nodes []*supervisor.Process, loadCPUs string) (s sample, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return s, err
	}
	machine, err := proc.Stat()
	if err != nil {
		return s, err
	}
	s.stolenSeconds = machine.CPUTotal.Steal
	for index, cpu := range machine.CPU {
		if slices.Contains(strings.Split(loadCPUs, ","), fmt.Sprint(index)) {
			s.loadSeconds += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
		}
	}
	for _, node := range nodes {
		if node.HasExited() {
			return s, node.DescribeExit()
		}
		process, err := proc.Proc(node.PID())
		if err != nil {
			return s, err
		}
		stat, err := process.Stat()
		if err != nil {
			return s, err
		}
		descriptorCount, err := process.FileDescriptorsLen()
		if err != nil {
			return s, err
		}
		s.cpuSeconds += stat.CPUTime() / float64(len(nodes))
		s.descriptorCount += descriptorCount / len(nodes)
		s.residentBytes = max(s.residentBytes, stat.ResidentMemory())
	}
	return s, nil
}

type result struct {
	report        history.Report
	restartSecond int
	// samples has one element for the start of each second, and one for the end of the load.
	samples []sample
}

// print numbers the seconds from the restart. It returns an error if an answer was wrong.
func (r *result) print(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "second\tp50 ms\tp99 ms\tgoodput\tcores\tfds\tMiB\tload cores\tstolen\t")
	recoverySeconds := 0
	for index, second := range r.report.Timeline[:min(len(r.report.Timeline), len(r.samples)-1)] {
		start, end := r.samples[index], r.samples[index+1]
		fmt.Fprintf(table, "%d\t%.1f\t%.1f\t%d\t%.2f\t%d\t%d\t%.1f\t%.1f\t\n",
			index-r.restartSecond, second.P50Ms, second.P99Ms, second.Goodput, max(end.cpuSeconds-start.cpuSeconds, 0), end.descriptorCount, end.residentBytes>>20,
			end.loadSeconds-start.loadSeconds, end.stolenSeconds-start.stolenSeconds)
		if second.P99Ms > maxRecoveredP99Ms {
			recoverySeconds = max(index+1-r.restartSecond, 0)
		}
	}
	if err := table.Flush(); err != nil {
		return err
	}
	qualifier := ""
	if recoverySeconds+r.restartSecond == len(r.samples)-1 {
		qualifier = "at least "
	}
	fmt.Fprintf(output, "p99 is above %d ms for %s%d s after the restart; %d timeouts\n", maxRecoveredP99Ms, qualifier, recoverySeconds, r.report.UnresolvedCount)
	if r.report.ViolationCount > 0 {
		return fmt.Errorf("the history has %d violations, expected 0", r.report.ViolationCount)
	}
	return nil
}
