package meshclient

import (
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestOwnersThatAreCutOffDoNotCount(t *testing.T) {
	observer := &Observer{Layout: topology.Layout{Replicas: 5}, Addresses: topology.AddressBook{Nodes: make([]topology.Address, 5)}}
	var owners []StatusReply
	for node := range topology.NodeID(5) {
		owners = append(owners, StatusReply{Node: node, Response: &qcmeshv1.GetStatusResponse{Ready: true}})
	}
	owners[4].Response.UnresponsivePeers = []string{"node-0", "node-1", "node-2", "node-3"}
	require.Equal(t, "answer with one isolated peer", observer.checkPeersSuffice(0, owners).SafeToStop, true)
	owners[3].Response.UnresponsivePeers = []string{"node-0", "node-1", "node-2"}
	require.Equal(t, "answer with two isolated peers", observer.checkPeersSuffice(0, owners).SafeToStop, false)
	require.Equal(t, "answer for an isolated node", observer.checkPeersSuffice(4, owners).SafeToStop, true)
	require.Equal(t, "ready count", observer.SummarizeGroup(owners).ReadyCount, 3)
}

func TestEarlyVoterDoesNotMakeAPeerSafeToStop(t *testing.T) {
	observer := &Observer{Layout: topology.Layout{Replicas: 5}, Addresses: topology.AddressBook{Nodes: make([]topology.Address, 5)}}
	var owners []StatusReply
	for node := range topology.NodeID(5) {
		owners = append(owners, StatusReply{Node: node, Response: &qcmeshv1.GetStatusResponse{Ready: node < 3, VotesEarly: node == 3}})
	}
	owners[3].Response.WaitingFor = "records from node-1 (imported 40% of 900 MB); it already votes, but its disk is incomplete"
	require.Equal(t, "stop check", observer.checkPeersSuffice(0, owners), StopCheck{
		Node: "node-0", Reason: "2 other owners of group 0 are ready, and 3 are required (not ready: node-3 waits for " + owners[3].Response.WaitingFor + ", node-4)",
	})
}

func TestNodeThatRejectsTheCommandIsNotDown(t *testing.T) {
	down := StatusReply{Err: &net.OpError{Op: "dial", Err: errors.New("connection refused")}}
	rejecting := StatusReply{Err: &net.OpError{Op: "remote error", Err: errors.New("tls: expired certificate")}}
	require.NoError(t, CheckAdmitted([]StatusReply{down, down}))
	require.NoError(t, CheckAdmitted([]StatusReply{{}, {}, rejecting}))
	require.ErrorContains(t, CheckAdmitted([]StatusReply{down, rejecting}), "expired certificate")
}

// The reference removes every subset of the owners, and asks the stop check about each remaining one.
func TestToleratedFailuresAgreeWithTheStopCheck(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 400 {
		replicas := 1 + random.IntN(7)
		observer := &Observer{Layout: topology.Layout{Replicas: replicas}, Addresses: topology.AddressBook{Nodes: make([]topology.Address, replicas)}}
		owners := make([]StatusReply, replicas)
		for index := range owners {
			owners[index] = StatusReply{Node: topology.NodeID(index), Response: &qcmeshv1.GetStatusResponse{Ready: random.IntN(8) > 0, PeerProtocol: wire.Protocol}}
			if peer := topology.NodeID(random.IntN(3 * replicas)); peer != owners[index].Node {
				owners[index].Response.UnresponsivePeers = []string{peer.String()}
			}
		}
		expected := replicas
		for stopped := range uint(1) << replicas {
			running := slices.DeleteFunc(slices.Clone(owners), func(owner StatusReply) bool { return stopped>>owner.Node&1 == 1 })
			if slices.ContainsFunc(running, func(owner StatusReply) bool { return !observer.checkPeersSuffice(owner.Node, running).SafeToStop }) {
				expected = min(expected, bits.OnesCount(stopped))
			}
		}
		require.Equal(t, fmt.Sprint("tolerated failures of ", owners), observer.SummarizeGroup(owners).ToleratedFailureCount, expected)
	}
}

func TestCompareCheckpoints(t *testing.T) {
	newReply := func(size uint64, head string) StatusReply {
		return StatusReply{Response: &qcmeshv1.GetStatusResponse{Checkpoint: &qcmeshv1.Checkpoint{Size: size, HeadHash: []byte(head)}}}
	}
	silent, alarmed := StatusReply{Err: os.ErrDeadlineExceeded}, StatusReply{Response: &qcmeshv1.GetStatusResponse{SplitView: true}}
	for index, test := range []struct {
		expected Consistency
		replies  []StatusReply
	}{
		{Consistent, []StatusReply{newReply(1, "a"), newReply(1, "a")}},
		{Lagging, []StatusReply{newReply(1, "a"), newReply(2, "b")}},
		{Incomplete, []StatusReply{silent, newReply(1, "a"), newReply(1, "a")}},
		{SplitView, []StatusReply{newReply(1, "a"), newReply(1, "b"), silent}},
		{SplitView, []StatusReply{silent, alarmed}},
	} {
		if actual := compareCheckpoints(test.replies); actual != test.expected {
			t.Errorf("case %d is %s, expected %s", index, actual, test.expected)
		}
	}
}
