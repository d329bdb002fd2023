package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	"github.com/wilhaven/qcmesh/internal/operations/retention"
)

// minStepDuration gives the p99 of a repeated command over 3,000 requests.
const minStepDuration = 10 * time.Second

// benchmark is the state that the steps share.
type benchmark struct {
	mesh
	*generator
	// targetDirectory receives the export, and the refilled store if hasTargetDisk.
	targetDirectory string
	hasTargetDisk   bool
	// loadWriteRate is measuredNode's in the last baseline, in MB/s.
	loadWriteRate float64
	damaged       []decision
	// initialRuns are the paths of all nodes' runs before their start at startedAt.
	initialRuns []string
	startedAt   time.Time
}

type step struct {
	// prepare, if set, runs before the load. run returns the figures as text.
	prepare       func(*benchmark, context.Context) error
	run           func(*benchmark, context.Context) (string, error)
	isWithoutLoad bool
}

var steps = map[string]step{
	"disk":           {run: (*benchmark).measureDisk, isWithoutLoad: true},
	"baseline":       {run: (*benchmark).measureBaseline},
	"idle":           {run: (*benchmark).measureIdleNode, isWithoutLoad: true},
	"exposure":       {run: (*benchmark).measureExposure},
	"acceptances":    {run: (*benchmark).measureAcceptances},
	"old-day":        {run: (*benchmark).measureOldDay},
	"check":          {run: (*benchmark).measureRetentionCheck},
	"prune":          {run: (*benchmark).measurePrune},
	"export":         {run: (*benchmark).measureExport},
	"convert":        {run: (*benchmark).measureConversion},
	"steady":         {run: (*benchmark).measureSteadyLoad},
	"damage":         {prepare: (*benchmark).damageMeasuredNode, run: (*benchmark).measureDamage},
	"refill":         {prepare: (*benchmark).eraseMeasuredNode, run: (*benchmark).measureRefill},
	"restart":        {run: (*benchmark).measureGroupRestart},
	"refill-restart": {prepare: (*benchmark).eraseMeasuredNode, run: (*benchmark).measureRestartDuringRefill},
	"audit":          {run: (*benchmark).auditMeasuredNode, isWithoutLoad: true},
}

// measureUsage returns the counters' increase during action, and the gauges after it.
func (b *benchmark) measureUsage(action func() error) (usage, error) {
	before, beforeErr := b.readUsage()
	actionErr := action()
	after, err := b.readUsage()
	after.cpuSeconds -= before.cpuSeconds
	after.readSize -= before.readSize
	after.writtenSize -= before.writtenSize
	return after, errors.Join(beforeErr, actionErr, err)
}

// measureDisk times a sequential write with one sync in targetDirectory.
func (b *benchmark) measureDisk(context.Context) (string, error) {
	const blockSize, blockCount = 4 << 20, 512
	block := make([]byte, blockSize)
	rand.Read(block)
	path, start := filepath.Join(b.targetDirectory, "speed"), time.Now()
	err := writeFile(path, block, blockCount)
	return formatSpeed(blockSize*blockCount/megabyte, time.Since(start)), errors.Join(err, os.Remove(path))
}

func (b *benchmark) measureBaseline(ctx context.Context) (string, error) {
	used, err := b.measureUsage(func() error { return sleepFor(ctx, minStepDuration) })
	b.loadWriteRate = used.writtenSize / minStepDuration.Seconds()
	return fmt.Sprintf("RSS %.0f MB, CPU %.0f%%", used.residentSize, 100*used.cpuSeconds/minStepDuration.Seconds()), err
}

// measureSteadyLoad lasts long enough for index flushes and a merge on every node.
func (b *benchmark) measureSteadyLoad(ctx context.Context) (string, error) {
	const duration = 150 * time.Second
	used, err := b.measureUsage(func() error { return sleepFor(ctx, duration) })
	return fmt.Sprintf("RSS %.0f MB, CPU %.0f%%", used.residentSize, 100*used.cpuSeconds/duration.Seconds()), err
}

