package storage

import (
	"errors"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/pacing"
)

// signal wakes a goroutine. Notifications coalesce.
type signal chan struct{}

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// workerGroup has the goroutines of a store, and their common end.
type workerGroup struct {
	sync.WaitGroup
	// stop is closed under Store.mutex.
	stop   chan struct{}
	pacing pacing.Policy
	// onFailure receives the error that has ended a worker.
	onFailure func(error)
}

// startWorker starts runWorker.
func (g *workerGroup) startWorker(wake signal, work func() error) {
	g.Go(func() { g.runWorker(wake, work) })
}

// runWorker calls work after each notification, until it fails or the store closes.
func (g *workerGroup) runWorker(wake signal, work func() error) {
	for {
		select {
		case <-g.stop:
			return
		case <-wake:
		}
		if err := work(); err != nil {
			if !errors.Is(err, errClosed) {
				g.onFailure(err)
			}
			return
		}
	}
}

// startPeriodicWorker calls work once per interval, until it fails or the store closes.
func (g *workerGroup) startPeriodicWorker(interval time.Duration, work func() error) {
	g.Go(func() {
		due := make(signal, 1)
		timer := time.AfterFunc(interval, due.notify)
		defer timer.Stop()
		g.runWorker(due, func() error {
			timer.Reset(interval)
			return work()
		})
	})
}

func (g *workerGroup) isClosing() bool {
	select {
	case <-g.stop:
		return true
	default:
		return false
	}
}

// sleepUntil returns errClosed if the store closes first.
func (g *workerGroup) sleepUntil(deadline time.Time) error {
	select {
	case <-g.stop:
		return errClosed
	case <-time.After(time.Until(deadline)):
		return nil
	}
}

// startJob returns the function that background work calls after each small step.
// It paces the work, and returns errClosed once the store closes.
func (g *workerGroup) startJob() (step func() error) {
	job := g.pacing.StartJob()
	return func() error {
		job.RecordStep()
		if g.isClosing() {
			return errClosed
		}
		return nil
	}
}
