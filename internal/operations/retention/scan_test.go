package retention

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// pageFiller completes the page with which the owner at slot answers request.
type pageFiller func(ctx context.Context, slot int, request *qcmeshv1.ScanMarksRequest, page *qcmeshv1.ScanMarksResponse)

type fakeOwner struct {
	qcmeshv1connect.UnimplementedAdminServiceHandler
	slot int
	fill pageFiller
	// readLog answers a request for the registry log.
	readLog func(slot int) (*qcmeshv1.ReadRegistryLogResponse, error)
}

func (o fakeOwner) ReadRegistryLog(context.Context, *qcmeshv1.ReadRegistryLogRequest) (*qcmeshv1.ReadRegistryLogResponse, error) {
	return o.readLog(o.slot)
}

func (o fakeOwner) ScanMarks(ctx context.Context, request *qcmeshv1.ScanMarksRequest) (*qcmeshv1.ScanMarksResponse, error) {
	page := &qcmeshv1.ScanMarksResponse{NodeId: topology.NodeID(o.slot).String()}
	o.fill(ctx, o.slot, request, page)
	return page, ctx.Err()
}

// startFakeOwners returns an administrator of one group of five.
func startFakeOwners(t *testing.T, fill pageFiller) *Pruner {
	return startFakeGroup(t, fakeOwner{fill: fill})
}

func startFakeGroup(t *testing.T, owner fakeOwner) *Pruner {
	observer := meshclient.Observer{Options: meshclient.Options{Timeout: time.Hour, ReportProgress: t.Logf}, Layout: topology.Layout{Replicas: 5}}
	for slot := range observer.Layout.Replicas {
		owner.slot = slot
		_, handler := qcmeshv1connect.NewAdminServiceHandler(owner)
		server := httptest.NewUnstartedServer(handler)
		server.Config.ErrorLog = log.New(io.Discard, "", 0) // A scan cancels the handshakes that it does not need.
		server.StartTLS()
		t.Cleanup(server.Close)
		observer.Addresses.Nodes, observer.HTTP = append(observer.Addresses.Nodes, topology.Address{API: server.Listener.Addr().String()}), server.Client()
	}
	return New(admin.New(new(meshdirectory.Mesh), &observer))
}

func TestScanCountsNoNodeOfAnotherGroup(t *testing.T) {
	admin := startFakeOwners(t, func(_ context.Context, slot int, _ *qcmeshv1.ScanMarksRequest, page *qcmeshv1.ScanMarksResponse) {
		if slot < 3 {
			page.NodeId = topology.NodeID(10 + slot).String()
		}
	})
	_, err := admin.ScanGroup(t.Context(), reports.GroupScan{Request: new(qcmeshv1.ScanMarksRequest), Visit: func(int, *qcmeshv1.ScanMarksResponse) {}})
	if !strings.Contains(fmt.Sprint(err), "node-10 answers at the address of node-0") {
		t.Errorf("error is %v, expected one about node-10", err)
	}
}

func TestScanWaitsForASlowOwnerButNotForAPausedOne(t *testing.T) {
	t.Parallel()
	hasMajority := make(chan struct{})
	admin := startFakeOwners(t, func(ctx context.Context, slot int, _ *qcmeshv1.ScanMarksRequest, _ *qcmeshv1.ScanMarksResponse) {
		switch slot {
		case 3:
			<-hasMajority
		case 4:
			<-ctx.Done()
		}
	})
	var slots []int
	_, err := admin.ScanGroup(t.Context(), reports.GroupScan{Request: new(qcmeshv1.ScanMarksRequest), Visit: func(slot int, _ *qcmeshv1.ScanMarksResponse) {
		if slots = append(slots, slot); len(slots) == 3 {
			close(hasMajority)
		}
	}})
	require.NoError(t, err)
	require.Equal(t, "visited slots", slices.Sorted(slices.Values(slots)), []int{0, 1, 2, 3})
}

