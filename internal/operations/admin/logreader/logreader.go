// Package logreader reads the registry log from the nodes. It writes nothing.
package logreader

import (
	"bytes"
	"context"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// Reader builds registry states from the nodes' log and snapshots, and verifies them against the genesis.
type Reader struct {
	connection *connection.Connection
	genesis    registry.Genesis
}

// New returns a reader of the log that starts at genesis.
func New(c *connection.Connection, genesis registry.Genesis) *Reader {
	return &Reader{connection: c, genesis: genesis}
}

// FetchMajorityState returns a state with every update that was stored before the call.
func (r *Reader) FetchMajorityState(ctx context.Context) (*registry.State, error) {
	return r.fetchState(ctx, r.getMajoritySource())
}

// FetchLocalState returns the state of one node's own log, which needs no majority.
func (r *Reader) FetchLocalState(ctx context.Context, node topology.NodeID) (*registry.State, error) {
	return r.fetchState(ctx, logSource{connection: r.connection, nodes: []topology.NodeID{node}, isLocal: true})
}

// FetchBaseState returns a state that may lack the log's last entries. SyncRegistry completes it.
func (r *Reader) FetchBaseState(ctx context.Context) (*registry.State, error) {
	return r.fetchInitialState(ctx, r.getMajoritySource())
}

func (r *Reader) fetchState(ctx context.Context, source logSource) (*registry.State, error) {
	state, err := r.fetchInitialState(ctx, source)
	if err != nil {
		return nil, err
	}
	return state, source.syncState(ctx, state)
}

// SyncRegistry appends the entries that state lacks.
func (r *Reader) SyncRegistry(ctx context.Context, state *registry.State) error {
	return r.getMajoritySource().syncState(ctx, state)
}

// logSource reads the registry log from one of nodes: its own copy if isLocal, and otherwise after a majority read.
type logSource struct {
	connection *connection.Connection
	nodes      []topology.NodeID
	isLocal    bool
}

func (r *Reader) getMajoritySource() logSource {
	return logSource{connection: r.connection, nodes: r.connection.ListOwners(topology.RegistryGroup)}
}

func (s logSource) syncState(ctx context.Context, state *registry.State) error {
	for {
		page, err := s.readPage(ctx, state.Size())
		if err != nil {
			return err
		}
		if err := appendEntries(state, page.Entries); err != nil {
			return err
		}
		local, remote := state.Checkpoint(), page.Checkpoint
		if local.Size < remote.GetSize() && len(page.Entries) > 0 {
			continue
		}
		if !bytes.Equal(local.Head[:], remote.GetHeadHash()) {
			return fmt.Errorf("the registry log has head %x at size %d, expected %x at size %d", remote.GetHeadHash(), remote.GetSize(), local.Head, local.Size)
		}
		return nil
	}
}

// readPage returns entries from startIndex on.
func (s logSource) readPage(ctx context.Context, startIndex uint64) (*qcmeshv1.ReadRegistryLogResponse, error) {
	request := &qcmeshv1.ReadRegistryLogRequest{StartIndex: startIndex, Local: s.isLocal}
	page, err := connection.CallAny(ctx, s.connection, s.nodes, connection.NodeClient.ReadRegistryLog, request)
	if err != nil {
		return nil, fmt.Errorf("read the registry log: %w", err)
	}
	return page, nil
}

func appendEntries(state *registry.State, entries [][]byte) error {
	for _, entry := range entries {
		if err := state.Append(entry); err != nil {
			return fmt.Errorf("decode registry log entry %d: %w", state.Size(), err)
		}
	}
	return nil
}

// ReplayRegistrations calls visit with each epoch in the log up to end, and the state just after its registration.
func (r *Reader) ReplayRegistrations(ctx context.Context, end registry.Checkpoint, visit func(*registry.State, registry.EpochName)) error {
	past := registry.NewState(r.genesis)
	for past.Size() < end.Size {
		page, err := r.getMajoritySource().readPage(ctx, past.Size())
		if err != nil {
			return err
		}
		if len(page.Entries) == 0 {
			break
		}
		for index := range min(uint64(len(page.Entries)), end.Size-past.Size()) {
			firstID := past.EpochCount()
			if err := appendEntries(past, page.Entries[index:index+1]); err != nil {
				return err
			}
			for _, placement := range past.GetPlacements(firstID) {
				visit(past, registry.EpochName{Committee: placement.Committee, Epoch: placement.Epoch})
			}
		}
	}
	if actual := past.Checkpoint(); actual != end {
		return fmt.Errorf("the replayed registry log has head %x at size %d, expected %x at size %d", actual.Head, actual.Size, end.Head, end.Size)
	}
	return nil
}
