package server

import (
	"os"
	"runtime"
)

// tuneRuntime gives the process its share of a host that runs hostNodeCount
// verifiers, unless the environment sets one, and returns its thread count.
// Call it once: a second call would divide the share again.
func tuneRuntime(hostNodeCount int) int {
	if os.Getenv("GOMAXPROCS") == "" {
		// With one thread, passing work between goroutines wakes nothing. With more,
		// two extra ones keep the event loop and the disk writer from queueing
		// behind the signature workers.
		cpuCount, threadCount := runtime.GOMAXPROCS(0), 1
		if share := cpuCount / max(hostNodeCount, 1); share > 1 {
			threadCount = min(share+2, cpuCount)
		}
		runtime.GOMAXPROCS(threadCount)
	}
	return runtime.GOMAXPROCS(0)
}
