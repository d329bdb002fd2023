package eventloop

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/rpc/dial"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

const (
	handshakeTimeout = 10 * time.Second
	acceptRetryDelay = 100 * time.Millisecond
	// probationTime is how long a dialed link must stay open to count as working. In TLS 1.3 a
	// client's handshake ends before the server has checked its certificate.
	probationTime = time.Second
	// maxAcceptedLinks bounds the links, and so the buffers, of one node key. A node dials one.
	// The others allow for a second copy of it, and for links that its restarts left half open.
	maxAcceptedLinks = 4
)

var peerProtocol = &transport.Protocol{Name: wire.Protocol, MaxFrameBytes: 16 << 20, MaxQueuedBytes: 16 << 20, MaxReadBytes: 256 << 10}

// environment implements host.Environment.
type environment struct{ loop *Loop }

func (e environment) Send(to host.Peer, message wire.Encoded) { e.loop.network.send(to, message) }

// network holds the links to other nodes. A node sends its requests on links
// that it dials when first needed, and its replies on the links it accepted.
type network struct {
	ctx        context.Context
	loop       *Loop
	lastLinkID atomic.Uint32
	linkCount  atomic.Int64
	sentCount  atomic.Uint64

	// Owned by the loop.
	// hasReceived is set, by slot, when an owner of this node's group sends a message.
	hasReceived [topology.MaxReplicas]bool
	// receivedCounts grows, by slot, whenever hasReceived is set.
	receivedCounts [topology.MaxReplicas]uint64
	links          map[host.Peer]*link
	redials        redialSchedule
	pingBackoffs   map[topology.NodeID]*pingBackoff
	// received has the messages of the current read.
	received wire.Queue
}

// link is one connection, and its transport.Handler.
type link struct {
	network *network
	peer    host.Peer
	name    string
	// destination is the address book's entry when the link was dialed.
	destination topology.Address
	// leaf and key are set by the handshake.
	leaf        *x509.Certificate
	key         topology.NodeKey
	conn        *transport.Conn
	hasReceived bool
	stall       stallDetector
	// ping and pingBackoff are used if the link was dialed.
	ping        pingState
	pingBackoff *pingBackoff
}

func (n *network) initialize(ctx context.Context, loop *Loop) {
	n.ctx, n.loop, n.pingBackoffs = ctx, loop, make(map[topology.NodeID]*pingBackoff)
	n.links, n.redials = make(map[host.Peer]*link), newRedialSchedule(loop.Logger)
}

func (n *network) newLink(peer host.Peer) *link {
	n.linkCount.Add(1)
	return &link{network: n, peer: peer, name: peer.Node.String(), conn: n.loop.NewConn(peerProtocol)}
}

func (n *network) send(to host.Peer, message wire.Encoded) {
	target := n.links[to]
	if target != nil && target.stall.isStalled(n.loop.verifier.Now, target.conn) {
		target.conn.Close()
		return
	}
	if target == nil {
		target = n.dial(to)
		if target == nil {
			return
		}
	}
	n.sentCount.Add(1)
	if to.Link == 0 {
		target.checkSilence()
	}
	target.sendFrame(message)
}

func (k *link) sendFrame(payload []byte) {
	if k.conn.Send(func(frame []byte) []byte { return append(frame, payload...) }) {
		k.network.loop.FlushLater(k.conn)
	}
}

func (n *network) dial(to host.Peer) *link {
	address := n.loop.GetAddressBook().Find(to.Node)
	if to.Link != 0 || address == nil || address.IsRetired() || !n.redials.isDialDue(to.Node, n.loop.verifier.Now) {
		return nil
	}
	dialed := n.newLink(to)
	n.pingBackoffs[to.Node] = cmp.Or(n.pingBackoffs[to.Node], new(pingBackoff))
	dialed.destination, dialed.pingBackoff = *address, n.pingBackoffs[to.Node]
	n.links[to] = dialed
	config := n.loop.Node.Credentials.ClientConfig()
	// Nodes that share a host have certificates for the same address, and a
	// reply that counted for the wrong slot would break majorities.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		node, err := n.loop.GetNodeRevocations().CheckServer(state.PeerCertificates[0])
		if err != nil {
			return err
		}
		if node != to.Node {
			return fmt.Errorf("found %s, expected %s", node, to.Node)
		}
		peer, err := GetPeerIdentity(&state)
		dialed.leaf, dialed.key = state.PeerCertificates[0], describeKey(state.PeerCertificates[0], peer)
		time.AfterFunc(probationTime, func() { n.loop.post(dialed.endProbation) })
		return err
	}
	go dialed.conn.Dial(n.ctx, dialed.destination.Peer, config, dialed)
	return dialed
}

func (k *link) endProbation() {
	if n := k.network; n.links[k.peer] == k {
		n.redials.recordSuccess(k.peer.Node)
	}
}

