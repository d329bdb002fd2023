package server

import (
	"os"
	"runtime"
)

// tuneRuntime gives the process its share of a host that runs hostNodeCount
// verifiers, unless the environment sets one, and returns its thread count.
func tuneRuntime(hostNodeCount int) int {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(max(1, runtime.GOMAXPROCS(0)/max(hostNodeCount, 1)))
	}
	return runtime.GOMAXPROCS(0)
}
