package meshclient

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// StopCheck says whether a node, or all nodes of a host or a site, can be stopped now.
type StopCheck struct {
	// Node is the name of the node, host or site.
	Node       string `json:"node"`
	SafeToStop bool   `json:"safeToStop"`
	Reason     string `json:"reason"`
}

// CheckSafeToStop tests whether the node's ready peers that reach each other suffice both to
// decide without it and to let it recover afterwards.
func (o *Observer) CheckSafeToStop(ctx context.Context, id topology.NodeID) StopCheck {
	listOwners := func(current *Observer) []topology.NodeID { return current.ListOwners(o.GetGroup(id)) }
	current, owners, err := o.surveyNodes(ctx, listOwners, &qcmeshv1.GetStatusRequest{ProbePeers: true})
	if err != nil {
		return StopCheck{Node: id.String(), Reason: err.Error()}
	}
	return current.checkGroup(id, owners)
}

// HasDomain reports whether a known host or site has name.
func (o *Observer) HasDomain(name string) bool {
	_, err := meshdirectory.FailureDomain{HostName: name, Site: name}.SelectNodes(&o.Addresses)
	return err == nil
}

// CheckDomainSafeToStop is CheckSafeToStop for all nodes of the host or site name together.
func (o *Observer) CheckDomainSafeToStop(ctx context.Context, name string) (StopCheck, error) {
	check := StopCheck{Node: name}
	current, statuses, err := o.surveyNodes(ctx, (*Observer).ListNodes, &qcmeshv1.GetStatusRequest{ProbePeers: true})
	if err != nil {
		return check, err
	}
	ids, err := meshdirectory.FailureDomain{HostName: name, Site: name}.SelectNodes(&current.Addresses)
	if err != nil {
		return check, err
	}
	var groupCount int
	var failures []string
	for owners := range slices.Chunk(statuses, current.Layout.Replicas) {
		index := slices.IndexFunc(owners, func(owner StatusReply) bool { return slices.Contains(ids, owner.Node) })
		if index < 0 {
			continue
		}
		groupCount++
		if groupCheck := current.checkGroup(owners[index].Node, owners, ids...); !groupCheck.SafeToStop {
			failures = append(failures, groupCheck.Reason)
		}
	}
	if check.SafeToStop = len(failures) == 0; check.SafeToStop {
		check.Reason = fmt.Sprintf("each of %d groups has enough ready owners without its %d nodes", groupCount, len(ids))
	} else {
		check.Reason = fmt.Sprintf("%d of %d groups need its nodes, such as: %s", len(failures), groupCount, failures[0])
	}
	return check, nil
}

// checkGroup is checkPeersSuffice that also fails if an owner speaks another peer protocol than this binary.
func (o *Observer) checkGroup(id topology.NodeID, owners []StatusReply, alsoStopped ...topology.NodeID) StopCheck {
	if mismatch := describeProtocolMismatch(owners); mismatch != "" {
		return StopCheck{Node: id.String(), Reason: mismatch}
	}
	return o.checkPeersSuffice(id, owners, alsoStopped...)
}

// checkPeersSuffice omits id and alsoStopped from owners, which are those of the group of id.
func (o *Observer) checkPeersSuffice(id topology.NodeID, owners []StatusReply, alsoStopped ...topology.NodeID) StopCheck {
	group := o.GetGroup(id)
	peers := slices.DeleteFunc(slices.Clone(owners), func(owner StatusReply) bool { return owner.Node == id || slices.Contains(alsoStopped, owner.Node) })
	connected := ListAnswering(findConnectedSet(listRegistryVoters(ListReady(peers))))
	var unready []string
	for _, peer := range peers {
		switch {
		case peer.Response.GetVotesEarly():
			unready = append(unready, peer.Node.String()+" waits for "+peer.Response.GetWaitingFor())
		case !peer.Response.GetReady():
			unready = append(unready, peer.Node.String())
		case peer.Response.ArchiveError != "":
			unready = append(unready, peer.Node.String()+" cannot write to its anchor directory")
		case !slices.Contains(connected, peer.Node):
			unready = append(unready, peer.Node.String()+" is cut off")
		}
	}
	readyCount, requiredCount := len(peers)-len(unready), o.Layout.Majority()
	reason := fmt.Sprintf("%d other owners of group %d are ready, and %d are required", readyCount, group, requiredCount)
	if len(unready) > 0 {
		reason += " (not ready: " + strings.Join(unready, ", ") + ")"
	}
	return StopCheck{Node: id.String(), SafeToStop: readyCount >= requiredCount, Reason: reason}
}
