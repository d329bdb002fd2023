package fleet

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestResourcesCoverOnlyTheSamplesOfThePhase(t *testing.T) {
	newMachine := func(name string, counters Counters) (machine machineResult) {
		machine.Name = name
		for second := range 5 {
			machine.samples = append(machine.samples, Sample{
				UnixMs: int64(10_003 + 1000*second), Counters: counters, ProcessCount: 2, TotalResidentMiB: 100 * second, MaxResidentMiB: 60 * second, ConnectionCount: 7,
			})
		}
		return machine
	}
	machines := []machineResult{
		newMachine("quiet", Counters{ProcessMs: 100, BusyMs: 200, IdleMs: 800, SentSegments: 100}),
		newMachine("busy", Counters{ProcessMs: 300, BusyMs: 600, StealMs: 200, IdleMs: 200, SentSegments: 100, RetransmittedSegments: 50}),
	}
	phase := history.PhaseFigures{Phase: history.Phase{Name: "middle", Start: 1, End: 3}, Figures: history.Figures{AcceptedCount: 1000}}
	require.Equal(t, "resources", computeResources(RoleLoad, machines, phase, 10_000), Resources{
		Phase: "middle", Role: RoleLoad, ProcessCPUMicroseconds: 800, MachineCPUMicroseconds: 1600,
		BusyPercent: 40, MaxBusyPercent: 60, StealPercent: 10, MaxStealPercent: 20, LeastIdleMachine: "busy",
		MeanResidentMiB: 125, MaxResidentMiB: 180, MeanConnectionCount: 7, RetransmittedPercent: 25,
	})
}

func TestMessagesCountSuppressedLinesAndKeepAPanic(t *testing.T) {
	const early = `{"time":"2027-01-01T00:00:01Z","level":"WARN","msg":"slow"}`
	table := make(messageTable)
	table.addLog("b.log", []byte(`{"time":"2027-01-01T00:00:05Z","level":"WARN","msg":"slow","suppressedCount":8}`+"\npanic: broken\ngoroutine 1\n"))
	table.addLog("a.log", []byte(early))
	first, last := time.Date(2027, 1, 1, 0, 0, 1, 0, time.UTC), time.Date(2027, 1, 1, 0, 0, 5, 0, time.UTC)
	require.Equal(t, "messages", table.listByFirstTime(), []Message{
		{"WARN", "slow", 10, first, last, "a.log: " + early},
		{"ERROR", unstructuredText, 2, last, last, "b.log: panic: broken\ngoroutine 1"},
	})
}
