// Prechecks compares signature checks at the owners with checks in the client, on one group of six.
//
// Each scenario sends the default mix. listing then times `qcmesh acceptances`, spray adds forgeries on new rounds
// from one identity, which lies if the clients precheck, and failure kills two nodes for a quarter of the run.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

type options struct {
	directory, executable, loadExecutable, loadCPUs string
	nodeCPUs, cases                                 []string
	duration, warmUp                                time.Duration
	clientCount                                     int
}

// benchmarkCase is one run on a new mesh.
type benchmarkCase struct {
	isPrechecked bool
	scenario     string
	rate         int
}

func main() {
	o := new(options)
	root := &cobra.Command{
		Use: "prechecks", Short: "Compare signature checks at the owners with checks in the client", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runCases(command.Context(), o) },
	}
	flags := root.Flags()
	flags.StringVar(&o.directory, "directory", os.TempDir(), "parent of the temporary data directory; must be on the disk to measure, not on tmpfs")
	flags.StringVar(&o.executable, "qcmesh", "", "the qcmesh binary, built from the same commit as this command (default: build it)")
	flags.StringVar(&o.loadExecutable, "load-qcmesh", "", "another binary for the clients")
	flags.StringSliceVar(&o.nodeCPUs, "node-cpus", []string{""}, "CPU ranges, which the nodes take in turn, such as 0-1,2-3,4-5,6-7,8-9,10-11")
	flags.StringVar(&o.loadCPUs, "load-cpus", "", "pin the clients to this CPU list")
	flags.StringSliceVar(&o.cases, "cases", []string{"owners:mix:3000", "client:mix:3000"}, "runs, each as owners or client, then mix, listing, spray or failure, then the rate")
	flags.DurationVar(&o.duration, "duration", 4*time.Second, "length of each timed part")
	flags.DurationVar(&o.warmUp, "warm-up", 2*time.Second, "length of the untimed load before it")
	flags.IntVar(&o.clientCount, "clients", 200, "number of clients")
	harness.ExecuteCommand(root)
}

func parseCase(text string) (benchmarkCase, error) {
	if fields := strings.Split(text, ":"); len(fields) == 3 {
		rate, err := strconv.Atoi(fields[2])
		isDesign, isScenario := fields[0] == "owners" || fields[0] == "client", slices.Contains([]string{"mix", "listing", "spray", "failure"}, fields[1])
		if err == nil && isDesign && isScenario {
			return benchmarkCase{fields[0] == "client", fields[1], rate}, nil
		}
	}
	return benchmarkCase{}, fmt.Errorf("case is %q, expected the form client:mix:3000", text)
}

func runCases(ctx context.Context, o *options) error {
	if o.executable == "" {
		directory, err := os.MkdirTemp("", "qcmesh-bench-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		o.executable = filepath.Join(directory, "qcmesh")
		if err := harness.BuildCommands(ctx, directory, ".", "./cmd/qcmesh"); err != nil {
			return err
		}
	}
	if o.loadExecutable == "" {
		o.loadExecutable = o.executable
	}
	for _, text := range o.cases {
		c, err := parseCase(text)
		if err != nil {
			return err
		}
		figures, err := c.measure(ctx, o)
		if err != nil {
			return fmt.Errorf("case %s: %w", text, err)
		}
		fmt.Println(text, figures)
	}
	return nil
}

func (c benchmarkCase) measure(ctx context.Context, o *options) (figures string, err error) {
	m, err := startMesh(ctx, o)
	if err != nil {
		return "", err
	}
	defer m.stop()
	disturb, suffix := func() error { return nil }, ""
	switch c.scenario {
	case "spray":
		f, err := prepareForger(ctx, m.directory, c.isPrechecked)
		if err != nil {
			return "", err
		}
		defer f.client.Close()
		disturb = func() (err error) {
			suffix, err = f.spray(ctx, sprayFactor*c.rate, o.duration)
			return err
		}
	case "failure":
		disturb = func() error { return m.restartTwoNodes(ctx, o.duration/4, o.duration/4) }
	}
	report, err := c.sendLoad(ctx, o, m.directory, disturb)
	if err != nil {
		return "", err
	}
	if c.scenario == "listing" {
		start := time.Now()
		lines, err := harness.CaptureOutput(harness.NewCommand(ctx, o.loadCPUs, o.executable, "acceptances", "--directory", m.directory, "--since", "2000-01-01T00:00:00Z"))
		if err != nil {
			return "", err
		}
		suffix = fmt.Sprintf("; %d listed in %.1f s", bytes.Count(lines, []byte("\n")), time.Since(start).Seconds())
	}
	goodput, seconds := 0, report.Timeline[1:o.duration/time.Second]
	for _, second := range seconds {
		goodput += second.Goodput / len(seconds)
	}
	return fmt.Sprintf("%d/s p50 %.1f p99 %.1f CPU %.0f on %d + %.0f%s", goodput, report.P50Ms, report.P99Ms,
		report.Usage.CPUMicrosecondsPerCertificate, report.Usage.NodeCount, report.GeneratorCPUMicrosecondsPerRequest, suffix), nil
}

// sendLoad calls disturb at the start of the timed part. A wrong answer is an error.
func (c benchmarkCase) sendLoad(ctx context.Context, o *options, directory string, disturb func() error) (*history.Report, error) {
	load := harness.NewCommand(ctx, o.loadCPUs, o.loadExecutable, "load", "--directory", directory, "--json", "--yes",
		"--rate", strconv.Itoa(c.rate), "--clients", strconv.Itoa(o.clientCount), "--duration", o.duration.String(), "--warm-up", o.warmUp.String(), "--timeout", "1s",
		"--disable-precheck="+strconv.FormatBool(!c.isPrechecked))
	var output, log strings.Builder
	load.Stdout = &output
	progress, err := load.StderrPipe()
	if err == nil {
		err = load.Start()
	}
	if err != nil {
		return nil, err
	}
	var disturbance errgroup.Group
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if fmt.Fprintln(&log, lines.Text()); strings.HasPrefix(lines.Text(), "Sending ") {
			disturbance.Go(disturb)
		}
	}
	if err := errors.Join(load.Wait(), disturbance.Wait()); err != nil {
		if _, isExit := errors.AsType[*exec.ExitError](err); isExit {
			err = fmt.Errorf("%w: %s%.2000s", err, &log, &output)
		}
		return nil, err
	}
	report := new(history.Report)
	if err := json.Unmarshal([]byte(output.String()), report); err != nil {
		return nil, err
	}
	if report.Usage == nil || len(report.Timeline) < int(o.duration/time.Second) {
		return nil, fmt.Errorf("the report lacks usage or seconds: %.2000s", &output)
	}
	return report, nil
}
