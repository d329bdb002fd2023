package fleet

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/jsonfile"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

// Report is the merged result of all machines.
type Report struct {
	*history.MergedReport
	// Machines counts the machines of each description.
	Machines  map[string]int `json:"machines"`
	Resources []Resources    `json:"resources"`
	Messages  []Message      `json:"messages"`
}

// Resources describes the machines of one role in one phase.
type Resources struct {
	Phase string `json:"phase"`
	Role  Role   `json:"role"`
	// The CPU times are per accepted new certificate. The machines' includes the processes'.
	ProcessCPUMicroseconds float64 `json:"processCpuMicroseconds"`
	MachineCPUMicroseconds float64 `json:"machineCpuMicroseconds"`
	// The percentages are of all CPU time. The maxima are those of one machine over the phase.
	BusyPercent          float64 `json:"busyPercent"`
	MaxBusyPercent       float64 `json:"maxBusyPercent"`
	StealPercent         float64 `json:"stealPercent"`
	MaxStealPercent      float64 `json:"maxStealPercent"`
	LeastIdleMachine     string  `json:"leastIdleMachine"`
	MeanResidentMiB      float64 `json:"meanResidentMiB"`
	MaxResidentMiB       int     `json:"maxResidentMiB"`
	MeanConnectionCount  float64 `json:"meanConnectionCount"`
	RetransmittedPercent float64 `json:"retransmittedPercent"`
}

type machineResult struct {
	Hardware
	samples []Sample
}

// results has the files of all machines.
type results struct {
	summaryPaths []string
	machines     []machineResult
	messages     messageTable
}

func (r *results) addFile(path string, entry fs.DirEntry, err error) error {
	switch {
	case err != nil:
	case strings.HasSuffix(path, summarySuffix):
		r.summaryPaths = append(r.summaryPaths, path)
	case entry.Name() == hardwareFile:
		var machine machineResult
		if err = jsonfile.Read(path, &machine.Hardware); err == nil {
			machine.samples, err = readSamples(filepath.Join(filepath.Dir(path), samplesFile))
		}
		r.machines = append(r.machines, machine)
	case entry.Name() == messagesFile:
		var messages []Message
		err = jsonfile.Read(path, &messages)
		for _, message := range messages {
			r.messages.addMessage(message)
		}
	}
	return err
}

// readSamples skips a line that a crash or a concurrent copy has cut, and a file that a failed start has not created.
func readSamples(path string) (samples []Sample, err error) {
	content, err := os.ReadFile(path)
	if err != nil && !os.IsNotExist(err) {
		return nil, err
	}
	for line := range bytes.Lines(content) {
		var sample Sample
		if json.Unmarshal(line, &sample) == nil {
			samples = append(samples, sample)
		}
	}
	return samples, nil
}

// BuildReport merges and checks the output directories that are in or below directories.
func BuildReport(directories []string, clockSkew time.Duration, phases []history.Phase) (*Report, error) {
	found := results{messages: make(messageTable)}
	for _, directory := range directories {
		if err := filepath.WalkDir(directory, found.addFile); err != nil {
			return nil, err
		}
	}
	summaries, err := history.ReadSummaryFiles(found.summaryPaths)
	if err != nil {
		return nil, err
	}
	merged, err := history.MergeSummaries(summaries, clockSkew, phases)
	if err != nil {
		return nil, err
	}
	report := &Report{MergedReport: merged, Machines: make(map[string]int), Messages: found.messages.listByFirstTime()}
	for _, m := range found.machines {
		report.Machines[fmt.Sprintf("%s: %d CPUs, %s, IFMA %t, Linux %s, %d descriptors", m.Role, m.CPUCount, m.Processor, m.HasIFMA, m.Kernel, m.DescriptorLimit)]++
	}
	for _, role := range []Role{RoleVerifiers, RoleLoad} {
		machines := slices.DeleteFunc(slices.Clone(found.machines), func(m machineResult) bool { return m.Role != role })
		for _, phase := range merged.Phases {
			report.Resources = append(report.Resources, computeResources(role, machines, phase, merged.StartUnixMs))
		}
	}
	return report, nil
}

