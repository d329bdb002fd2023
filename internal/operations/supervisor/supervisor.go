// Package supervisor runs the nodes of a mesh directory as child processes, for
// `qcmesh up`, the demonstration and tests.
package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/wilhaven/qcmesh/internal/base/parallel"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// Supervisor runs nodes of one mesh directory as child processes. It never
// restarts a node by itself: a superseded copy must stay down. It is safe for
// concurrent use, except for concurrent starts of one node, and starts during StartIfPortsFree.
type Supervisor struct {
	// Executable is the path of the qcmesh binary.
	Executable string
	Directory  string
	// Environment holds KEY=value additions to the nodes' environment.
	Environment []string

	// share is set by StartIfPortsFree.
	share hostShare

	mutex     sync.Mutex
	processes map[topology.NodeID]*Process
}

// Start starts the nodes, none of which may be running, and does not wait.
func (s *Supervisor) Start(ids ...topology.NodeID) error {
	return parallel.RunEach(ids, func(id topology.NodeID) error {
		if previous := s.GetProcess(id); previous != nil && !previous.HasExited() {
			return fmt.Errorf("%s is already running with PID %d", id, previous.PID())
		}
		process, err := StartProcess(s.Executable, s.Directory, id, append(s.share.drawEnvironment(), s.Environment...)...)
		if err != nil {
			return err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.processes == nil {
			s.processes = map[topology.NodeID]*Process{}
		}
		s.processes[id] = process
		return nil
	})
}

// StartAll starts the nodes that meshdirectory.ListNodes returns for hostName.
func (s *Supervisor) StartAll(hostName string) error {
	ids, err := meshdirectory.ListNodes(s.Directory, hostName)
	if err != nil {
		return err
	}
	return s.StartIfPortsFree(ids)
}

// StartIfPortsFree starts no node if one of their ports is in use, because that
// port's owner could otherwise answer the readiness check. The nodes divide this process's CPUs.
func (s *Supervisor) StartIfPortsFree(ids []topology.NodeID) error {
	if err := parallel.RunEach(ids, s.checkPortsFree); err != nil {
		return err
	}
	s.share = newHostShare(max(len(ids), s.share.nodeCount))
	if s.share.isOversubscribed() {
		enableBatchScheduling()
	}
	return s.Start(ids...)
}

func (s *Supervisor) checkPortsFree(id topology.NodeID) error {
	var settings config.NodeSettings
	if err := config.ReadSettings(config.GetNodeDirectory(s.Directory, id), &settings); err != nil {
		return err
	}
	for _, endpoint := range []string{settings.Listen.API, settings.Listen.Peer, settings.Listen.Metrics} {
		if err := CheckEndpointFree(endpoint); err != nil {
			return fmt.Errorf("start %s: %w", id, err)
		}
	}
	return nil
}

// GetProcess returns the latest process of node id, which may have exited, or
// nil if the node was never started.
func (s *Supervisor) GetProcess(id topology.NodeID) *Process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.processes[id]
}

// ListProcesses returns the latest process of each started node, in node order.
func (s *Supervisor) ListProcesses() []*Process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Values(s.processes), func(a, b *Process) int { return cmp.Compare(a.ID, b.ID) })
}

// WaitUntilReady waits for the given started nodes, or for all if ids is empty.
func (s *Supervisor) WaitUntilReady(ctx context.Context, ids ...topology.NodeID) error {
	processes := slices.DeleteFunc(s.ListProcesses(), func(process *Process) bool {
		return len(ids) > 0 && !slices.Contains(ids, process.ID)
	})
	// A node's exit can block its peers' recovery, so it ends the whole wait.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	notifyOnExit(ctx, processes, func(process *Process) { cancel(process.DescribeExit()) })
	for _, process := range processes {
		if err := process.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// notifyOnExit calls notify, concurrently, for each process that exits before
// ctx ends.
func notifyOnExit(ctx context.Context, processes []*Process, notify func(*Process)) {
	for _, process := range processes {
		go func() {
			select {
			case <-process.Done():
				notify(process)
			case <-ctx.Done():
			}
		}()
	}
}

// StopAll stops every node and waits for the exits.
func (s *Supervisor) StopAll() {
	var group sync.WaitGroup
	for _, process := range s.ListProcesses() {
		group.Go(process.Stop)
	}
	group.Wait()
}