// measureConversion requires a mesh of an earlier release. A conversion ends by deleting that release's runs.
func (b *benchmark) measureConversion(ctx context.Context) (string, error) {
	var err error
	for _, path := range b.initialRuns {
		if err == nil {
			err = waitUntil(ctx, func() bool {
				_, err := os.Stat(path)
				return errors.Is(err, os.ErrNotExist)
			})
		}
	}
	return fmt.Sprintf("all converted %.1f s after the start", time.Since(b.startedAt).Seconds()), err
}

func (b *benchmark) measureIdleNode(ctx context.Context) (string, error) {
	used, err := b.measureUsage(func() error { return sleepFor(ctx, minStepDuration) })
	return fmt.Sprintf("RSS %.0f MB, %d descriptors, CPU %.1f%%", used.residentSize, used.descriptorCount, 100*used.cpuSeconds/minStepDuration.Seconds()), err
}

// repeatCommand runs a command with --json back to back, and decodes its output into result.
// Only the first run starts with an empty page cache.
func (b *benchmark) repeatCommand(ctx context.Context, result any, check func() error, arguments ...string) (string, error) {
	var durations []float64
	for deadline := time.Now().Add(minStepDuration); time.Now().Before(deadline); {
		start := time.Now()
		output, err := b.runCommand(ctx, append(arguments, "--json")...)
		durations = append(durations, time.Since(start).Seconds())
		if err != nil {
			return "", err
		}
		if err := errors.Join(json.Unmarshal(output, result), check()); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("first %.2f s, median %.2f s", durations[0], slices.Sorted(slices.Values(durations))[len(durations)/2]), nil
}

func checkCount(name string, actual, expected int) error {
	if actual != expected {
		return fmt.Errorf("the number of %s is %d, expected %d", name, actual, expected)
	}
	return nil
}

// measureExposure must precede the prunes, which make an exposure incomplete.
func (b *benchmark) measureExposure(ctx context.Context) (string, error) {
	var result reports.Exposure
	return b.repeatCommand(ctx, &result, func() error {
		return checkCount("releases", len(result.Releases), b.history.dayCount*b.history.countRounds(exposedCommittee, 0))
	}, "evidence", "exposure", "--signer", b.history.getMember(exposedCommittee, 0).id)
}

// lineCounter keeps no output, so that a large one causes no garbage collection in the load generator.
type lineCounter int

func (c *lineCounter) Write(data []byte) (int, error) {
	*c += lineCounter(bytes.Count(data, []byte("\n")))
	return len(data), nil
}

// repeatListing runs `acceptances` back to back, and returns the figures and the line count of the last run.
func (b *benchmark) repeatListing(ctx context.Context, getFlags func() []string) (figures string, lineCount int, err error) {
	for deadline := time.Now().Add(minStepDuration); err == nil && time.Now().Before(deadline); {
		var count lineCounter
		var messages bytes.Buffer
		start, command := time.Now(), exec.CommandContext(ctx, b.Executable, append([]string{"acceptances", "--directory", b.Directory}, getFlags()...)...)
		command.Stdout, command.Stderr = &count, &messages
		if err = command.Run(); err != nil {
			err = fmt.Errorf("%w: %s", err, &messages)
		}
		figures, lineCount = fmt.Sprintf("%d lines in %.2f s", count, time.Since(start).Seconds()), int(count)
	}
	return figures, lineCount, err
}

// measureAcceptances lists the last minute.
func (b *benchmark) measureAcceptances(ctx context.Context) (string, error) {
	figures, _, err := b.repeatListing(ctx, func() []string { return []string{"--since", time.Now().Add(-time.Minute).Format(time.RFC3339)} })
	return figures, err
}

// measureOldDay lists the first retained day.
func (b *benchmark) measureOldDay(ctx context.Context) (string, error) {
	since := time.Now().Add(time.Duration(firstRetainedDay-b.history.dayCount)*dayDuration - dayDuration/2)
	figures, lineCount, err := b.repeatListing(ctx, func() []string {
		return []string{"--since", since.Format(time.RFC3339), "--until", since.Add(dayDuration).Format(time.RFC3339)}
	})
	return figures, errors.Join(err, checkCount("lines", lineCount, b.history.countDecisions(firstRetainedDay)))
}

// buildRetentionCommand selects the epochs up to lastDay.
func (b *benchmark) buildRetentionCommand(lastDay int, flags ...string) []string {
	age := time.Duration(b.history.dayCount-lastDay-1)*dayDuration - dayDuration/2
	return append([]string{"registry", "prune", "--older-than", fmt.Sprintf("%.0fh", age.Hours())}, flags...)
}

// measureRetentionCheck must precede the prunes.
func (b *benchmark) measureRetentionCheck(ctx context.Context) (string, error) {
	var result retention.Result
	return b.repeatCommand(ctx, &result, func() error {
		return checkCount("selected epochs", len(result.Epochs), committeeCount)
	}, b.buildRetentionCommand(0, "--dry-run")...)
}

// waitForFreedSpace follows a node's store until it has shrunk, and then has not for a while.
// It returns the MB freed, and the time of the last decrease.
func waitForFreedSpace(ctx context.Context, node *config.Node) (freedSize float64, freedAt time.Time, err error) {
	// A merge of small runs frees less than minDecrease, and a deleted segment or a batch of shrunken ones more.
	const minDecrease, quietDuration, interval = 2, 3 * time.Second, 200 * time.Millisecond
	for size := readStoreSize(ctx, node); err == nil && (freedSize == 0 || time.Since(freedAt) < quietDuration); {
		err = sleepFor(ctx, interval)
		previous := size
		if size = readStoreSize(ctx, node); previous-size > minDecrease {
			freedSize, freedAt = freedSize+previous-size, time.Now()
		}
	}
	return freedSize, freedAt, err
}

// measurePrune lasts until every node has freed space, which each does after a random delay.
func (b *benchmark) measurePrune(ctx context.Context) (string, error) {
	freedSizes, freedTimes, start := make([]float64, len(b.nodes)), make([]time.Time, len(b.nodes)), time.Now()
	var elapsed time.Duration
	used, err := b.measureUsage(func() error {
		group, ctx := errgroup.WithContext(ctx)
		for id, node := range b.nodes {
			group.Go(func() (err error) {
				freedSizes[id], freedTimes[id], err = waitForFreedSpace(ctx, node)
				return err
			})
		}
		group.Go(func() error {
			_, err := b.runCommand(ctx, b.buildRetentionCommand(0, "--yes")...)
			elapsed = time.Since(start)
			return err
		})
		return group.Wait()
	})
	writtenSize := used.writtenSize - b.loadWriteRate*time.Since(start).Seconds()
	return fmt.Sprintf("command %.2f s, all freed by %.1f s, wrote %.1f%% of %.0f MB", elapsed.Seconds(),
		slices.MaxFunc(freedTimes, time.Time.Compare).Sub(start).Seconds(), 100*writtenSize/freedSizes[measuredNode], freedSizes[measuredNode]), err
}

// measureExport exports and prunes day 1, whose size grows with the store's. It must follow measurePrune.
func (b *benchmark) measureExport(ctx context.Context) (string, error) {
	directory, start := filepath.Join(b.targetDirectory, "export"), time.Now()
	output, err := b.runCommand(ctx, b.buildRetentionCommand(1, "--export-directory", directory, "--yes", "--json")...)
	elapsed := time.Since(start)
	if err != nil {
		return "", err
	}
	result := retention.Result{Export: new(retention.Export)}
	err = json.Unmarshal(output, &result)
	paths, _ := filepath.Glob(filepath.Join(directory, "acceptances-*.jsonl"))
	var size float64
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			size += float64(info.Size()) / megabyte
		}
	}
	return formatSpeed(size, elapsed), errors.Join(err, checkCount("exported acceptances", result.Export.AcceptanceCount, b.history.countDecisions(1)))
}

func formatSpeed(size float64, elapsed time.Duration) string {
	return fmt.Sprintf("%.0f MB at %.0f MB/s", size, size/elapsed.Seconds())
}
