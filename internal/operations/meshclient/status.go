package meshclient

import (
	"context"
	"errors"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// Health says whether a group decides certificates.
type Health string

// A group is healthy if all owners are ready and have no fault, and otherwise degraded if a majority is ready.
const (
	Healthy     Health = "healthy"
	Degraded    Health = "degraded"
	Unavailable Health = "unavailable"
)

// Consistency is the result of comparing the nodes' registry checkpoints.
type Consistency string

const (
	// Consistent means that every node answered with the same checkpoint.
	Consistent Consistency = "consistent"
	// Lagging means that every node answered, and some have a shorter log.
	Lagging Consistency = "lagging"
	// Incomplete means that a node did not answer.
	Incomplete Consistency = "incomplete"
	// SplitView means that two logs differ at one size.
	SplitView Consistency = "split-view"
)

// NodeStatus describes one node. If Error is set, it did not answer or is revoked.
type NodeStatus struct {
	ID                   string `json:"id"`
	Endpoint             string `json:"endpoint"`
	Site                 string `json:"site,omitempty"`
	Error                string `json:"error,omitempty"`
	Revoked              bool   `json:"revoked"`
	Ready                bool   `json:"ready"`
	WaitingFor           string `json:"waitingFor,omitempty"`
	CertificateFileError string `json:"certificateFileError,omitempty"`
	ConnectionRefusal    string `json:"connectionRefusal,omitempty"`
	MissingFact          string `json:"missingFact,omitempty"`
	ArchiveError         string `json:"archiveError,omitempty"`
	KnownStale           bool   `json:"knownStale"`
	VotesEarly           bool   `json:"votesEarly"`
	NeedsResume          bool   `json:"needsResume"`
	NeedsRestore         bool   `json:"needsRestore"`
	AnchorDeclared       bool   `json:"anchorDeclared"`
	DiskTrust            string `json:"diskTrust,omitempty"`
	RegistrySize         uint64 `json:"registrySize"`
	PendingEvidenceCount uint32 `json:"pendingEvidenceCount"`
	StoredEvidenceCount  uint32 `json:"storedEvidenceCount"`
	FreeDiskBytes        uint64 `json:"freeDiskBytes"`
	UsedDiskBytes        uint64 `json:"usedDiskBytes"`
	// SnapshotSignals names the hypervisor's signals that reveal a memory snapshot to the node.
	SnapshotSignals []string `json:"snapshotSignals,omitempty"`
	Version         string   `json:"version,omitempty"`
	PeerProtocol    string   `json:"peerProtocol,omitempty"`
}

// GroupStatus describes one group.
type GroupStatus struct {
	ID         topology.GroupID `json:"id"`
	Health     Health           `json:"health"`
	ReadyCount int              `json:"readyCount"`
	// ToleratedFailureCount is how many more owners, whichever they are, can fail while the group decides and lets them
	// recover. It is positive exactly if every owner is safe to stop.
	ToleratedFailureCount int `json:"toleratedFailureCount"`
	// MinFreeDiskBytes is nil if no owner answered.
	MinFreeDiskBytes *uint64      `json:"minFreeDiskBytes"`
	Nodes            []NodeStatus `json:"nodes"`
	// NeedsResume and NeedsRestore are set if an unavailable group waits for an operator, or the registry log does. Advice then says what to run.
	NeedsResume  bool   `json:"needsResume"`
	NeedsRestore bool   `json:"needsRestore"`
	Advice       string `json:"advice,omitempty"`
	// IsArchiveBlocked is set if the group decides, but too few of its owners can vote for a registry change.
	IsArchiveBlocked bool `json:"archiveBlocked,omitempty"`
}

// Status describes a mesh. RegistrySize and the evidence counts are the highest
// that a node reported.
type Status struct {
	NodeCount            int           `json:"nodeCount"`
	ReadyCount           int           `json:"readyCount"`
	Registry             Consistency   `json:"registry"`
	RegistrySize         uint64        `json:"registrySize"`
	PendingEvidenceCount uint32        `json:"pendingEvidenceCount"`
	StoredEvidenceCount  uint32        `json:"storedEvidenceCount"`
	Groups               []GroupStatus `json:"groups"`
	// AwaitedGroups have not confirmed a seal, a revocation, a proof or another change, which therefore stays pending.
	AwaitedGroups []topology.GroupID `json:"awaitedGroups,omitempty"`
	// RegistrySummary is nil if no ready owner of the registry group answered. JSON then omits its fields.
	*RegistrySummary
	// ProtocolMismatch is set if a node speaks another peer protocol than this binary.
	ProtocolMismatch string `json:"protocolMismatch,omitempty"`
	// AddressBookError is set if a node has a newer address book that is unusable, so that groups may be missing.
	AddressBookError string `json:"addressBookError,omitempty"`
	// Notes describe settings that weaken the protection against rollbacks.
	Notes []string `json:"notes,omitempty"`
}

// IsAvailable reports whether every group decides, the registry log can take an entry and lacks no fact that a node has, and no split view is known.
func (s *Status) IsAvailable() bool {
	return s.Registry != SplitView && s.AddressBookError == "" &&
		!slices.ContainsFunc(s.Groups, func(group GroupStatus) bool {
			return group.Health == Unavailable || group.NeedsRestore || group.IsArchiveBlocked ||
				slices.ContainsFunc(group.Nodes, func(node NodeStatus) bool { return node.MissingFact != "" })
		})
}

// FetchStatus asks every node of the newest address book. It omits the retired groups.
func (o *Observer) FetchStatus(ctx context.Context) *Status {
	o, replies, err := o.SurveyMesh(ctx)
	status := o.SummarizeMesh(replies)
	status.Notes, status.RegistrySummary = o.ListRollbackNotes(replies), o.fetchRegistrySummary(ctx, replies)
	if err != nil {
		status.AddressBookError = err.Error()
	}
	return status
}

func (o *Observer) SummarizeMesh(replies []StatusReply) *Status {
	replies = slices.DeleteFunc(slices.Clone(replies), func(status StatusReply) bool { return errors.Is(status.Err, ErrRetired) })
	status := &Status{
		NodeCount: len(replies), Registry: compareCheckpoints(replies), ProtocolMismatch: describeProtocolMismatch(replies), AwaitedGroups: listAwaitedGroups(replies),
	}
	for owners := range slices.Chunk(replies, o.Layout.Replicas) {
		group := o.SummarizeGroup(owners)
		status.Groups = append(status.Groups, group)
		status.ReadyCount += group.ReadyCount
		for _, node := range group.Nodes {
			status.RegistrySize = max(status.RegistrySize, node.RegistrySize)
			status.PendingEvidenceCount = max(status.PendingEvidenceCount, node.PendingEvidenceCount)
			status.StoredEvidenceCount = max(status.StoredEvidenceCount, node.StoredEvidenceCount)
		}
	}
	return status
}

func (o *Observer) SummarizeGroup(owners []StatusReply) GroupStatus {
	group := GroupStatus{ID: o.Layout.Group(owners[0].Node), Health: Unavailable}
	ready := ListReady(owners)
	for _, owner := range owners {
		address, response := *o.Addresses.Find(owner.Node), owner.Response
		node := NodeStatus{
			ID: owner.Node.String(), Endpoint: address.API, Site: address.Site,
			Revoked: errors.Is(owner.Err, credentials.ErrRevoked), PeerProtocol: getPeerProtocol(owner),
			Ready: response.GetReady(), WaitingFor: response.GetWaitingFor(), KnownStale: response.GetKnownStale(), VotesEarly: response.GetVotesEarly(),
			RegistrySize: response.GetCheckpoint().GetSize(), Version: response.GetVersion(),
			PendingEvidenceCount: response.GetPendingEvidenceCount(), StoredEvidenceCount: response.GetStoredEvidenceCount(),
			CertificateFileError: response.GetCertificateFileError(), ConnectionRefusal: response.GetConnectionRefusal(), ArchiveError: response.GetArchiveError(),
			FreeDiskBytes: response.GetFreeDiskBytes(), UsedDiskBytes: response.GetUsedDiskBytes(),
			SnapshotSignals: response.GetSnapshotSignals(), AnchorDeclared: response.GetAnchorDeclared(), DiskTrust: response.GetDiskTrust(),
			NeedsResume: response.GetNeedsResume(), NeedsRestore: response.GetNeedsRestore(), MissingFact: response.GetMissingFact(),
		}
		if owner.Err != nil {
			node.Error = owner.Err.Error()
		} else if group.MinFreeDiskBytes == nil || node.FreeDiskBytes < *group.MinFreeDiskBytes {
			group.MinFreeDiskBytes = &node.FreeDiskBytes
		}
		if node.Ready && len(ready) >= o.Layout.Majority() && countConnected(owner, ready) < o.Layout.Majority() {
			node.Ready, node.WaitingFor = false, "contact with a majority of its group"
		}
		if node.Ready {
			group.ReadyCount++
		}
		group.Nodes = append(group.Nodes, node)
	}
	voters := listRegistryVoters(ready)
	if group.ReadyCount == o.Layout.Replicas && len(voters) == len(ready) {
		group.Health = Healthy
	} else if group.ReadyCount >= o.Layout.Majority() {
		group.Health, group.IsArchiveBlocked = Degraded, len(voters) < o.Layout.Majority()
	} else {
		group.NeedsResume = HasAny(owners, (*qcmeshv1.GetStatusResponse).GetNeedsResume)
		group.NeedsRestore = !group.NeedsResume && HasAny(owners, (*qcmeshv1.GetStatusResponse).GetNeedsRestore)
	}
	if group.Health != Unavailable && group.ID == topology.RegistryGroup {
		group.NeedsRestore = HasAny(ready, (*qcmeshv1.GetStatusResponse).GetNeedsRestore)
		group.NeedsResume = !group.NeedsRestore && HasAny(SelectByTrust(owners, quorum.Unvouched), (*qcmeshv1.GetStatusResponse).GetNeedsResume)
	}
	if describeProtocolMismatch(owners) == "" {
		group.ToleratedFailureCount = max(countToleratedFailures(voters, o.Layout.Majority()), 0)
	}
	group.Advice = group.formatAdvice()
	return group
}

// listRegistryVoters omits the owners that cannot archive a registry entry. Outside the registry group there are none.
func listRegistryVoters(ready []StatusReply) []StatusReply {
	return slices.DeleteFunc(slices.Clone(ready), func(owner StatusReply) bool { return owner.Response.ArchiveError != "" })
}

// countConnected counts those of others, owner included, that exchange messages with owner.
func countConnected(owner StatusReply, others []StatusReply) (count int) {
	for _, other := range others {
		if !slices.Contains(owner.Response.UnresponsivePeers, other.Node.String()) && !slices.Contains(other.Response.UnresponsivePeers, owner.Node.String()) {
			count++
		}
	}
	return count
}

// findConnectedSet returns a largest subset of owners in which every two exchange messages.
func findConnectedSet(owners []StatusReply) []StatusReply {
	if len(owners) == 0 {
		return nil
	}
	first, others := owners[0], owners[1:]
	connected := slices.DeleteFunc(slices.Clone(others), func(other StatusReply) bool { return countConnected(other, owners[:1]) == 0 })
	with, without := append(findConnectedSet(connected), first), findConnectedSet(others)
	if len(without) > len(with) {
		return without
	}
	return with
}

// countToleratedFailures returns how many of ready, whichever they are, can fail while a majority of
// them exchanges messages. It is negative if there is no such majority now.
func countToleratedFailures(ready []StatusReply, majority int) int {
	connected := findConnectedSet(ready)
	if len(connected) < majority || len(connected) == len(ready) {
		return len(connected) - majority
	}
	count := len(ready)
	// The failure of an owner outside connected leaves that set intact, so it need not come first.
	for _, failed := range connected {
		others := slices.DeleteFunc(slices.Clone(ready), func(owner StatusReply) bool { return owner.Node == failed.Node })
		count = min(count, countToleratedFailures(others, majority)+1)
	}
	return count
}

// FindGroup returns nil for a group that is retired or unknown.
func (s *Status) FindGroup(id topology.GroupID) *GroupStatus {
	if index := slices.IndexFunc(s.Groups, func(group GroupStatus) bool { return group.ID == id }); index >= 0 {
		return &s.Groups[index]
	}
	return nil
}

// HasMajority reports whether the group has a ready majority.
func (s *Status) HasMajority(id topology.GroupID) bool {
	group := s.FindGroup(id)
	return group != nil && group.Health != Unavailable
}

// ListUnready returns the IDs of the owners that are not ready.
func (g *GroupStatus) ListUnready() (ids []string) {
	for _, node := range g.Nodes {
		if !node.Ready {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

func compareCheckpoints(replies []StatusReply) Consistency {
	result := Consistent
	headsBySize := map[uint64]string{}
	for _, status := range replies {
		if status.Err != nil {
			result = Incomplete
			continue
		}
		size, head := status.Response.Checkpoint.GetSize(), string(status.Response.Checkpoint.GetHeadHash())
		if other, found := headsBySize[size]; status.Response.SplitView || found && other != head {
			return SplitView
		}
		headsBySize[size] = head
	}
	if result == Consistent && len(headsBySize) > 1 {
		return Lagging
	}
	return result
}