func TestAcceptanceAfterTheSelectionKeepsItsEpochAndLaterOnes(t *testing.T) {
	registryLog := registrytest.NewLog(t, 1)
	update := &registry.Update{Lineage: []registry.Declaration{{ID: "a", PublicKey: registrytest.DerivePublicKey("a")}}}
	for number := range uint64(4) { // each epoch's ID is its number
		update.Committees = append(update.Committees, registry.Committee{Name: "eur", Epoch: number, Threshold: 1, Members: []string{"a"}})
	}
	registryLog.Apply(update)
	now := (100 * day).Milliseconds()
	fill := func(_ context.Context, _ int, request *qcmeshv1.ScanMarksRequest, page *qcmeshv1.ScanMarksResponse) {
		page.UnixTimeMs, page.ResumeToken, page.EpochSummaries = now, "end", []*qcmeshv1.EpochSummary{{EpochId: 3}}
		if request.PageToken == "end" {
			page.EpochSummaries[0] = &qcmeshv1.EpochSummary{EpochId: 1, EarliestUnixTimeMs: now, LatestUnixTimeMs: now}
		}
	}
	admin := startFakeGroup(t, fakeOwner{fill: fill, readLog: func(int) (*qcmeshv1.ReadRegistryLogResponse, error) {
		end := registryLog.Checkpoint()
		return &qcmeshv1.ReadRegistryLogResponse{Checkpoint: &qcmeshv1.Checkpoint{Size: end.Size, HeadHash: end.Head[:]}}, nil
	}})
	run, sequences := &retentionRun{ageReader{admin: admin}, registryLog.State, 90 * day, registryLog.EpochCount()}, listEpochSequences(registryLog.State)
	require.NoError(t, run.readAges(t.Context(), run.state, sequences[0]))
	result := classifyEpochs(sequences, run.ages, run.age)
	require.Equal(t, "selected epochs", listEpochNumbers(result.Epochs), []uint64{0, 1, 2})
	require.NoError(t, run.keepUsedEpochs(t.Context(), result))
	require.Equal(t, "expired epochs", listEpochNumbers(result.Epochs), []uint64{0})
	require.Equal(t, "epochs in use", listEpochNumbers(result.InUseEpochs), []uint64{1, 2})
}

func TestEpochThatNoMajorityHasEndorsedSupersedesNothing(t *testing.T) {
	registryLog := registrytest.NewLog(t, 1)
	update := &registry.Update{Lineage: []registry.Declaration{{ID: "a", PublicKey: registrytest.DerivePublicKey("a")}}}
	for number := range uint64(2) { // each epoch's ID is its number
		update.Committees = append(update.Committees, registry.Committee{Name: "eur", Epoch: number, Threshold: 1, Members: []string{"a"}})
	}
	registryLog.Apply(update)
	for endorserCount, expected := range map[int][]uint64{2: nil, 3: {0}} {
		admin := startFakeOwners(t, func(_ context.Context, slot int, _ *qcmeshv1.ScanMarksRequest, page *qcmeshv1.ScanMarksResponse) {
			page.UnixTimeMs, page.EpochSummaries = (100 * day).Milliseconds(), []*qcmeshv1.EpochSummary{{EpochId: 1, HasNoEndorsement: slot >= endorserCount}}
		})
		reader, sequences := ageReader{admin: admin}, listEpochSequences(registryLog.State)
		require.NoError(t, reader.readAges(t.Context(), registryLog.State, sequences[0]))
		require.Equal(t, fmt.Sprint("expired epochs with ", endorserCount, " endorsers"), listEpochNumbers(classifyEpochs(sequences, reader.ages, 90*day).Epochs), expected)
	}
}

func TestLogPagesStartAtTheLastResponsiveOwner(t *testing.T) {
	const pageCount = 20
	var failureCount atomic.Int64
	admin := startFakeGroup(t, fakeOwner{readLog: func(slot int) (*qcmeshv1.ReadRegistryLogResponse, error) {
		if slot == 0 {
			failureCount.Add(1)
			return nil, connect.NewError(connect.CodeUnavailable, io.EOF)
		}
		return new(qcmeshv1.ReadRegistryLogResponse), nil
	}})
	for index := range uint64(pageCount) {
		_, err := admin.ReadLogPage(t.Context(), index)
		require.NoError(t, err)
	}
	require.Equal(t, "fewer requests to node-0 than pages", failureCount.Load() < pageCount, true)
}
