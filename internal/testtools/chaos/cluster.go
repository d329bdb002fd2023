package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// machinesPerNode leaves room for a second copy of each node.
const machinesPerNode = 2

// node is a node ID and the machines that it can run on.
type node struct {
	id       topology.NodeID
	machines [machinesPerNode]*machine
	// current is the machine that the node's address leads to. While the node is
	// duplicated, the address also leads to predecessor. Proxies read both.
	current, predecessor atomic.Pointer[machine]
	// identityDirectory is the node's directory as the administrator last issued it.
	identityDirectory string
	// backupDirectory is the data that an old-disk fault installs, and
	// snapshotDirectory the data that a rollback installs, perhaps with anchorSnapshotDirectory.
	backupDirectory, snapshotDirectory, anchorSnapshotDirectory string
	// isFaulty is set while a fault other than a partition affects the node.
	isFaulty bool
	// isStale is set from the loss of acknowledged writes until the recovery.
	isStale bool
}

func (n *node) getMachine() *machine { return n.current.Load() }

func (n *node) getSpareMachine() *machine {
	return n.machines[1-slices.Index(n.machines[:], n.getMachine())]
}

// chooseMachine returns the target of a new connection to the node.
func (n *node) chooseMachine() *machine {
	if predecessor := n.predecessor.Load(); predecessor != nil && rand.IntN(2) == 0 {
		return predecessor
	}
	return n.getMachine()
}

// installNode gives m the node's identity and a copy of dataDirectory, and no
// anchor or other file that an earlier process wrote.
func (n *node) installNode(m *machine, dataDirectory string) error {
	if err := replaceDirectory(m.getNodeDirectory(), n.identityDirectory); err != nil {
		return err
	}
	return replaceDirectory(m.getDataDirectory(), dataDirectory)
}

// cluster is a temporary mesh. Only one goroutine at a time may use it.
type cluster struct {
	// directory is the administrator's mesh directory. No node runs from it.
	directory string
	// addresses are those of the address book. They lead to proxies.
	addresses []topology.Address
	layout    topology.Layout
	network   *network
	nodes     []*node
	// clientMachine stands for the load's clients in links. It has no process.
	clientMachine *machine
}

// newCluster creates a mesh on ports that are reserved for every machine.
func newCluster(ctx context.Context, config *Config, directory string, basePort int) (*cluster, error) {
	options := meshdirectory.Options{
		Directory: directory, NodeCount: config.NodeCount, Replicas: config.Replicas, BasePort: basePort,
		Hosts: []meshdirectory.Host{{Name: meshHost}},
	}
	if err := meshdirectory.Init(options); err != nil {
		return nil, err
	}
	mesh, err := meshdirectory.LoadMesh(directory)
	if err != nil {
		return nil, err
	}
	if !config.HasUndeclaredAnchors {
		if err := declareAnchors(mesh); err != nil {
			return nil, err
		}
	}
	listenAddresses, err := meshdirectory.PlaceNodes(nil, []meshdirectory.Host{{Name: "127.0.0.1"}}, machinesPerNode*config.NodeCount, config.Replicas, basePort)
	if err != nil {
		return nil, err
	}
	c := &cluster{directory: directory, addresses: mesh.AddressBook.Nodes, layout: topology.Layout{Replicas: config.Replicas}, network: newNetwork(ctx)}
	c.clientMachine = &machine{machineSettings: machineSettings{ProxyAddress: clientProxyAddress}}
	for _, id := range mesh.ListNodes() {
		getPath := func(name string) string { return filepath.Join(directory, "machines", id.String(), name) }
		n := &node{id: id, identityDirectory: getPath("identity"), backupDirectory: getPath("backup"), snapshotDirectory: getPath("snapshot")}
		n.anchorSnapshotDirectory = getPath("anchor-snapshot")
		for index, name := range [machinesPerNode]string{"first", "second"} {
			machineIndex := index*config.NodeCount + int(id)
			n.machines[index] = &machine{
				executable: config.Executable, directory: getPath(name),
				machineSettings: machineSettings{ID: id, Listen: listenAddresses[machineIndex], ProxyAddress: getProxyAddress(machineIndex)},
			}
		}
		n.current.Store(n.machines[0])
		c.nodes = append(c.nodes, n)
	}
	return c, nil
}

