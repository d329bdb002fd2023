package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/deployment"
)

// machinesPerNode leaves room for a duplicate of each node.
const machinesPerNode = 2

// node is a node ID and the machines that it can run on. machines[0] has the
// ports in the client directory's endpoint list.
type node struct {
	machines [machinesPerNode]*machine
	// current is where the node runs. While it is duplicated, predecessor runs the
	// older copy. Relays read both.
	current, predecessor atomic.Pointer[machine]
	backupDirectory      string
	// isFaulty is set while a fault other than a partition affects the node.
	isFaulty bool
	// isStale is set from the loss of acknowledged writes until the recovery.
	isStale bool
}

func (n *node) getMachine() *machine { return n.current.Load() }

// chooseMachine returns the target of a new connection to the node.
func (n *node) chooseMachine() *machine {
	if predecessor := n.predecessor.Load(); predecessor != nil && rand.IntN(2) == 0 {
		return predecessor
	}
	return n.getMachine()
}

// copyDisk takes a crash-consistent snapshot of a running node.
func (n *node) copyDisk(target string) error {
	m := n.getMachine()
	m.pauseProcess()
	defer m.resumeProcess()
	return replaceDirectory(target, m.getDataDirectory())
}

// cluster is a temporary mesh. Only one goroutine at a time may use it.
type cluster struct {
	mesh    *deployment.Mesh
	layout  topology.Layout
	network *network
	nodes   []*node
}

// newCluster creates a mesh on ports that are reserved for every machine.
func newCluster(ctx context.Context, config *Config, directory string, basePort int) (*cluster, error) {
	err := deployment.Init(deployment.Options{Directory: directory, NodeCount: config.NodeCount, Replicas: config.Replicas, BasePort: basePort})
	if err != nil {
		return nil, err
	}
	c := &cluster{layout: topology.Layout{Replicas: config.Replicas}, network: newNetwork(ctx)}
	if c.mesh, err = deployment.LoadMesh(directory); err != nil {
		return nil, err
	}
	hosts := []deployment.Host{deployment.GetHost(c.mesh.AddressBook.Nodes[0])}
	addresses, err := deployment.PlaceNodes(nil, hosts, machinesPerNode*config.NodeCount, config.Replicas, basePort)
	if err != nil {
		return nil, err
	}
	for _, id := range c.mesh.ListNodes() {
		nodeDirectory := deployment.GetNodeDirectory(directory, id)
		n := &node{backupDirectory: filepath.Join(nodeDirectory, "backup")}
		for index, subdirectory := range [machinesPerNode]string{".", "duplicate"} {
			n.machines[index] = &machine{
				id: id, executable: config.Executable, directory: filepath.Join(nodeDirectory, subdirectory),
				listen: addresses[index*config.NodeCount+int(id)],
			}
		}
		n.current.Store(n.machines[0])
		c.nodes = append(c.nodes, n)
	}
	return c, nil
}

// connectMachine gives m, once, an address book of its own relays. All books
// have one version, so gossip replaces none of them.
func (c *cluster) connectMachine(m *machine) error {
	path := filepath.Join(m.directory, settingsFile)
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	book := topology.AddressBook{Version: c.mesh.AddressBook.Version}
	for _, n := range c.nodes {
		api, apiErr := c.network.openRelay(m, func() (*machine, string) {
			target := n.chooseMachine()
			return target, target.listen.API
		})
		peer, peerErr := c.network.openRelay(m, func() (*machine, string) {
			target := n.chooseMachine()
			return target, target.listen.Peer
		})
		if err := errors.Join(apiErr, peerErr); err != nil {
			return fmt.Errorf("open a relay: %w", err)
		}
		book.Nodes = append(book.Nodes, topology.Address{API: api, Peer: peer})
	}
	content, err := json.Marshal(machineSettings{c.mesh.Directory, m.id, m.listen, c.mesh.Authority.Sign(&book)})
	return errors.Join(err, os.MkdirAll(m.directory, 0o700), os.WriteFile(path, content, 0o600))
}

func (c *cluster) startAll() error {
	for _, n := range c.nodes {
		if err := c.connectMachine(n.getMachine()); err != nil {
			return err
		}
		// The first backup is a disk that `qcmesh init` has only formatted.
		if err := replaceDirectory(n.backupDirectory, n.getMachine().getDataDirectory()); err != nil {
			return err
		}
		if err := n.getMachine().startProcess(); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) killAll() {
	for _, m := range listMachines(c.nodes) {
		m.killProcess()
	}
}

// waitUntilReady names every node that does not recover in time.
func (c *cluster) waitUntilReady(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	for _, n := range c.nodes {
		err = errors.Join(err, n.getMachine().process.WaitUntilReady(ctx))
	}
	return err
}

func (c *cluster) getGroupCount() int { return len(c.nodes) / c.layout.Replicas }

func (c *cluster) getOwners(group topology.GroupID) []*node {
	return c.nodes[c.layout.Owner(group, 0):][:c.layout.Replicas]
}

func listMachines(nodes []*node) (machines []*machine) {
	for _, n := range nodes {
		machines = append(machines, n.machines[:]...)
	}
	return machines
}