func computeRatio[T int | int64](dividend, divisor T) float64 {
	if divisor == 0 {
		return 0
	}
	return float64(dividend) / float64(divisor)
}

func (c *Counters) computePercent(partMs int64) float64 {
	return 100 * computeRatio(partMs, c.BusyMs+c.StealMs+c.IdleMs)
}

func computeResources(role Role, machines []machineResult, phase history.PhaseFigures, startUnixMs int64) Resources {
	r := Resources{Phase: phase.Name, Role: role}
	var total Sample
	sampleCount, minIdlePercent := 0, 100.0
	for _, machine := range machines {
		var own Counters
		for _, sample := range machine.samples {
			if middleMs := sample.UnixMs - sampleInterval.Milliseconds()/2 - startUnixMs; middleMs < int64(phase.Start)*1000 || middleMs >= int64(phase.End)*1000 {
				continue
			}
			own.addCounters(sample.Counters, 1)
			total.ProcessCount += sample.ProcessCount
			total.TotalResidentMiB += sample.TotalResidentMiB
			total.ConnectionCount += sample.ConnectionCount
			r.MaxResidentMiB = max(r.MaxResidentMiB, sample.MaxResidentMiB)
			sampleCount++
		}
		total.addCounters(own, 1)
		r.MaxBusyPercent, r.MaxStealPercent = max(r.MaxBusyPercent, own.computePercent(own.BusyMs)), max(r.MaxStealPercent, own.computePercent(own.StealMs))
		if idlePercent := own.computePercent(own.IdleMs); own.BusyMs > 0 && idlePercent < minIdlePercent {
			minIdlePercent, r.LeastIdleMachine = idlePercent, machine.Name
		}
	}
	r.ProcessCPUMicroseconds = 1000 * computeRatio(total.ProcessMs, int64(phase.AcceptedCount))
	r.MachineCPUMicroseconds = 1000 * computeRatio(total.BusyMs, int64(phase.AcceptedCount))
	r.BusyPercent, r.StealPercent = total.computePercent(total.BusyMs), total.computePercent(total.StealMs)
	r.MeanResidentMiB, r.MeanConnectionCount = computeRatio(total.TotalResidentMiB, total.ProcessCount), computeRatio(total.ConnectionCount, sampleCount)
	r.RetransmittedPercent = 100 * computeRatio(total.RetransmittedSegments, total.SentSegments)
	return r
}

// String formats the report for a terminal, without the timelines and the informational messages.
func (r *Report) String() string {
	var text strings.Builder
	for _, description := range slices.Sorted(maps.Keys(r.Machines)) {
		fmt.Fprintf(&text, "%d × %s\n", r.Machines[description], description)
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nROLE\tPHASE\tPROCESS µS\tMACHINE µS\tBUSY % (MAX)\tSTEAL % (MAX)\tLEAST IDLE\tRSS MIB (MAX)\tCONNECTIONS\tRETRANSMITTED %")
	for _, row := range r.Resources {
		fmt.Fprintf(table, "%s\t%s\t%.0f\t%.0f\t%.0f (%.0f)\t%.1f (%.1f)\t%s\t%.0f (%d)\t%.0f\t%.2f\n", row.Role, row.Phase,
			row.ProcessCPUMicroseconds, row.MachineCPUMicroseconds, row.BusyPercent, row.MaxBusyPercent, row.StealPercent, row.MaxStealPercent,
			row.LeastIdleMachine, row.MeanResidentMiB, row.MaxResidentMiB, row.MeanConnectionCount, row.RetransmittedPercent)
	}
	fmt.Fprintln(table, "\nFIRST SECOND\tLAST SECOND\tCOUNT\tLEVEL\tVERIFIERS' MESSAGE")
	start := time.UnixMilli(r.StartUnixMs)
	for _, m := range r.Messages {
		if m.Level != "INFO" {
			fmt.Fprintf(table, "%.1f\t%.1f\t%d\t%s\t%s\n", m.First.Sub(start).Seconds(), m.Last.Sub(start).Seconds(), m.Count, m.Level, m.Text)
		}
	}
	table.Flush()
	return text.String() + "\n" + r.MergedReport.String()
}
