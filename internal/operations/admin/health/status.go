// Package health summarizes the nodes' statuses for an operator.
package health

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// Health says whether a group decides certificates.
type Health string

// A group is healthy if all owners are ready, and degraded if only a majority is ready or catching up.
const (
	Healthy     Health = "healthy"
	Degraded    Health = "degraded"
	Unavailable Health = "unavailable"
)

// NodeStatus describes one node. If Error is set, it did not answer or is revoked.
type NodeStatus struct {
	ID                   string `json:"id"`
	Endpoint             string `json:"endpoint"`
	Site                 string `json:"site,omitempty"`
	Error                string `json:"error,omitempty"`
	Revoked              bool   `json:"revoked"`
	Ready                bool   `json:"ready"`
	CatchingUp           bool   `json:"catchingUp"`
	WaitingFor           string `json:"waitingFor,omitempty"`
	CertificateFileError string `json:"certificateFileError,omitempty"`
	KnownStale           bool   `json:"knownStale"`
	RegistrySize         uint64 `json:"registrySize"`
	PendingEvidenceCount uint32 `json:"pendingEvidenceCount"`
	StoredEvidenceCount  uint32 `json:"storedEvidenceCount"`
	FreeDiskBytes        uint64 `json:"freeDiskBytes"`
	UsedDiskBytes        uint64 `json:"usedDiskBytes"`
	Version              string `json:"version,omitempty"`
	PeerProtocol         string `json:"peerProtocol,omitempty"`
	// SnapshotSignals names the hypervisor's signals that reveal a memory snapshot to the node.
	SnapshotSignals []string `json:"snapshotSignals,omitempty"`
}

// GroupStatus describes one group.
type GroupStatus struct {
	ID         topology.GroupID `json:"id"`
	Health     Health           `json:"health"`
	ReadyCount int              `json:"readyCount"`
	// MinFreeDiskBytes is nil if no owner answered.
	MinFreeDiskBytes *uint64      `json:"minFreeDiskBytes"`
	Nodes            []NodeStatus `json:"nodes"`
}

// Status describes a mesh. RegistrySize and the evidence counts are the highest
// that a node reported.
type Status struct {
	NodeCount            int                    `json:"nodeCount"`
	ReadyCount           int                    `json:"readyCount"`
	Registry             connection.Consistency `json:"registry"`
	RegistrySize         uint64                 `json:"registrySize"`
	PendingEvidenceCount uint32                 `json:"pendingEvidenceCount"`
	StoredEvidenceCount  uint32                 `json:"storedEvidenceCount"`
	Groups               []GroupStatus          `json:"groups"`
	// ProtocolMismatch is set if a node speaks another peer protocol than this binary.
	ProtocolMismatch string `json:"protocolMismatch,omitempty"`
}

// IsAvailable reports whether every group decides and no split view is known.
func (s *Status) IsAvailable() bool {
	return s.Registry != connection.SplitView && !slices.ContainsFunc(s.Groups, func(group GroupStatus) bool { return group.Health == Unavailable })
}

// FetchStatus asks every node once. It omits the retired groups.
func FetchStatus(ctx context.Context, mesh *connection.Connection) *Status {
	replies := slices.DeleteFunc(mesh.FetchStatuses(ctx, mesh.ListNodes()), func(status connection.StatusReply) bool { return errors.Is(status.Err, connection.ErrRetired) })
	status := &Status{NodeCount: len(replies), Registry: connection.CompareCheckpoints(replies), ProtocolMismatch: describeProtocolMismatch(replies)}
	for owners := range slices.Chunk(replies, mesh.GetLayout().Replicas) {
		group := summarizeGroup(mesh, owners)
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

func summarizeGroup(mesh *connection.Connection, owners []connection.StatusReply) GroupStatus {
	group := GroupStatus{ID: mesh.GetLayout().Group(owners[0].Node), Health: Unavailable}
	catchingUpCount := 0
	for _, owner := range owners {
		address, response := mesh.GetAddress(owner.Node), owner.Response
		node := NodeStatus{
			ID: owner.Node.String(), Endpoint: address.API, Site: address.Site,
			Revoked: errors.Is(owner.Err, credentials.ErrRevoked), PeerProtocol: response.GetPeerProtocol(),
			Ready: response.GetReady(), WaitingFor: response.GetWaitingFor(), KnownStale: response.GetKnownStale(),
			RegistrySize: response.GetCheckpoint().GetSize(), Version: response.GetVersion(),
			PendingEvidenceCount: response.GetPendingEvidenceCount(), StoredEvidenceCount: response.GetStoredEvidenceCount(),
			CertificateFileError: response.GetCertificateFileError(),
			FreeDiskBytes:        response.GetFreeDiskBytes(), UsedDiskBytes: response.GetUsedDiskBytes(),
			SnapshotSignals: response.GetSnapshotSignals(), CatchingUp: response.GetCatchingUp(),
		}
		if owner.Err != nil {
			node.Error = owner.Err.Error()
		} else if group.MinFreeDiskBytes == nil || node.FreeDiskBytes < *group.MinFreeDiskBytes {
			group.MinFreeDiskBytes = &node.FreeDiskBytes
		}
		if node.Ready {
			group.ReadyCount++
		} else if node.CatchingUp {
			catchingUpCount++
		}
		group.Nodes = append(group.Nodes, node)
	}
	if group.ReadyCount == mesh.GetLayout().Replicas {
		group.Health = Healthy
	} else if group.ReadyCount+catchingUpCount >= mesh.GetLayout().Majority() {
		group.Health = Degraded
	}
	return group
}

// maxStopCheckAge bounds the age of the replies that make a node safe to stop.
const maxStopCheckAge = time.Second

// StopCheck says whether a node can be stopped now.
type StopCheck struct {
	Node       string `json:"node"`
	SafeToStop bool   `json:"safeToStop"`
	Reason     string `json:"reason"`
}

// CheckSafeToStop tests whether the node's ready peers suffice both to decide
// without it and to let it recover afterwards.
func CheckSafeToStop(ctx context.Context, mesh *connection.Connection, id topology.NodeID) StopCheck {
	group := mesh.GetLayout().Group(id)
	owners := mesh.FetchStatuses(ctx, mesh.ListOwners(group))
	if mismatch := describeProtocolMismatch(owners); mismatch != "" {
		return StopCheck{Node: id.String(), Reason: mismatch}
	}
	peers := slices.DeleteFunc(owners, func(owner connection.StatusReply) bool { return owner.Node == id })
	// The first replies may have waited for the timeout of an unresponsive owner.
	ctx, cancel := context.WithTimeout(ctx, maxStopCheckAge)
	defer cancel()
	ready := connection.ListReady(mesh.FetchStatuses(ctx, connection.ListReady(peers)))
	var unready []string
	for _, peer := range peers {
		if !slices.Contains(ready, peer.Node) {
			unready = append(unready, peer.Node.String())
		}
	}
	readyCount, requiredCount := len(ready), mesh.GetLayout().RecoveryQuorum()
	reason := fmt.Sprintf("%d other owners of group %d are ready, and %d are required", readyCount, group, requiredCount)
	if len(unready) > 0 {
		reason += " (not ready: " + strings.Join(unready, ", ") + ")"
	}
	return StopCheck{Node: id.String(), SafeToStop: readyCount >= requiredCount, Reason: reason}
}
