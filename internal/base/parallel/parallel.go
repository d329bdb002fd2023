// Package parallel runs the iterations of a loop concurrently.
package parallel

import (
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

// ProcessRanges splits the indexes below count into one range per processor, and
// returns once processRange has finished all of them.
func ProcessRanges(count int, processRange func(start, end int)) {
	var workers sync.WaitGroup
	workerCount := min(count, runtime.GOMAXPROCS(0))
	for worker := range workerCount {
		workers.Go(func() { processRange(count*worker/workerCount, count*(worker+1)/workerCount) })
	}
	workers.Wait()
}

// ProcessEach is ProcessRanges for work that keeps no state between indexes.
func ProcessEach(count int, process func(index int)) {
	ProcessRanges(count, func(start, end int) {
		for index := start; index < end; index++ {
			process(index)
		}
	})
}

// maxWaitingActions bounds work that mostly waits for fsync or a socket.
const maxWaitingActions = 64

// RunEach calls action, which may block, concurrently for all items, and returns the first error.
func RunEach[T any](items []T, action func(T) error) error {
	var group errgroup.Group
	group.SetLimit(maxWaitingActions)
	for _, item := range items {
		group.Go(func() error { return action(item) })
	}
	return group.Wait()
}
