package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	auditSampleCount       = 20_000
	detectionTimeout       = 5 * time.Second
	deletionSettleDuration = 2 * time.Second
)

// measureRecovery waits for measuredNode's next vote, and then until it has all records.
func (b *benchmark) measureRecovery(ctx context.Context, start time.Time) (string, error) {
	err := b.waitForVote(ctx)
	firstVote := time.Since(start)
	err = errors.Join(err, b.WaitUntilReady(ctx, measuredNode))
	return fmt.Sprintf("first vote %.2f s, ready %.1f s", firstVote.Seconds(), time.Since(start).Seconds()), err
}

// eraseMeasuredNode precedes the load, because the deletion stalls every node on the same file system.
func (b *benchmark) eraseMeasuredNode(ctx context.Context) error {
	b.GetProcess(measuredNode).Kill()
	directory := filepath.Join(b.targetDirectory, "store")
	err := errors.Join(os.RemoveAll(b.getDataDirectory()), os.RemoveAll(directory))
	if b.hasTargetDisk {
		err = errors.Join(err, os.Mkdir(directory, 0o700), os.Symlink(directory, b.getDataDirectory()))
	}
	return errors.Join(err, sleepFor(ctx, deletionSettleDuration))
}

func (b *benchmark) measureRefill(ctx context.Context) (string, error) {
	start := time.Now()
	if err := b.Start(measuredNode); err != nil {
		return "", err
	}
	figures, err := b.measureRecovery(ctx, start)
	duration := time.Since(start)
	used, usageErr := b.readUsage()
	return fmt.Sprintf("%s, %s, wrote %.0f MB, CPU %.1f s, RSS %.0f MB", figures, formatSpeed(readStoreSize(ctx, b.nodes[measuredNode]), duration),
		used.writtenSize, used.cpuSeconds, used.residentSize), errors.Join(err, usageErr)
}

// measureGroupRestart kills all nodes, and times requests for new and old keys from their start.
func (b *benchmark) measureGroupRestart(ctx context.Context) (string, error) {
	for _, process := range b.ListProcesses() {
		process.Kill()
	}
	b.evictStores()
	start := time.Now()
	if err := b.StartAll(""); err != nil {
		return "", err
	}
	var durations [2]time.Duration
	var requests errgroup.Group
	for index, d := range [...]decision{{exposedCommittee - 1, b.history.dayCount, int(start.UnixMicro())}, b.history.drawOldDecision()} {
		requests.Go(func() error {
			defer func() { durations[index] = time.Since(start) }()
			return b.verifyDecision(ctx, d)
		})
	}
	err := b.WaitUntilReady(ctx, 0)
	readyDuration := time.Since(start)
	err = errors.Join(err, requests.Wait(), b.WaitUntilReady(ctx))
	return fmt.Sprintf("node-0 ready %.2f s, new key %.2f s, old key %.2f s, all ready %.1f s",
		readyDuration.Seconds(), durations[0].Seconds(), durations[1].Seconds(), time.Since(start).Seconds()), err
}

func (b *benchmark) verifyDecision(ctx context.Context, d decision) error {
	result := make(chan error, 1)
	b.submitDecision(d, func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%s has no verdict: %w", d.getKey(), context.Cause(ctx))
	}
}

// measureRestartDuringRefill restarts the group when a third of the store has been copied.
func (b *benchmark) measureRestartDuringRefill(ctx context.Context) (string, error) {
	fullSize := readStoreSize(ctx, b.nodes[0])
	if err := b.Start(measuredNode); err != nil {
		return "", err
	}
	if err := waitUntil(ctx, func() bool { return readStoreSize(ctx, b.nodes[measuredNode]) > fullSize/3 }); err != nil {
		return "", err
	}
	return b.measureGroupRestart(ctx)
}

func (b *benchmark) damageMeasuredNode(ctx context.Context) error {
	b.GetProcess(measuredNode).Stop()
	damaged, err := b.history.damageSegment(b.getDataDirectory())
	if err != nil {
		return err
	}
	b.damaged = append(b.damaged, damaged)
	return errors.Join(b.Start(measuredNode), b.WaitUntilReady(ctx, measuredNode))
}

// measureDamage times a recovery from the request that makes measuredNode read the damaged record.
func (b *benchmark) measureDamage(ctx context.Context) (figures string, err error) {
	if err := b.waitForVote(ctx); err != nil {
		return "", err
	}
	start := time.Now()
	used, err := b.measureUsage(func() (err error) {
		for b.GetProcess(measuredNode).CheckReady(ctx) == nil {
			if time.Since(start) > detectionTimeout {
				figures = "not measured: the node is still ready, so it probably repaired the record before the request"
				return nil
			}
			if err := errors.Join(b.verifyDecision(ctx, b.damaged[len(b.damaged)-1]), sleepFor(ctx, pollInterval)); err != nil {
				return err
			}
		}
		figures, err = b.measureRecovery(ctx, start)
		return err
	})
	return fmt.Sprintf("%s, read %.0f MB, wrote %.0f MB", figures, used.readSize, used.writtenSize), err
}

func (b *benchmark) auditMeasuredNode(ctx context.Context) (string, error) {
	b.GetProcess(measuredNode).Stop()
	if err := b.history.auditStore(b.nodes[measuredNode], auditSampleCount, b.damaged...); err != nil {
		return "", err
	}
	return fmt.Sprint(auditSampleCount+len(b.damaged), " records match"), errors.Join(b.Start(measuredNode), b.WaitUntilReady(ctx))
}
