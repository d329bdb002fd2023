package failures

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

// Phase describes the new certificates that were scheduled between one step and the next.
type Phase struct {
	Name string `json:"name"`
	history.Distribution
	UndecidedCount int       `json:"undecidedCount"`
	P99MsBySecond  []float64 `json:"p99MsBySecond"`
}

// Report is the result of a run whose histories have passed the checker.
type Report struct {
	Phases []Phase `json:"phases"`
	// SendLag is how late the generator sent. Latency includes it.
	SendLag history.Distribution `json:"sendLag"`
	// GeneratorCPUMicrosecondsPerRequest includes the clients.
	GeneratorCPUMicrosecondsPerRequest float64        `json:"generatorCpuMicrosecondsPerRequest"`
	Usage                              *history.Usage `json:"usage,omitempty"`
	// ClientPacketsBySecond counts both directions, and is empty without Options.ClientPacketRate.
	ClientPacketsBySecond []int `json:"clientPacketsBySecond,omitempty"`
}

func buildReport(histories []*history.History, steps []Step) (*Report, error) {
	checked, err := history.Check(histories, history.Options{ClockSkew: history.DefaultClockSkew})
	if err != nil {
		return nil, err
	}
	if checked.ViolationCount > 0 {
		return nil, fmt.Errorf("the history has %d violations: %v", checked.ViolationCount, checked.Violations)
	}
	report := &Report{SendLag: checked.SendLag, GeneratorCPUMicrosecondsPerRequest: checked.GeneratorCPUMicrosecondsPerRequest, Usage: checked.Usage}
	name, start := "healthy", time.Duration(0)
	for _, step := range append(slices.Clone(steps), Step{Offset: histories[0].Duration}) {
		if step.Offset > start {
			report.Phases = append(report.Phases, measurePhase(histories, name, start, step.Offset))
		}
		name, start = fmt.Sprintf("%v %s %d", step.Offset, step.Action, step.Target), step.Offset
	}
	return report, nil
}

func measurePhase(histories []*history.History, name string, start, end time.Duration) Phase {
	phase, bySecond := Phase{Name: name}, make([][]time.Duration, (end-start+time.Second-1)/time.Second)
	for _, shard := range histories {
		for _, operation := range shard.Operations {
			if offset := operation.Scheduled - shard.TimedStart; operation.Kind == history.KindNew && offset >= start && offset < end {
				second := (offset - start) / time.Second
				bySecond[second] = append(bySecond[second], operation.End-operation.Scheduled)
				if !operation.IsDecided() {
					phase.UndecidedCount++
				}
			}
		}
	}
	phase.Distribution = history.ComputeDistribution(slices.Concat(bySecond...))
	for _, latencies := range bySecond {
		phase.P99MsBySecond = append(phase.P99MsBySecond, history.ComputeDistribution(latencies).P99Ms)
	}
	return phase
}

// WriteTable prints one row per phase.
func (r *Report) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Phase\tp50 ms\tp99\tp99.9\tUndecided\tp99 by second")
	for _, p := range r.Phases {
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.0f\t%d\t%.3g\n", p.Name, p.P50Ms, p.P99Ms, p.P999Ms, p.UndecidedCount, p.P99MsBySecond)
	}
	fmt.Fprintf(table, "Send lag p99: %.1f ms. Clients' CPU per request: %.0f µs.", r.SendLag.P99Ms, r.GeneratorCPUMicrosecondsPerRequest)
	if r.Usage != nil {
		fmt.Fprintf(table, " Verifiers' CPU per certificate: %.0f µs.", r.Usage.CPUMicrosecondsPerCertificate)
	}
	if len(r.ClientPacketsBySecond) > 0 {
		fmt.Fprintf(table, "\nClients' packets by second: %v", r.ClientPacketsBySecond)
	}
	fmt.Fprintln(table)
	return table.Flush()
}