// closeMovedLinks closes the dialed links whose node has a new address or new keys.
func (n *network) closeMovedLinks(book *topology.AddressBook) {
	for node := range n.redials.outages {
		n.redials.allowDial(node)
	}
	for peer, open := range n.links {
		if address := book.Find(peer.Node); peer.Link == 0 && (address == nil || address.Peer != open.destination.Peer ||
			address.Keys.MinGeneration != open.destination.Keys.MinGeneration) {
			open.conn.Close()
		}
	}
}

// ServePeers accepts other nodes' connections until listener, which must come
// from transport.Listen, is closed.
func (l *Loop) ServePeers(listener net.Listener) {
	config := l.Node.Credentials.ServerConfig()
	config.NextProtos, config.DynamicRecordSizingDisabled = []string{wire.Protocol}, true
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			l.Logger.Warn("cannot accept a peer connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		go func() {
			if err := l.network.serve(tls.Server(conn, config)); err != nil {
				l.Logger.Warn("rejected a peer connection", "address", conn.RemoteAddr().String(), "error", err)
				conn.Close()
			}
		}()
	}
}

func (n *network) serve(conn *tls.Conn) error {
	ctx, cancel := context.WithTimeout(n.ctx, handshakeTimeout)
	defer cancel()
	if err := n.loop.Handshakes.HandshakeWithPriority(ctx, conn); err != nil {
		return err
	}
	state := conn.ConnectionState()
	peer, err := GetPeerIdentity(&state)
	if err != nil {
		return err
	}
	if peer.Role != credentials.RoleNode {
		return fmt.Errorf("identity %q does not have the node role", peer.Name)
	}
	node, err := topology.ParseNodeID(peer.Name)
	if err != nil {
		return err
	}
	// A revoked node keeps its link only to receive the address book that stops it.
	if err := n.loop.published.nodeKeys.CheckNode(peer); err != nil {
		n.loop.Logger.Warn("ignoring the messages of a revoked node", "address", conn.RemoteAddr().String(), "error", err)
	} else if address := n.loop.GetAddressBook().Find(node); address != nil {
		dial.AddFallback(address.Peer, conn.RemoteAddr())
	}
	accepted := n.newLink(host.Peer{Node: node, Link: n.lastLinkID.Add(2) | 1})
	accepted.leaf, accepted.key = state.PeerCertificates[0], describeKey(state.PeerCertificates[0], peer)
	accepted.conn.Serve(n.ctx, conn, accepted)
	return nil
}

// listExcessLinks returns the accepted links of added's key, other than the newest maxAcceptedLinks.
func (n *network) listExcessLinks(added *link) []*link {
	var links []*link
	for peer, open := range n.links {
		if peer.Link != 0 && peer.Node == added.peer.Node && open.key == added.key {
			links = append(links, open)
		}
	}
	slices.SortFunc(links, func(a, b *link) int { return cmp.Compare(a.peer.Link, b.peer.Link) })
	return links[:max(len(links)-maxAcceptedLinks, 0)]
}

func (k *link) HandleFrame(payload []byte) error {
	if len(payload) > 0 {
		k.network.received.Push(payload)
	} else if k.peer.Link != 0 {
		k.sendFrame(nil) // answers a ping
	}
	return nil
}

func (k *link) HandleIdle() {
	n := k.network
	k.ping = pingState{receivedAt: n.loop.verifier.Now}
	if k.peer.Link != 0 && n.links[k.peer] == nil {
		n.links[k.peer] = k
		n.redials.allowDial(k.peer.Node)
		for _, excess := range n.listExcessLinks(k) {
			excess.conn.Close()
		}
	}
	if n.received.Len() > 0 {
		k.handleMessages(&n.received)
		n.received.Drop(n.received.Len())
	}
}

func (k *link) handleMessages(messages *wire.Queue) {
	v := k.network.loop.verifier
	// The connection's timer misses a step of the wall clock.
	if credentials.CheckExpiry(k.leaf, v.Now) != nil {
		k.conn.Close()
		return
	}
	if v.IsLinkVerified(k.peer) {
		k.network.markReceived(k.peer.Node)
	}
	isFirst := !k.hasReceived
	k.hasReceived = true
	k.stall.recordMessage(v.Now)
	if !v.AdmitPeer(k.peer, k.key) {
		return
	}
	if isFirst {
		v.Recovery.HandleConnection(k.peer)
	}
	v.HandleMessages(k.peer, messages)
}

func (k *link) HandleClose(err error) {
	n := k.network
	n.linkCount.Add(-1)
	delete(n.links, k.peer)
	n.loop.verifier.ForgetLink(k.peer)
	if k.peer.Link == 0 && n.ctx.Err() == nil {
		n.redials.recordFailure(k.peer.Node, time.Now(), err)
	}
}
