package loadgen_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/testlock"
)

const summarySuffix = ".summary"

func TestMain(m *testing.M) { meshtest.RunMain(m, testlock.Exclusive) }

func runLoad(t *testing.T, mesh *meshtest.Mesh, expectedCount int, arguments ...string) (report history.Report) {
	t.Helper()
	common := []string{"load", "--directory", mesh.Directory, "--json", "--rate=200", "--duration=1s", "--warm-up=50ms",
		"--committees=20", "--signers=100", "--clients=4", "--conflict-rate=4"}
	meshtest.RunCommand(t, 0, append(common, arguments...)...).DecodeJSON(&report)
	if report.AcceptedCount != expectedCount || report.UnresolvedCount != 0 {
		t.Errorf("expected %d accepted and no unresolved requests:\n%s", expectedCount, &report)
	}
	return report
}

func TestSpraysOnOneMesh(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	runSpray := func(arguments ...string) map[string]history.Figures {
		return runLoad(t, mesh, 200, append(arguments, "--spray-count=200", "--spray-at=0s")...).Kinds
	}
	if kinds := runSpray("--spray=conflicting"); kinds["spray"].AcceptedCount > 1 || kinds["spray"].RefusedCount == 0 {
		t.Errorf("conflicting spray: %+v, expected refusals and at most one acceptance", kinds["spray"])
	}
	if kinds := runSpray("--spray=forged"); kinds["spray"].AcceptedCount != 0 || kinds["afterSpray"].AcceptedCount != 1 {
		t.Errorf("forged spray: %+v, expected an acceptance only after it", kinds)
	}
	mesh.KillNodes(4)
	if kinds := runSpray("--spray=replayed", "--retry-without-backoff"); kinds["spray"].AcceptedCount == 0 {
		t.Errorf("replayed spray: %+v, expected acceptances", kinds["spray"])
	}
}

func TestMeshWithOtherCommitteesNeedsAConfirmation(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	mesh.RegisterCommittee("load-balancing")
	mesh.RunCommand(2, "load").RequireText(`mesh "local" has other committees (1, such as "load-balancing")`, "--yes")
	state, err := mesh.OpenAdmin().FetchRegistry(t.Context())
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "committees", state.Epochs.ListCommittees(), []string{"load-balancing"})
	runLoad(t, mesh, 200, "--yes")
}

func TestStartsWhileASiteIsSilent(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	for _, id := range []topology.NodeID{2, 5} {
		process := mesh.GetProcess(id)
		process.Signal(syscall.SIGSTOP)
		t.Cleanup(process.Kill)
	}
	// A wait of 2 s for each 8 clients would exceed the command's timeout.
	runLoad(t, mesh, 200, "--clients=400", "--conflict-rate=0")
}

// runShards runs two shards at once, and returns the paths of their histories. Their summaries have the suffix summarySuffix.
func runShards(t *testing.T, mesh *meshtest.Mesh, arguments ...string) []string {
	paths := []string{filepath.Join(t.TempDir(), "history"), filepath.Join(t.TempDir(), "history")}
	startAt := fmt.Sprint(time.Now().Unix() + 10)
	var shards sync.WaitGroup
	for index, path := range paths {
		shards.Go(func() {
			t.Run("shard", func(t *testing.T) {
				runLoad(t, mesh, 100, append([]string{"--shard", fmt.Sprintf("%d/2", index), "--start-at", startAt, "--history", path, "--summary", path + summarySuffix}, arguments...)...)
			})
		})
	}
	shards.Wait()
	return paths
}

func TestCheckMergesShardsAndFailsOnViolation(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	paths := runShards(t, mesh)
	var report history.Report
	meshtest.RunCommand(t, 0, "check", "--json", "--affected-nodes=node-7", paths[0], paths[1]).DecodeJSON(&report)
	if report.AcceptedCount != 200 || report.Affected.Count == 0 || report.Kinds["conflict"].RefusedCount == 0 {
		t.Errorf("expected 200 acceptances, affected requests and refused conflicts:\n%s", &report)
	}
	var merged history.MergedReport
	meshtest.RunCommand(t, 0, "check", "--json", "--phases=first:0-1", paths[0]+summarySuffix, paths[1]+summarySuffix).DecodeJSON(&merged)
	meshtest.RequireEqual(t, "the summaries' counts and time to stored evidence",
		[]any{merged.OperationCount, merged.Phases[1].AcceptedCount, merged.ConflictToStored}, []any{report.OperationCount, 200, report.ConflictToStored})
	meshtest.RunCommand(t, 2, "check", "--phases=first:0-1", paths[0]).RequireText("--summary")
	meshtest.RunCommand(t, 2, "check", "--affected-nodes=node-7", paths[0]+summarySuffix).RequireText("omit that flag")

	recorded, err := history.ReadFile(paths[1])
	meshtest.RequireNoError(t, err)
	index := slices.IndexFunc(recorded.Operations, func(o history.Operation) bool { return o.IsRefused() })
	recorded.Operations[index].Verdict = certificate.VerdictAccept
	meshtest.RequireNoError(t, recorded.WriteFile(paths[1]))
	meshtest.RunCommand(t, 1, "check", paths[0], paths[1]).RequireText("VIOLATION false-acceptance")
}

func TestShardsRollOverOnAgedMesh(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	paths := runShards(t, mesh, "--aged-epochs=50", "--rollover-at=300ms,700ms", "--rollover-lead=300ms")
	var report history.Report
	meshtest.RunCommand(t, 0, "check", "--json", paths[0], paths[1]).DecodeJSON(&report)
	if report.AcceptedCount != 200 {
		t.Errorf("expected 200 acceptances:\n%s", &report)
	}

	recorded, err := history.ReadFile(paths[1])
	meshtest.RequireNoError(t, err)
	countsByEpoch, lastGroups := map[uint64]int{}, map[topology.GroupID]bool{}
	for _, operation := range recorded.Operations {
		if epoch := recorded.Committees[operation.Committee].Epoch; operation.Kind == history.KindNew {
			countsByEpoch[epoch]++
			startedCount, _ := slices.BinarySearch([]time.Duration{300 * time.Millisecond, 700 * time.Millisecond}, operation.Scheduled-recorded.TimedStart+1)
			meshtest.RequireEqual(t, "epoch", epoch, uint64(4+startedCount))
			lastGroups[operation.Group] = lastGroups[operation.Group] || epoch == 6
		}
	}
	if len(countsByEpoch) != 3 || countsByEpoch[4]+countsByEpoch[5]+countsByEpoch[6] != 100 {
		t.Errorf("new certificates by epoch are %v, expected 100 in epochs 4 to 6", countsByEpoch)
	}
	if !lastGroups[0] || !lastGroups[1] {
		t.Errorf("the last epoch's operations have groups %v, expected both", lastGroups)
	}

	state, err := mesh.OpenAdmin().FetchRegistry(t.Context())
	meshtest.RequireNoError(t, err)
	for _, committee := range recorded.Committees[:20] {
		for number := uint64(1); number <= 6; number++ {
			epoch := state.FindEpoch(committee.Name, number)
			if epoch == nil || epoch.IsPruned(registry.AllRounds) != (number <= 3) {
				t.Fatalf("committee %q epoch %d is %+v, expected epochs 1 to 3 pruned and 4 to 6 live", committee.Name, number, epoch)
			}
		}
	}
}