// declareAnchors names each node's own directory, where RunNode puts a declared anchor. A restore reads the directory that this setting names.
func declareAnchors(mesh *meshdirectory.Mesh) error {
	for _, id := range mesh.ListNodes() {
		if err := meshdirectory.ChangeNodeSettings(mesh.Directory, id, func(settings *config.NodeSettings) { settings.AnchorDirectory = "." }); err != nil {
			return err
		}
	}
	return nil
}

// openProxies lets source reach every node at its ports in the address book.
func (c *cluster) openProxies(source *machine) error {
	for _, n := range c.nodes {
		for _, selectEndpoint := range []func(topology.Address) string{
			func(address topology.Address) string { return address.API },
			func(address topology.Address) string { return address.Peer },
		} {
			_, port, _ := net.SplitHostPort(selectEndpoint(c.addresses[n.id]))
			_, err := c.network.openProxy(source, net.JoinHostPort(source.ProxyAddress.String(), port), func() (*machine, string) {
				target := n.chooseMachine()
				return target, selectEndpoint(target.Listen)
			})
			if err != nil {
				return fmt.Errorf("open a proxy: %w", err)
			}
		}
	}
	return nil
}

// startMachine starts the node that is installed on m.
func (c *cluster) startMachine(m *machine, rules processRules) error {
	if !m.isConnected {
		if err := errors.Join(c.openProxies(m), m.writeSettings()); err != nil {
			return err
		}
		m.isConnected = true
	}
	return m.startProcess(rules)
}

// moveAddress makes the address of n lead to target. As when an IP address moves,
// the connections to the previous machine are reset.
func (c *cluster) moveAddress(n *node, target *machine) {
	c.network.resetConnections(n.current.Swap(target))
}

// copyIssuedDirectory must not run concurrently with a change of the address book.
func (c *cluster) copyIssuedDirectory(n *node) error {
	return replaceDirectory(n.identityDirectory, config.GetNodeDirectory(c.directory, n.id))
}

func (c *cluster) startAll() error {
	adminMachine := &machine{machineSettings: machineSettings{ProxyAddress: adminProxyAddress}}
	if err := errors.Join(c.openProxies(c.clientMachine), c.openProxies(adminMachine)); err != nil {
		return err
	}
	for _, n := range c.nodes {
		// The first backup is a disk that `qcmesh init` has only formatted.
		formatted := config.GetDataDirectory(c.directory, n.id)
		if err := errors.Join(c.copyIssuedDirectory(n), replaceDirectory(n.backupDirectory, formatted), n.installNode(n.getMachine(), formatted)); err != nil {
			return err
		}
		if err := c.startMachine(n.getMachine(), processRules{}); err != nil {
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
func (c *cluster) waitUntilReady(ctx context.Context, nodes []*node) (err error) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	for _, n := range nodes {
		err = errors.Join(err, n.getMachine().process.WaitUntilReady(ctx))
	}
	return err
}

func (c *cluster) getGroupCount() int { return len(c.nodes) / c.layout.Replicas }

// countToleratedFailures returns how many owners a group can lack, which is also the size of a site.
func (c *cluster) countToleratedFailures() int { return c.layout.BlockingCount() - 1 }

func (c *cluster) getOwners(group topology.GroupID) []*node {
	return c.nodes[c.layout.Owner(group, 0):][:c.layout.Replicas]
}

func listMachines(nodes []*node) (machines []*machine) {
	for _, n := range nodes {
		machines = append(machines, n.machines[:]...)
	}
	return machines
}
