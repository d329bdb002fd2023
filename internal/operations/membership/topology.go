package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// GroupState says whether new committee epochs are placed on a group.
type GroupState string

// Only an active group gets new epochs. An added one waits for ActivateGroups.
const (
	GroupAdded   GroupState = "added"
	GroupActive  GroupState = "active"
	GroupDrained GroupState = "drained"
	GroupRetired GroupState = "retired"
	// GroupUnknown means that no node has returned the registry log. The group's counts are unknown too.
	GroupUnknown GroupState = "unknown"
)

// Node is a node and its address.
type Node struct {
	ID string `json:"id"`
	topology.Address
}

// Group describes a group's role in placement.
type Group struct {
	ID    topology.GroupID `json:"id"`
	State GroupState       `json:"state"`
	// EpochCount counts the epochs with a stripe here, and OpenEpochCount those of
	// them that are not entirely sealed.
	EpochCount     int `json:"epochCount"`
	OpenEpochCount int `json:"openEpochCount"`
	// UnprunedEpochCount must be 0 before the group can be retired.
	UnprunedEpochCount int `json:"unprunedEpochCount"`
	// Nodes is empty for a retired group.
	Nodes []Node `json:"nodes"`
}

// Topology describes a mesh's groups.
type Topology struct {
	Mesh               string  `json:"mesh"`
	Replicas           int     `json:"replicas"`
	AddressBookVersion uint64  `json:"addressBookVersion"`
	Groups             []Group `json:"groups"`
	// RegistrySource is set if the registry group has no majority. The states and counts are then from this node's log.
	RegistrySource string   `json:"registrySource,omitempty"`
	Warnings       []string `json:"warnings,omitempty"`
}

// TopologyChange lists the nodes that the operator must now start.
type TopologyChange struct {
	Nodes    []Node   `json:"nodes"`
	Warnings []string `json:"warnings,omitempty"`
}

func (a *Manager) describeNodes(ids []topology.NodeID) []Node {
	nodes := make([]Node, len(ids))
	for index, id := range ids {
		nodes[index] = Node{ID: id.String(), Address: *a.Addresses.Find(id)}
	}
	return nodes
}

// DescribeTopology combines the address book with the registry, or with what remains readable of it during an outage.
func (a *Manager) DescribeTopology(ctx context.Context) (*Topology, error) {
	statuses, err := a.SurveyNewestAddresses(ctx)
	if err != nil {
		return nil, err
	}
	log, err := a.FetchAvailableLog(ctx, statuses, a.FetchRegistryForGroups)
	if err != nil {
		return nil, err
	}
	result := &Topology{
		Mesh: a.GetMeshName(), Replicas: a.Layout.Replicas, AddressBookVersion: a.Addresses.Version,
		RegistrySource: log.Source, Warnings: a.Mesh.ListPlacementWarnings(),
	}
	if log.Warning != "" {
		result.Warnings = append(result.Warnings, log.Warning)
	}
	for id := range topology.GroupID(a.GetGroupCount()) {
		result.Groups = append(result.Groups, a.describeGroup(id, log.State))
	}
	return result, nil
}

// describeGroup accepts a nil state.
func (a *Manager) describeGroup(id topology.GroupID, state *registry.State) Group {
	group := Group{ID: id, State: GroupActive, Nodes: a.describeNodes(a.ListOwners(id))}
	if state != nil {
		usage := state.Groups.GetUsage(id)
		group.EpochCount, group.OpenEpochCount = int(usage.EpochCount), int(usage.OpenEpochCount)
		group.UnprunedEpochCount = int(usage.UnprunedEpochCount)
	}
	switch {
	case a.IsRetired(id):
		group.State, group.Nodes = GroupRetired, []Node{}
	case state == nil:
		group.State = GroupUnknown
	case int(id) >= state.GroupCount():
		group.State = GroupAdded
	case state.Groups.IsDrained(id):
		group.State = GroupDrained
	}
	return group
}

