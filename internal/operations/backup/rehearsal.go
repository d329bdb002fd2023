package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
)

// startTimeoutPerNode extends the timeout of a start, in which all nodes share this machine's CPUs.
const startTimeoutPerNode = time.Second

// RehearsalOptions describe a rehearsal.
type RehearsalOptions struct {
	meshclient.Options
	// Directory must be missing or empty, or have an incomplete rehearsal.
	Directory string
	// Executable is the path of the qcmesh binary.
	Executable string
	// NodeCount defaults to the number of the backup's nodes that are not retired.
	NodeCount int
}

// Rehearsal describes the mesh that Rehearse has created.
type Rehearsal struct {
	Directory      string `json:"directory"`
	Mesh           string `json:"mesh"`
	NodeCount      int    `json:"nodeCount"`
	Replicas       int    `json:"replicas"`
	BasePort       int    `json:"basePort"`
	CommitteeCount int    `json:"committeeCount"`
	EpochCount     int    `json:"epochCount"`
}

// Rehearse creates another mesh with the backup's hosts, sites and current registry, and leaves it stopped.
//
// Nothing that identifies or locates the real mesh enters it. Its name, genesis, CA and keys are new, so no connection,
// update, statement, proof, store or receipt of one mesh is valid in the other. Its addresses are loopback
// addresses, with ports that the backup's address book does not have.
func (b *Backup) Rehearse(ctx context.Context, options RehearsalOptions) (*Rehearsal, error) {
	addresses, history := b.listAddresses(), b.getCurrentHistory()
	result := &Rehearsal{
		Directory: options.Directory, Mesh: "rehearsal-" + strings.ToLower(rand.Text()[:12]),
		NodeCount: cmp.Or(options.NodeCount, len(addresses)), Replicas: b.book.GetLayout(history.Genesis.Replicas).Replicas,
	}
	if err := config.ValidateNodeCount(result.NodeCount, result.Replicas); err != nil {
		return nil, err
	}
	ports, err := reserveOtherPorts(result.NodeCount, addresses)
	if err != nil {
		return nil, err
	}
	defer ports.Release()
	settings := meshdirectory.Options{Directory: options.Directory, NodeCount: result.NodeCount, Replicas: result.Replicas, Mesh: result.Mesh, BasePort: ports.BasePort}
	if hosts := mapHostsToLoopback(addresses); len(hosts) > 1 {
		settings.Hosts = hosts
	}
	update := buildRehearsalUpdate(history.State)
	if err := meshdirectory.BuildTestMesh(settings, func() error { return installRegistry(ctx, options, update) }); err != nil {
		return nil, err
	}
	result.BasePort, result.CommitteeCount, result.EpochCount = ports.BasePort, len(history.State.Epochs.ListCommittees()), len(update.Committees)
	return result, nil
}

// listAddresses omits the retired nodes.
func (b *Backup) listAddresses() []topology.Address {
	var addresses []topology.Address
	for _, node := range b.book.ListMembers() {
		if address := b.book.Find(node); !address.IsRetired() {
			addresses = append(addresses, *address)
		}
	}
	return addresses
}

// reserveOtherPorts returns ports for nodeCount nodes that none of addresses has, on any host.
func reserveOtherPorts(nodeCount int, addresses []topology.Address) (*supervisor.PortRange, error) {
	var usedPorts []int
	for _, address := range addresses {
		for _, endpoint := range []string{address.API, address.Peer, address.Metrics} {
			_, text, _ := net.SplitHostPort(endpoint)
			port, _ := strconv.Atoi(text)
			usedPorts = append(usedPorts, port)
		}
	}
	for {
		ports, err := supervisor.ReservePorts(nodeCount)
		if err != nil {
			return nil, err
		}
		isInRange := func(port int) bool {
			return port >= ports.BasePort && port < ports.BasePort+nodeCount*meshdirectory.PortsPerNode
		}
		if !slices.ContainsFunc(usedPorts, isInRange) {
			return ports, nil
		}
		defer ports.Release() // Until then, no later attempt returns this range.
	}
}

// mapHostsToLoopback gives each host of addresses, in order, an address from 127.1.0.1 on.
func mapHostsToLoopback(addresses []topology.Address) (hosts []meshdirectory.Host) {
	loopback, isMapped := netip.AddrFrom4([4]byte{127, 1, 0, 0}), map[string]bool{}
	for _, address := range addresses {
		if host := meshdirectory.GetHost(address); !isMapped[host.Name] {
			loopback, isMapped[host.Name] = loopback.Next(), true
			hosts = append(hosts, meshdirectory.Host{Name: loopback.String(), Site: host.Site})
		}
	}
	return hosts
}

