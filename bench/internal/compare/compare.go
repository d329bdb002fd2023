// Package compare runs qcmesh, the etcd peer and the direct reference in
// alternation on the same CPUs, and reports their ratios.
package compare

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
)

const partSaturation = "saturation"

// Parts lists the parts of a full comparison.
var Parts = []string{"p99-20k", "p99-40k", partSaturation}

var latencyParts = map[string]struct {
	measure measure
	rate    int
	systems []string
}{
	"p99-20k": {measureP99Half, 20_000, []string{systemQcmesh, systemCoordinated, systemPeerPacked, systemPeerPlain, systemReference}},
	"p99-40k": {measureP99Peak, 40_000, []string{systemQcmesh, systemCoordinated, systemPeerPacked, systemReference}},
}

// initialRates and initialStep start the searches of the first round. They affect
// only the number of runs. The reference has no entry: its limit is the disk's
// bandwidth.
var initialRates = map[string]int{
	systemQcmesh: 60_000, systemCoordinated: 100_000, systemPortable: 20_000, systemPeerPacked: 30_000, systemPeerPlain: 15_000,
}

const initialStep = 1.2

// Options describes a comparison.
type Options struct {
	Servers          harness.ServerOptions
	LoadCPUs         string
	Systems, Parts   []string
	RoundCount       int
	Duration, WarmUp time.Duration
	// Progress receives a line of text per run, and RunLog a line of JSON.
	Progress, RunLog io.Writer
}

func (o *Options) validate() error {
	for _, system := range o.Systems {
		if !slices.Contains(Systems, system) {
			return fmt.Errorf("--systems contains %q, expected some of %v", system, Systems)
		}
	}
	for _, part := range o.Parts {
		if !slices.Contains(Parts, part) {
			return fmt.Errorf("--parts contains %q, expected some of %v", part, Parts)
		}
	}
	if o.RoundCount < 1 {
		return fmt.Errorf("--rounds is %d, expected at least 1", o.RoundCount)
	}
	return nil
}

// trial identifies one run. Its round is also the seed of the schedule.
type trial struct {
	Round  int    `json:"round"`
	System string `json:"system"`
	Rate   int    `json:"rate"`
}

type comparison struct {
	runner
	samples        samples
	sustainedRates map[string]int // of the previous round, by system
}

// RunComparison builds the systems from the checkout that holds the working
// directory, measures them, and writes the tables to output.
func RunComparison(ctx context.Context, options Options, output io.Writer) error {
	if err := options.validate(); err != nil {
		return err
	}
	binaryDirectory, err := os.MkdirTemp("", "qcmesh-bench-binaries-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(binaryDirectory)
	c := &comparison{runner{&options, binaryDirectory}, make(samples), make(map[string]int)}
	fmt.Fprintln(options.Progress, "Building qcmesh, peer and reference")
	if err := c.buildBinaries(ctx); err != nil {
		return err
	}
	for round := 1; round <= options.RoundCount; round++ {
		if err := c.runRound(ctx, round); err != nil {
			return err
		}
	}
	fmt.Fprintf(output, "Servers on CPUs %s, load on CPUs %s; %d rounds of %s runs.\n",
		options.Servers.CPUs, options.LoadCPUs, options.RoundCount, options.Duration)
	return c.samples.writeTables(output)
}

func (c *comparison) runRound(ctx context.Context, round int) error {
	for _, part := range Parts {
		for _, system := range Systems {
			if !slices.Contains(c.Parts, part) || !slices.Contains(c.Systems, system) {
				continue
			}
			var err error
			if latency := latencyParts[part]; slices.Contains(latency.systems, system) {
				err = c.measureLatency(ctx, trial{round, system, latency.rate}, latency.measure)
			} else if rate, found := initialRates[system]; found && part == partSaturation {
				err = c.measureSaturation(ctx, trial{round, system, rate})
			}
			if err != nil {
				return fmt.Errorf("round %d, %s of %s: %w", round, part, system, err)
			}
		}
	}
	return nil
}

func (c *comparison) measureLatency(ctx context.Context, t trial, m measure) error {
	result, err := c.runTrial(ctx, t)
	if err == nil {
		c.addSample(series{t.System, m}, result.P99Ms)
	}
	return err
}

func (c *comparison) measureSaturation(ctx context.Context, first trial) error {
	system, step := first.System, initialStep
	if previousRate, found := c.sustainedRates[system]; found {
		first.Rate, step = previousRate, rateResolution
	}
	found, err := findSaturation(first.Rate, step, func(rate int) (*harness.Result, error) {
		return c.runTrial(ctx, trial{first.Round, system, rate})
	})
	if err == nil {
		c.sustainedRates[system] = found.offeredRate
		c.addSample(series{system, measureRate}, found.achievedRate)
		c.addSample(series{system, measureCPU}, found.cpuMicroseconds)
	}
	return err
}

func (c *comparison) addSample(s series, value float64) { c.samples[s] = append(c.samples[s], value) }

func (c *comparison) runTrial(ctx context.Context, t trial) (*harness.Result, error) {
	result, err := c.runSystem(ctx, t)
	if err != nil {
		return nil, fmt.Errorf("at %d/s: %w", t.Rate, err)
	}
	fmt.Fprintf(c.Progress, "round %d  %-18s  offered %6d/s  achieved %6.0f/s  p50 %7.2f ms  p99 %7.2f ms  CPU %5.1f µs  send lag p99 %.2f ms  unresolved %d\n",
		t.Round, t.System, t.Rate, result.AchievedRate, result.P50Ms, result.P99Ms,
		result.Usage.CPUMicrosecondsPerCertificate, result.SendLag.P99Ms, result.UnresolvedCount)
	return result, json.NewEncoder(c.RunLog).Encode(struct {
		trial
		*harness.Result
	}{t, result})
}