// AddNodes creates new groups and publishes their addresses. They get no
// committee epoch until ActivateGroups.
func (a *Manager) AddNodes(ctx context.Context, nodeCount int, hosts []meshdirectory.Host) (*TopologyChange, error) {
	statuses, err := a.FetchStatusesForChange(ctx, rejectDamage)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(a.checkGrowthFinished(), a.finishActivatedAddition(ctx, statuses)); err != nil {
		return nil, err
	}
	var warnings []string
	ids, err := a.Mesh.AddNodes(nodeCount, hosts, func() (err error) {
		warnings, err = a.publishChange(ctx, statuses)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &TopologyChange{Nodes: a.describeNodes(ids), Warnings: slices.Concat(warnings, a.ListSigningWarnings(ids), a.listAnchorWarnings(ids[0]))}, nil
}

// finishActivatedAddition forgets an interrupted addition if a restore, or another copy of
// the admin directory, has activated its nodes.
func (a *Manager) finishActivatedAddition(ctx context.Context, statuses []meshclient.StatusReply) error {
	group, isPending, err := a.Mesh.FindPendingGroup()
	if err != nil || !isPending {
		return err
	}
	groupCount, err := a.findActivatedGroupCount(ctx, statuses)
	if err != nil || int(group) >= groupCount {
		return err
	}
	return a.Mesh.FinishPendingAddition()
}

// findActivatedGroupCount reads the registry or, while no node runs, the journal.
func (a *Manager) findActivatedGroupCount(ctx context.Context, statuses []meshclient.StatusReply) (groupCount int, err error) {
	if len(meshclient.ListAnswering(statuses)) > 0 {
		state, err := a.FetchRegistry(ctx)
		if err != nil {
			return 0, err
		}
		return state.GroupCount(), nil
	}
	paths, err := a.Journal.ListPaths(journal.UpdateSuffix)
	if err != nil {
		return 0, err
	}
	for _, path := range paths {
		_, update, err := a.Journal.ReadEntry(path)
		if err != nil {
			return 0, err
		}
		groupCount = max(groupCount, update.GroupCount)
	}
	return groupCount, nil
}

// ReplaceNodes prepares the nodes that plan selects from the newest addresses to start on their new hosts
// with empty disks, and publishes their addresses. It does not need the registry group.
func (a *Manager) ReplaceNodes(ctx context.Context, plan func(*topology.AddressBook) ([]meshdirectory.Replacement, error), confirm ConfirmFunc) (*TopologyChange, error) {
	var ids []topology.NodeID
	change, err := a.changeTopology(ctx, confirm, func(statuses []meshclient.StatusReply) ([]topology.NodeID, error) {
		replacements, err := plan(&a.Addresses)
		if err != nil {
			return nil, err
		}
		for _, replacement := range replacements {
			id := replacement.Node
			if a.Addresses.Find(id).IsRetired() {
				return nil, fmt.Errorf("%s: %w", id, meshclient.ErrRetired)
			}
			if a.isRunning(ctx, statuses, id) {
				return nil, fmt.Errorf("%s is running at %s; check `qcmesh status --safe-to-stop %[1]s` and stop it first", id, a.Addresses.Find(id).API)
			}
			ids = append(ids, id)
		}
		if err := a.confirmReplacements(ctx, statuses, slices.DeleteFunc(slices.Clone(ids), a.IsUncounted), confirm); err != nil {
			return nil, err
		}
		a.DeleteUnpublishedRemovalTimes(statuses, ids)
		return ids, a.Mesh.ReplaceNodes(replacements)
	})
	if err == nil {
		change.Warnings = append(change.Warnings, a.listAnchorWarnings(ids[0])...)
	}
	return change, err
}

// isRunning also asks an added owner that statuses lack, because it counts in no quorum yet.
func (a *Manager) isRunning(ctx context.Context, statuses []meshclient.StatusReply, id topology.NodeID) bool {
	if a.IsUncounted(id) {
		statuses = a.FetchStatuses(ctx, []topology.NodeID{id})
	}
	return meshclient.FindStatus(statuses, id).Err == nil
}

func (a *Manager) changeTopology(ctx context.Context, confirm ConfirmFunc, change func([]meshclient.StatusReply) ([]topology.NodeID, error)) (*TopologyChange, error) {
	statuses, err := a.FetchStatusesForChange(ctx, confirm)
	if err != nil {
		return nil, err
	}
	ids, err := change(statuses)
	if err != nil {
		return nil, err
	}
	warnings, err := a.publishChange(ctx, statuses)
	if err != nil {
		return nil, err
	}
	return &TopologyChange{Nodes: a.describeNodes(ids), Warnings: append(warnings, a.ListSigningWarnings(ids)...)}, nil
}

// listAnchorWarnings says so if the new directory of id, and so each of its addition, declares no anchors.
func (a *Manager) listAnchorWarnings(id topology.NodeID) []string {
	if directory, err := a.Mesh.FindNodeAnchorDirectory(id); err != nil || config.IsAnchorDeclaration(directory) {
		return nil
	}
	return []string{"the new directories declare no anchors: " + meshclient.UndeclaredAnchorAdvice}
}

// ListSigningWarnings says so if the new directories of ids have no certificates yet.
func (a *Manager) ListSigningWarnings(ids []topology.NodeID) []string {
	if len(ids) == 0 || !a.Mesh.CA.IsExternal() {
		return nil
	}
	return []string{"first have the CA sign the request.pem in each new directory, and run `qcmesh identity install`"}
}

// FetchStatusesForChange is ReconcileAddressBook with a majority of the registry group. The change will also
// publish the revocations of interrupted commands, so those get the present time, and need confirm if they cost a group its majority.
func (a *Manager) FetchStatusesForChange(ctx context.Context, confirm ConfirmFunc) ([]meshclient.StatusReply, error) {
	statuses, err := a.WaitForQuorum(ctx, a.ReconcileAddressBook)
	if err != nil {
		return statuses, err
	}
	if damage := a.DescribeUnpublishedRevocationDamage(statuses, a.ListRevokedNodes()); damage != "" {
		if err := confirm(ctx, damage); err != nil {
			return nil, err
		}
	}
	a.repeatUnpublishedRevocations(statuses)
	return statuses, nil
}

// ReconcileAddressBook adopts the mesh's newest address book, and returns the statuses of its nodes. It fails if
// the nodes do not admit this command, or have a book that can be neither adopted nor merged.
func (a *Manager) ReconcileAddressBook(ctx context.Context) ([]meshclient.StatusReply, error) {
	statuses, adoptionErr := a.adoptAddressBook(ctx)
	if errors.Is(adoptionErr, meshclient.ErrDivergentBook) {
		statuses = a.FetchStatuses(ctx, a.ListNodes())
	} else if adoptionErr != nil {
		return nil, adoptionErr
	}
	if err := cmp.Or(meshclient.CheckAdmitted(statuses), a.checkAddressBookAccepted(ctx, statuses)); err != nil {
		return nil, err
	}
	isMerged, err := a.mergeAddressBooks(ctx, statuses)
	if isMerged {
		return a.ReconcileAddressBook(ctx)
	}
	a.Mesh.Reports.IsAddressBookCurrent, a.Mesh.Reports.ReportedGenerations = a.isMeshVisible(statuses), a.JoinPossibleGenerations(statuses)
	return statuses, cmp.Or(err, adoptionErr, ctx.Err())
}

// checkAddressBookAccepted fails if all nodes that have the version of the admin
// directory's address book reject that book. If only some do, the next change ends the conflict.
func (a *Manager) checkAddressBookAccepted(ctx context.Context, statuses []meshclient.StatusReply) (rejection error) {
	request := &qcmeshv1.InstallAddressBookRequest{SignedAddressBook: a.Mesh.Authority.Sign(&a.Mesh.AddressBook)}
	var nodes []topology.NodeID
	for _, status := range statuses {
		if status.Response.GetAddressBookVersion() == a.Mesh.AddressBook.Version {
			nodes = append(nodes, status.Node)
		}
	}
	for _, result := range meshclient.CallEach(ctx, &a.Observer, nodes, meshclient.NodeClient.InstallAddressBook, request) {
		if result.Err == nil {
			return nil
		}
		if meshclient.IsPermanent(result.Err) {
			rejection = fmt.Errorf("the admin directory is out of date: %s: %w; %s", result.Node, result.Err, meshdirectory.StaleAdminAdvice)
		}
	}
	return rejection
}

// publishChange adopts and commits the address book that a.mesh has just written. statuses are from before the change.
func (a *Manager) publishChange(ctx context.Context, statuses []meshclient.StatusReply) (warnings []string, err error) {
	a.UseOwnAddressBook()
	warnings = a.Mesh.ListPlacementWarnings()
	if _, err = a.commitAddressBook(ctx, statuses); errors.Is(err, errUncommitted) && a.WithoutQuorum {
		return append(warnings, err.Error()), ctx.Err()
	}
	return warnings, err
}

func (a *Manager) UseOwnAddressBook() { a.UseAddressBook(&a.Mesh.AddressBook) }

// PublishAddressBook returns the nodes that have stored the address
// book. They gossip it to the others. It fails if a node rejects the book.
func (a *Manager) PublishAddressBook(ctx context.Context) (stored []topology.NodeID, rejection error) {
	for _, result := range a.InstallAddressBook(ctx) {
		if result.Err == nil {
			stored = append(stored, result.Node)
		} else if connect.CodeOf(result.Err) == connect.CodeInvalidArgument && !a.Addresses.Find(result.Node).Keys.AwaitsReplacement {
			rejection = fmt.Errorf("the admin directory has address book version %d, but %s rejects it: %w; run `qcmesh topology activate`", a.Addresses.Version, result.Node, result.Err)
		}
	}
	return stored, rejection
}

func (a *Manager) InstallAddressBook(ctx context.Context) []meshclient.Reply[qcmeshv1.InstallAddressBookResponse] {
	request := &qcmeshv1.InstallAddressBookRequest{SignedAddressBook: a.Mesh.Authority.Sign(&a.Mesh.AddressBook)}
	return meshclient.CallEach(ctx, &a.Observer, a.ListNodes(), meshclient.NodeClient.InstallAddressBook, request)
}

var errAddedNodeNotReady = errors.New("every added node must be ready")

// ActivateGroups waits until the added groups are ready, then lets new committee
// epochs use them, and returns them.
func (a *Manager) ActivateGroups(ctx context.Context) ([]topology.GroupID, error) {
	statuses, err := a.FetchStatusesForChange(ctx, rejectDamage)
	if err != nil {
		return nil, err
	}
	if err := a.completeAllowList(ctx, statuses); err != nil {
		return nil, err
	}
	if _, err := a.commitAddressBook(ctx, statuses); err != nil {
		return nil, err
	}
	if err := a.dropAbandonedRevocations(statuses); err != nil {
		return nil, err
	}
	state, err := a.FetchRegistryForGroups(ctx)
	if err != nil {
		return nil, err
	}
	added := slices.DeleteFunc(a.ListGroups(), func(group topology.GroupID) bool { return int(group) < state.GroupCount() })
	owners := a.ListOwners(added...)
	// The registry read before the signature can wait for group 0, so another poll follows it.
	checkStillReady := func(*registryfile.Effects) error {
		if slices.ContainsFunc(a.FetchStatuses(ctx, owners), func(status meshclient.StatusReply) bool { return !status.Response.GetReady() }) {
			return errAddedNodeNotReady
		}
		return nil
	}
	for {
		if _, err := a.WaitForFreshStatuses(ctx, owners, meshclient.CheckReady); err != nil {
			return nil, fmt.Errorf("%w: %w", errAddedNodeNotReady, err)
		}
		if err := a.Mesh.FinishPendingAddition(); err != nil {
			return nil, err
		}
		if _, err := a.ApplyAfterReview(ctx, &registry.Update{GroupCount: a.GetGroupCount()}, checkStillReady); !errors.Is(err, errAddedNodeNotReady) {
			return added, err
		}
	}
}
