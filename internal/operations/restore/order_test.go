package restore

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestRegistryOwnerWithALogOfItsOwnGetsNoOrder(t *testing.T) {
	admin := newOfflineAdmin(t)
	admin.Layout = topology.Layout{Replicas: 3}
	var statuses []meshclient.StatusReply
	for node, head := range []string{"shared", "shared", "abandoned", "lagging"} {
		checkpoint := &qcmeshv1.Checkpoint{Size: uint64(len(head)), HeadHash: []byte(head)}
		statuses = append(statuses, meshclient.StatusReply{Node: topology.NodeID(node), Response: &qcmeshv1.GetStatusResponse{Checkpoint: checkpoint}})
	}
	require.NoError(t, admin.checkLogShared(statuses, 0))
	require.ErrorContains(t, admin.checkLogShared(statuses, 2), "expected 2 owners")
	require.NoError(t, admin.checkLogShared(statuses, 3))
}

func TestOnlyARecentRestoreIsResumed(t *testing.T) {
	start, state := time.Unix(1_800_000_000, 0), registry.NewState(registry.Genesis{GroupCount: 1})
	order := &orderRecord{ID: uint64(start.UnixNano()), Plan: Result{Groups: []topology.GroupID{0}}}
	require.NoError(t, order.checkResumable(state, start.Add(maxResumptionAge)))
	require.ErrorContains(t, order.checkResumable(state, start.Add(maxResumptionAge+time.Second)), "older than")
}

func TestTwoRestoresOfOneBackupChooseDistantIDs(t *testing.T) {
	const epochCount = 100
	now := time.Unix(1_800_000_000, 0)
	for name, offset := range map[string]time.Duration{"past": -time.Hour, "future": time.Hour} {
		knownID := uint64(now.Add(offset).UnixNano())
		log := registrytest.NewLog(t, 1)
		log.Apply(&registry.Update{Restores: []registry.Restore{{ID: knownID}}, Rollback: registry.RollbackFacts{NextEpochID: (&orderRecord{ID: knownID}).chooseNextEpochID(log.State)}})
		erased, later := &orderRecord{ID: chooseRestoreID(knownID, now)}, &orderRecord{ID: chooseRestoreID(knownID, now.Add(epochCount*time.Second))}
		if erased.ID <= knownID || later.ID < erased.ID+registry.MinRestoreInterval {
			t.Errorf("%s: the restore IDs are %d and %d, expected them to increase from %d", name, erased.ID, later.ID, knownID)
		}
		if first, second := erased.chooseNextEpochID(log.State), later.chooseNextEpochID(log.State); second < first+epochCount {
			t.Errorf("%s: the next epoch IDs are %d and %d, expected a distance of %d", name, first, second, epochCount)
		}
	}
}

func TestRestoreWithAFutureIDIsRepeated(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	order := &orderRecord{ID: uint64(start.UnixNano())}
	require.Equal(t, "repetition after the ID's time", order.needsRepetition(start.Add(time.Second)), false)
	require.Equal(t, "repetition before the ID's time", order.needsRepetition(start.Add(-time.Second)), true)
}

func TestInterruptedRepetitionDoesNotHideTheSealedOrder(t *testing.T) {
	now, log := time.Unix(1_800_000_000, 0), registrytest.NewLog(t, 2)
	plan := Result{Groups: []topology.GroupID{0}, MayLackEpochs: true}
	sealed, repetition := &orderRecord{ID: 1, Plan: plan}, &orderRecord{ID: 2, Plan: plan}
	otherGroups := &orderRecord{ID: 2, Plan: Result{Groups: []topology.GroupID{0, 1}, MayLackEpochs: true}}
	log.Apply(&registry.Update{Restores: sealed.listRestores()})
	require.Equal(t, "order before a repetition", findSealedOrder([]*orderRecord{sealed, repetition}, log.State, now), sealed)
	require.Equal(t, "order before a restore of other groups", findSealedOrder([]*orderRecord{sealed, otherGroups}, log.State, now), nil)
}

