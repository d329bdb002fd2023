package verdicts

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// The filler has fillerCount records of fillerSize bytes from firstFillerRound on, which make a log long enough to import.
const firstFillerRound, fillerCount, fillerSize = 100, 1200, 8 << 10

// gatedFS blocks the reads for a copy of the log while gate is locked.
type gatedFS struct {
	freezableFS
	gate *sync.RWMutex
}

var copyPattern = regexp.MustCompile(`replica\.(readRange|scanInSteps)`)

type gatedFile struct {
	storage.File
	gate *sync.RWMutex
}

func (f *gatedFS) Open(path string) (storage.File, error) {
	file, err := f.freezableFS.Open(path)
	if err != nil || filepath.Ext(path) != ".log" {
		return file, err
	}
	return gatedFile{file, f.gate}, nil
}

func (f gatedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if copyPattern.Match(debug.Stack()) {
		f.gate.RLock()
		defer f.gate.RUnlock()
	}
	return f.File.ReadAt(buffer, offset)
}

// visitFiller calls visit with the store of the stopped node id, and each record of the filler.
func visitFiller(t *testing.T, mesh *meshtest.Mesh, id topology.NodeID, visit func(*storage.Store, storage.Record)) {
	node := mesh.LoadNode(id)
	owner := host.NewIdentity(node.Genesis, id)
	store, err := storage.Open(node.DataDirectory, storage.Options{JournalDirectory: node.GetAnchorDirectory(), Owner: codec.Append(nil, &owner)})
	meshtest.RequireNoError(t, err)
	filler := &record.Stored{Record: record.Record{Marks: []record.Mark{{Members: 1, UnixMilli: 1, Client: strings.Repeat("c", fillerSize)}}}}
	for round := range uint64(fillerCount) {
		visit(store, storage.Record{Key: storage.Key{Round: firstFillerRound + round}, Fingerprint: filler.ComputeFingerprint(&node.FingerprintKey), Value: codec.Append(nil, filler)})
	}
	meshtest.RequireNoError(t, store.Close())
}

// Node 3 is down and node 2 stops writing, so the verdict needs the vote of node 4.
func TestEmptyDiskVotesDuringItsRefill(t *testing.T) {
	t.Parallel()
	mesh, gate := startMesh(t, 5), new(sync.RWMutex)
	fileSystems := [...]*gatedFS{{gate: gate}, {gate: gate}, {gate: gate}}
	committee := mesh.RegisterCommittee("eur")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	mesh.StopNodes(meshtest.ListOwners(0)...)
	meshtest.RequireNoError(t, os.RemoveAll(mesh.LoadNode(4).DataDirectory))
	for id := range topology.NodeID(len(fileSystems)) {
		visitFiller(t, mesh.Mesh, id, func(store *storage.Store, added storage.Record) { store.Put(added.Key, added.Fingerprint, added.Value) })
	}
	for id, fileSystem := range fileSystems {
		mesh.startInProcess(topology.NodeID(id), fileSystem)
	}
	mesh.WaitForStatus(func(status meshclient.NodeStatus) bool { return status.Ready }, 0, 1, 2)
	gate.Lock()
	allowReads := sync.OnceFunc(gate.Unlock)
	defer allowReads()
	meshtest.RequireNoError(t, mesh.Start(4))
	mesh.WaitForStatus(func(status meshclient.NodeStatus) bool { return status.VotesEarly && !status.Ready }, 4)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)

	// Node-4 votes on a key once node-2 has sent it or its highest rounds, and node-2 sends nothing behind a frozen write.
	early := meshtest.SignFirst(committee, firstFillerRound+fillerCount)
	belowThreshold := *early
	belowThreshold.Signatures = early.Signatures[:1]
	meshtest.WaitUntil(t, func() error {
		mesh.RequireReason(&belowThreshold, certificate.ReasonBelowThreshold)
		status, err := mesh.getService(4).GetStatus(t.Context(), &qcmeshv1.GetStatusRequest{})
		counts := status.GetUsage().GetReasonCounts()
		if !slices.ContainsFunc(counts, func(count *qcmeshv1.ReasonCount) bool { return count.Reason == qcmeshv1.Reason_REASON_BELOW_THRESHOLD }) {
			return fmt.Errorf("node-4 has not voted on the key: its counts are %v, with error %w", counts, err)
		}
		return nil
	})
	fileSystems[2].writeMutex.Lock()
	allowWrites := sync.OnceFunc(fileSystems[2].writeMutex.Unlock)
	defer allowWrites()
	mesh.RequireReason(early, certificate.ReasonQuorumMet)

	allowWrites()
	allowReads()
	mesh.waitForStatus(4, true, "")
	mesh.RequireConflictRefused(committee, early.Round)
	mesh.StopNodes(4)
	log, err := os.ReadFile(supervisor.GetLogPath(mesh.Directory, 4))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "the node has imported a log", strings.Contains(string(log), "importing the log of a peer"), true)
	visitFiller(t, mesh.Mesh, 4, func(store *storage.Store, expected storage.Record) {
		actual, err := store.Get(expected.Key)
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "record", actual, expected.Value)
	})
}
