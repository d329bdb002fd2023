//go:build reproduction

package main

import (
	"time"
)

func init() {
	// burst_memory reports the Go client's live heap after a burst of 100,000 calls.
	scenarios["burst_memory"] = func() {
		m := openMesh(getEnvInt("NODES", 100), 5)
		m.StartAllPinned()
		create := createPopulation("c", 220, 2000, 11, 7).RegisterEpoch(m, 1).NewGenerator(1)
		submit := newGoSubmitter(m.CreateGoClients("service", 1, true))
		measureOpenLoop(submit, 500, 10*time.Second, create, sleepSeconds(2))
		printLine("before: %.1f MiB", getLiveHeapMiB())
		printLine("burst: %s", measureBurst(submit, createBatch(100000, create)))
		for range 3 {
			measureOpenLoop(submit, 500, 10*time.Second, create, sleepSeconds(3))
			printLine("after: %.1f MiB", getLiveHeapMiB())
		}
		measureOpenLoop(submit, 500, 10*time.Second, create, sleepSeconds(.1))
	}
}