// buildRehearsalLineage returns the lineage and the revocations of state. A proof is valid only under the real mesh's name,
// so its signer is revoked instead. Descendants inherit a revocation, unlike a quarantine, so a new ID without a key
// takes the edges of such a signer, and becomes its only parent. That keeps all relations.
func buildRehearsalLineage(state *registry.State) *registry.Update {
	update, graph := new(registry.Update), state.Lineage()
	substituteIDs := map[lineage.Node]string{}
	for _, proof := range state.Signers.ListEvidence() {
		node, isDeclared := graph.FindSigner(proof.PublicKey)
		if !isDeclared || state.Signers.GetLineageRevocation(node).IsLogged() {
			continue
		}
		update.RevokedSigners = append(update.RevokedSigners, graph.GetID(node))
		for range graph.Children(node) {
			substituteIDs[node] = "quarantined-" + strings.ToLower(rand.Text())
			break
		}
	}
	for node := range lineage.Node(graph.NodeCount()) {
		declaration := registry.Declaration{ID: graph.GetID(node)}
		declaration.PublicKey, _ = graph.GetPublicKey(node)
		for parent := range graph.Parents(node) {
			declaration.Parents = append(declaration.Parents, cmp.Or(substituteIDs[parent], graph.GetID(parent)))
		}
		if id, found := substituteIDs[node]; found {
			update.Lineage = append(update.Lineage, registry.Declaration{ID: id, Parents: declaration.Parents})
			declaration.Parents = []string{id}
		}
		update.Lineage = append(update.Lineage, declaration)
		if revocation := state.Signers.GetLineageRevocation(node); revocation.IsLogged() && revocation.Cause == node {
			update.RevokedSigners = append(update.RevokedSigners, declaration.ID)
		}
	}
	return update
}

// buildRehearsalUpdate returns the facts of state that affect verdicts.
func buildRehearsalUpdate(state *registry.State) *registry.Update {
	update := buildRehearsalLineage(state)
	for _, name := range state.Epochs.ListCommittees() {
		for _, number := range state.Epochs.ListEpochNumbers(name) {
			epoch, committee := state.FindEpoch(name, number), state.FindDefinition(name, number)
			committee.Restored = epoch.IsRestored()
			update.Committees = append(update.Committees, *committee)
			if round, isSealed := epoch.GetLastSealedRound(); isSealed && !committee.Restored {
				update.Seals = append(update.Seals, registry.Range{Committee: name, Epoch: number, ThroughRound: round})
			}
			if round, isPruned := epoch.GetLastPrunedRound(); isPruned {
				update.Prunes = append(update.Prunes, registry.Range{Committee: name, Epoch: number, ThroughRound: round})
			}
		}
	}
	return update
}

// installRegistry runs the nodes of the new mesh until they have stored update.
func installRegistry(ctx context.Context, options RehearsalOptions, update *registry.Update) error {
	ids, err := meshdirectory.ListNodes(options.Directory, "")
	if err != nil {
		return err
	}
	options.ReportProgress("Starting %d nodes to register %d lineage IDs and %d epochs.", len(ids), len(update.Lineage), len(update.Committees))
	nodes := &supervisor.Supervisor{Executable: options.Executable, Directory: options.Directory}
	defer nodes.StopAll()
	if err := nodes.StartIfPortsFree(ids); err != nil {
		return err
	}
	mesh, err := admin.Open(options.Directory)
	if err != nil {
		return err
	}
	defer mesh.Close()
	progress := time.Tick(progressInterval)
	mesh.Timeout, mesh.ReportProgress = options.Timeout, func(format string, arguments ...any) {
		select {
		case <-progress:
			options.ReportProgress(format, arguments...)
		default:
		}
	}
	startCtx, cancel := context.WithTimeout(ctx, options.Timeout+time.Duration(len(ids))*startTimeoutPerNode)
	defer cancel()
	stopVouching := mesh.StartVouching(startCtx)
	err = nodes.WaitUntilReady(startCtx)
	if stopVouching(); err != nil {
		return err
	}
	_, err = mesh.Apply(ctx, update) // Its warnings name the epochs that are disabled in the real mesh too.
	return err
}
