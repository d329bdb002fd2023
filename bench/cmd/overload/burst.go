package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

const (
	// The clients offer baseFactor times the capacity, except from burstStart to burstEnd.
	burstStart, burstEnd, burstRunDuration = 2 * time.Second, 10 * time.Second, 16 * time.Second
	baseFactor                             = 0.2
	// Each light client sends one certificate a second.
	lightClientCount = 100
	// lightStartDelay lets the light clients register and connect.
	lightStartDelay = 4 * time.Second
	// recoveredP99Ms is the p99 up to which a second counts as recovered.
	recoveredP99Ms = 250
)

var errSkipped = errors.New("the call was not sent")

// burst overloads one group from many clients.
type burst struct {
	timeout time.Duration
	// retryCount is how often a caller repeats a call at once, through any client, when it ends without a verdict.
	retryCount   int
	recheckShare float64
}

// countVerdictsBySecond counts the new certificates and re-checks by the second of their verdict.
func countVerdictsBySecond(h *history.History) []int {
	counts := make([]int, h.Duration/time.Second)
	for _, o := range h.Operations {
		if second := int((o.End - h.TimedStart) / time.Second); o.IsAccepted() && (o.Kind == history.KindNew || o.Kind == history.KindRecheck) && second < len(counts) {
			counts[second]++
		}
	}
	return counts
}

func computeMean(counts []int) (mean float64) {
	for _, count := range counts {
		mean += float64(count) / float64(len(counts))
	}
	return mean
}

// measureCapacity returns the goodput of 16 clients that saturate the group.
func measureCapacity(ctx context.Context, o *options) (float64, error) {
	directory, stopMesh, err := o.startMesh(ctx, groupSize)
	if err != nil {
		return 0, err
	}
	defer stopMesh()
	h, _, err := sendLoad(ctx, directory, newLoadConfig(o.probeRate, 5*time.Second, time.Second, 16), func(run *loadgen.Run) error {
		return run.SendTimed(ctx, time.Now(), run.Submit)
	})
	if err != nil {
		return 0, err
	}
	capacity := computeMean(countVerdictsBySecond(h)[1:])
	if capacity > 0.95*o.probeRate {
		return 0, fmt.Errorf("the group decided %.0f/s at --probe-rate %.0f, expected a rate that saturates it", capacity, o.probeRate)
	}
	return capacity, nil
}

func (b burst) measure(ctx context.Context, o *options) (figures string, err error) {
	if o.capacity == 0 {
		if o.capacity, err = measureCapacity(ctx, o); err != nil {
			return "", err
		}
	}
	directory, stopMesh, err := o.startMesh(ctx, groupSize)
	if err != nil {
		return "", err
	}
	defer stopMesh()
	config := newLoadConfig(o.factor*o.capacity/(1+b.recheckShare), burstRunDuration, b.timeout, o.clientCount)
	config.RecheckShare = b.recheckShare
	lightPath := filepath.Join(directory, "light.history")
	heavy, report, err := sendLoad(ctx, directory, config, func(run *loadgen.Run) error {
		start := time.Now().Add(lightStartDelay)
		var loads errgroup.Group
		loads.Go(func() error { return sendLightLoad(ctx, o, directory, start, lightPath) })
		loads.Go(func() error {
			return run.SendTimed(ctx, start, func(call *loadgen.Call) { b.submit(run, call, o.factor) })
		})
		return loads.Wait()
	})
	if err != nil {
		return "", err
	}
	light, err := history.ReadFile(lightPath)
	if err != nil {
		return "", err
	}
	isSent := func(o *history.Operation) bool { return o.End > o.Start }
	goodputs, lightP99s, heavyP99s := countVerdictsBySecond(heavy), listP99BySecond(light, isSent), listP99BySecond(heavy, isSent)
	goodput := computeMean(goodputs[burstStart/time.Second:burstEnd/time.Second]) + lightClientCount
	return fmt.Sprintf("capacity %.0f/s, goodput %.0f%%, light p99 %.0f ms (%.0f after the first second), recovery %d s (light) and %d s (heavy), send lag p99 %.0f ms\n"+
		"  goodput %d\n  light p99 %.0f\n  heavy p99 %.0f",
		o.capacity, 100*goodput/o.capacity, computeP99(light, burstStart, burstEnd, isSent), computeP99(light, burstStart+time.Second, burstEnd, isSent),
		countRecoverySeconds(lightP99s), countRecoverySeconds(heavyP99s), report.SendLag.P99Ms, goodputs, lightP99s, heavyP99s), nil
}

// countRecoverySeconds returns the time from burstEnd to the end of the last second above recoveredP99Ms.
func countRecoverySeconds(p99s []float64) int {
	for index, p99 := range slices.Backward(p99s[burstEnd/time.Second:]) {
		if p99 > recoveredP99Ms {
			return index + 1
		}
	}
	return 0
}

// sendLightLoad uses another process, so that the latency of the light clients excludes the other generator's lag.
func sendLightLoad(ctx context.Context, o *options, directory string, start time.Time, historyPath string) error {
	count := fmt.Sprint(lightClientCount)
	_, err := harness.CaptureOutput(harness.NewCommand(ctx, o.lightCPUs, o.executable, "load", "--directory", directory, "--rate", count, "--clients", count,
		"--signers", "220", "--committees", "20", "--conflict-rate", "0", "--timeout", "4s", "--duration", burstRunDuration.String(),
		"--start-at", start.Format(time.RFC3339Nano), "--history", historyPath))
	return err
}

// submit thins the schedule to baseFactor outside the burst.
func (b burst) submit(run *loadgen.Run, call *loadgen.Call, factor float64) {
	operation := call.Operation
	if offset := operation.Scheduled - run.History.TimedStart; (offset < burstStart || offset >= burstEnd) && rand.Float64()*factor > baseFactor {
		call.Done(nil, errSkipped)
		operation.End = operation.Start
		return
	}
	b.submitWithRetries(run, call, b.retryCount)
}

func (b burst) submitWithRetries(run *loadgen.Run, call *loadgen.Call, retryCount int) {
	attempt := *call
	attempt.Deadline = time.Now().Add(b.timeout)
	if retryCount > 0 {
		attempt.Done = func(result *certificate.Result, err error) {
			if err == nil && result.Verdict != certificate.VerdictHold {
				call.Done(result, nil)
			} else {
				b.submitWithRetries(run, call, retryCount-1)
			}
		}
	}
	run.Submit(&attempt)
}
