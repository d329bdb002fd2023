// Package parallel spreads CPU-bound loops over all processors.
package parallel

import (
	"runtime"
	"sync"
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
