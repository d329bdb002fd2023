package registrylog

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// emptyStore discards writes.
type emptyStore struct{ host.Store }

func (emptyStore) Get(storage.Key) ([]byte, error)                  { return nil, nil }
func (emptyStore) GetEnd() storage.Position                         { return 0 }
func (emptyStore) Put(storage.Key, uint64, []byte) storage.Position { return 0 }

// offloadingNode is the only owner of the registry group that runs. It keeps its offloads and its last proposal.
type offloadingNode struct {
	*Log
	offloaded []func()
	proposal  *wire.Proposal
}

func newOffloadingNode(t *testing.T) *offloadingNode {
	n := new(offloadingNode)
	h := host.New(host.Config{
		Genesis: registrytest.NewLog(t, 2).Genesis, Store: emptyStore{}, Environment: n,
		Random: rand.New(rand.NewPCG(0, 0)), Logger: slog.New(slog.DiscardHandler),
	}, time.Unix(1, 0))
	h.Vector, h.RestoreID = new(quorum.Vector), new(uint64)
	n.Log = newEmptyLog(h)
	return n
}

func (n *offloadingNode) Send(_ host.Peer, encoded wire.Encoded) {
	message, _ := wire.Decode(new(codec.Coder), bytes.Clone(encoded))
	if proposal, isProposal := message.(*wire.Proposal); isProposal {
		n.proposal = proposal
	}
}

func (n *offloadingNode) Offload(_ host.WorkKind, work, done func()) {
	n.offloaded = append(n.offloaded, work, done)
}

func (n *offloadingNode) finishOffloads() {
	for n.Proofs.Flush(); len(n.offloaded) > 0; n.offloaded = n.offloaded[1:] {
		n.offloaded[0]()
	}
}

// adoptValue makes the node propose value, which its peers have accepted, and returns the ID of that proposal.
func (n *offloadingNode) adoptValue(value []byte) wire.RequestID {
	accepted := wire.AcceptorState{Promised: wire.Ballot{Round: 1}, Accepted: wire.Ballot{Round: 1}, Value: value}
	n.Acceptor.JoinState(&accepted)
	n.proposer.Drive()
	accepted.Promised = n.proposal.Ballot
	reply := &wire.ProposalReply{ID: n.proposal.ID, State: accepted}
	for slot := range n.host.Layout.Majority() {
		n.proposer.HandleReply(n.host.GetOwner(0, slot), reply)
	}
	return n.proposal.ID
}

func TestMessagesWaitForTheCheckOfTheirProofs(t *testing.T) {
	proofs := registrytest.BuildProofs(2)
	entry := codec.Append(nil, &registry.Entry{Evidence: proofs})
	for _, message := range []wire.Message{
		&wire.Proofs{Evidence: proofs}, &wire.MergeReply{Proofs: proofs}, &wire.FenceReply{Proofs: proofs},
		&wire.LogEntries{Entries: [][]byte{entry}}, new(wire.ProposalReply),
	} {
		n, handledCount := newOffloadingNode(t), 0
		if reply, isReply := message.(*wire.ProposalReply); isReply {
			reply.ID = n.adoptValue(entry)
		}
		var handle func(host.Peer, wire.Encoded)
		handle = func(from host.Peer, encoded wire.Encoded) {
			if !n.DeferMessage(from, message, encoded, handle) && n.Proofs.IsProofVerified(&proofs[0]) && n.Proofs.IsProofVerified(&proofs[1]) {
				handledCount++
			}
		}
		handle(host.Peer{}, nil)
		handle(host.Peer{}, nil)
		if handledCount > 0 || len(n.Proofs.ListUnloggedProofs()) > 0 {
			t.Errorf("%T took effect before its check", message)
		}
		if n.finishOffloads(); handledCount != 2 {
			t.Errorf("%d copies of %T were handled with verified proofs, expected 2", handledCount, message)
		}
	}
}