func TestRestoreSkipsTheIDsOfABurstOfErasedEpochs(t *testing.T) {
	const erasedEpochCount = 1000
	state := registry.NewState(registry.Genesis{GroupCount: 1})
	erased := &orderRecord{ID: uint64(time.Now().Add(-time.Minute).UnixNano())}
	expected := erased.chooseNextEpochID(state) + erasedEpochCount
	statuses := []meshclient.StatusReply{{Node: 0, Response: &qcmeshv1.GetStatusResponse{MinNextEpochId: expected}}, {Node: 1}}
	later, err := newOfflineAdmin(t).chooseOrder(t.Context(), statuses, nil, 0, true)
	require.NoError(t, err)
	require.Equal(t, "next epoch ID", later.chooseNextEpochID(state), expected)
}

func TestRestoreWaitsForAnIDThatIsJustAheadOfTheClock(t *testing.T) {
	knownID := uint64(time.Now().Add(time.Second).UnixNano())
	order, err := newOfflineAdmin(t).chooseOrder(t.Context(), nil, nil, knownID, true)
	require.NoError(t, err)
	if limit := uint64(time.Now().UnixNano()) + registry.MinRestoreInterval; order.ID <= knownID || order.ID > limit {
		t.Errorf("the restore ID is %d, expected one above %d and at most %d", order.ID, knownID, limit)
	}
}

func TestRestoreTakesNoIDThatIsAheadOfMostNodesClocks(t *testing.T) {
	chooseOrder := func(lags ...time.Duration) error {
		var statuses []meshclient.StatusReply
		for _, lag := range lags {
			statuses = append(statuses, meshclient.StatusReply{Response: &qcmeshv1.GetStatusResponse{UnixTimeMs: uint64(time.Now().Add(-lag).UnixMilli())}})
		}
		_, err := newOfflineAdmin(t).chooseOrder(t.Context(), statuses, nil, 0, true)
		return err
	}
	require.ErrorContains(t, chooseOrder(0, time.Hour, time.Hour, 0, time.Hour), "ahead of most nodes' clocks")
	require.NoError(t, chooseOrder(time.Hour, 0, 0, time.Hour, 0))
}

// Such an ID needs an earlier release, or wrong clocks on the administrator's machine and on most nodes.
func TestRestoreContinuesALoggedIDThatIsFarAhead(t *testing.T) {
	loggedID := uint64(time.Now().Add(time.Hour).UnixNano())
	statuses := []meshclient.StatusReply{{Response: &qcmeshv1.GetStatusResponse{UnixTimeMs: uint64(time.Now().UnixMilli())}}}
	order, err := newOfflineAdmin(t).chooseOrder(t.Context(), statuses, nil, loggedID, true)
	require.NoError(t, err)
	require.Equal(t, "the ID exceeds the logged one", order.ID > loggedID, true)
}

func newOfflineAdmin(t *testing.T) *Restorer {
	observer := &meshclient.Observer{Options: meshclient.Options{ReportProgress: t.Logf}}
	return New(membership.New(admin.New(&meshdirectory.Mesh{Directory: t.TempDir()}, observer)))
}

func TestJournalBoundsTheRestoreIDAndDetectsDamage(t *testing.T) {
	directory := t.TempDir()
	if err := meshdirectory.Init(meshdirectory.Options{Directory: directory, NodeCount: 5}); err != nil {
		t.Fatal(err)
	}
	admin, err := admin.Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	const futureID uint64 = 1 << 63
	if err := admin.Journal.AppendUpdate(0, 0, admin.Mesh.Authority.Sign(&registry.Update{Restores: []registry.Restore{{ID: futureID}}})); err != nil {
		t.Fatal(err)
	}
	journal, err := admin.Journal.ReadEntries()
	if err != nil {
		t.Fatal(err)
	}
	const minID, minIncarnation = futureID + registry.MinRestoreInterval, futureID + registry.MinRestoreIDStep
	if order, err := New(membership.New(admin)).chooseOrder(t.Context(), nil, nil, 0, true); err != nil || order.ID < minID || order.ID >= minID+clockStepPeriod || order.MinIncarnation != max(order.ID, minIncarnation) {
		t.Fatalf("order is %+v with error %v, expected an ID within clockStepPeriod of %d and incarnations above %d", order, err, minID, minIncarnation)
	}
	if err := os.Truncate(journal[0].Path, 70); err != nil {
		t.Fatal(err)
	}
	if _, err := admin.Journal.ReadEntries(); !errors.Is(err, authority.ErrSignature) {
		t.Errorf("error is %v for a truncated entry, expected %v", err, authority.ErrSignature)
	}
}
