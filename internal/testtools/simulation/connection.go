package simulation

import (
	"bytes"
	"slices"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/protocol/voter"
)

var errConnectionReset error = syscall.ECONNRESET

// retransmissionTimeout is how long TCP takes to repeat a lost segment that no other follows.
const retransmissionTimeout = 200 * time.Millisecond

// connection is a service's connection to an API port. Unlike peer messages, its
// frames arrive in order or not at all.
type connection struct {
	service *service
	link    *collector.Link
	// node is where the endpoint leads, or nil. server is the process that accepted
	// the connection, until it stops.
	node               *node
	server             *process
	toServer, toClient stream
	isClosed           bool
	coder              codec.Coder
	sentRevocations    voter.SentRevocations
}

// stream is one direction of a connection.
type stream struct {
	steps       []func()
	isScheduled bool
	// lostSegment is the time of a loss, while the steps wait for its retransmission.
	lostSegment      *time.Duration
	losesNextSegment bool
}

// cut stalls the connections between a service and some nodes.
type cut struct {
	nodes []*node
	// passesRequests and passesReplies each leave one direction open.
	passesRequests, passesReplies bool
}

func (s *service) addCut(added cut) *cut {
	s.cuts = append(s.cuts, &added)
	return &added
}

func (s *service) removeCut(removed *cut) {
	s.cuts = slices.DeleteFunc(s.cuts, func(other *cut) bool { return other == removed })
	for _, c := range s.connections {
		c.resumeStream(&c.toServer)
		c.resumeStream(&c.toClient)
	}
}

func (s *service) removeCuts() {
	for len(s.cuts) > 0 {
		s.removeCut(s.cuts[0])
	}
}

// getHostName returns a seed endpoint, which follows the node to each new machine.
func (n *node) getHostName() string { return n.id.String() }

// Open implements collector.Environment.
func (s *service) Open(link *collector.Link) {
	c := &connection{service: s, link: link}
	link.Connection, s.connections = c, append(s.connections, c)
	s.dialCount++
	address := link.Endpoint
	for _, n := range s.mesh.nodes {
		if address == n.getHostName() {
			address = n.address
		}
		if index := slices.IndexFunc(n.disks, func(d *disk) bool { return d.address == address || d.apiAddress == address }); index >= 0 {
			address = n.disks[index].address
			c.node = n
		}
	}
	c.push(&c.toServer, func() { c.connect(address) })
}

// connect is the handshake. Of two copies at one address, either may answer.
func (c *connection) connect(address string) {
	s := c.service
	if c.node != nil {
		c.server = c.node.findProcessAt(address, s.mesh.random.IntN(2))
	}
	if c.server == nil {
		c.reset()
		return
	}
	s.runEvent(func() {
		err := s.directory.GroupSize.AddCertified(c.node.id, s.getCertifiedLayout(c.node))
		if err == nil {
			err = s.collector.HandleConnect(c.link, c.node.id, c.server.disk.keyGeneration)
		}
		if err != nil {
			c.closeWithError(err)
		}
	})
}

// getCertifiedLayout returns what the certificate of n states. The initial owners keep theirs from before a growth.
func (s *service) getCertifiedLayout(n *node) topology.Layout {
	if n.id.IsAdded() {
		return topology.GrownLayout
	}
	return topology.Layout{Replicas: s.certifiedReplicas}
}

// Close implements collector.Environment.
func (s *service) Close(link *collector.Link) {
	c := link.Connection.(*connection)
	c.isClosed = true
	s.connections = slices.DeleteFunc(slices.Clone(s.connections), func(other *connection) bool { return other == c })
}

// IsStalled implements collector.Environment. A simulated connection resumes as soon as its cut ends.
func (*service) IsStalled(*collector.Link) bool { return false }

// WillResume implements collector.Environment.
func (*service) WillResume(link *collector.Link) bool {
	c := link.Connection.(*connection)
	return link.IsConnected() && c.isStalled(&c.toServer)
}

// closeWithError must run in an event of the service.
func (c *connection) closeWithError(cause error) {
	c.service.Close(c.link)
	c.service.collector.HandleClose(c.link, cause)
}

// reset tells the service, after the replies in transit, that the connection is gone.
func (c *connection) reset() {
	c.push(&c.toClient, func() { c.service.runEvent(func() { c.closeWithError(errConnectionReset) }) })
}

// Send implements collector.Environment.
func (s *service) Send(link *collector.Link, frame []byte) {
	c := link.Connection.(*connection)
	if link.Protocol == clientwire.VerifyProtocol {
		request := clientwire.Request{Certificate: new(certificate.Certificate)}
		requireDecoded(frame, c.coder.Decode(frame, &request))
		submitted := s.observeRequest(request.ID, request.Certificate)
		c.pushRequest(func(p *process) { c.coordinate(p, request.ID, submitted) })
		return
	}
	message := decodeFrame(frame)
	if request, isVote := message.(*clientwire.VoteRequest); isVote {
		s.observeRequest(request.ID, &request.Certificate)
		s.mesh.markIf(repairedRegistryLog, request.Repair.RegistrySize > 0)
		s.mesh.markIf(carriedProof, len(request.Repair.Proofs) > 0)
		if s.isForgingProofs {
			request.Repair.Proofs = append(request.Repair.Proofs, forgeProofs(&request.Certificate)...)
		}
	}
	sent := clientwire.Append(&c.coder, nil, message)
	c.pushRequest(func(p *process) {
		if s.mesh.liars.answer(c, message) {
			return
		}
		if request, isVote := message.(*clientwire.VoteRequest); isVote && request.IsOptional && s.isDeclined {
			c.sendReply(&clientwire.Abstention{ID: request.ID, IsDeclined: true})
			return
		}
		p.runEvent(func() {
			requireDecoded(sent, p.verifier.Voter.HandleFrame(session{c}, sent))
			clear(sent) // exposes a handler that retains the bytes
		})
	})
}

func decodeFrame(frame []byte) clientwire.Message {
	message, err := new(clientwire.Decoder).Decode(bytes.Clone(frame))
	requireDecoded(frame, err)
	return message
}

func requireDecoded(frame []byte, err error) {
	if err != nil {
		reportViolation("the wire format", "frame %x: %v", frame, err)
	}
}

func (c *connection) pushRequest(handle func(*process)) {
	c.push(&c.toServer, func() {
		if c.server == nil || !c.server.isRunning() { // a stopped forwarder is not told of a crash
			c.reset()
		} else {
			handle(c.server)
		}
	})
}

// coordinate serves a request of the protocol in which p gives the verdict.
func (c *connection) coordinate(p *process, id clientwire.RequestID, submitted submission) {
	p.serve(submitted, func(served *call) {
		response := &clientwire.Response{ID: id, Result: served.result, IsForwarded: served.decider != decider(p)}
		c.pushReply(c.coder.Append(nil, response), func() { c.service.observeResponse(id, served) })
	})
}

// session is the verifier's end of a connection. It implements voter.Session.
type session struct{ connection *connection }

func (s session) GetSentRevocations() *voter.SentRevocations { return &s.connection.sentRevocations }

func (s session) Authorize(string) (string, error) { return s.connection.service.identity, nil }

func (s session) Send(message clientwire.Message) {
	c := s.connection
	if c.server == nil {
		return
	}
	if vote, isVote := message.(*clientwire.Vote); isVote && c.server.activationEnd == 0 && !c.server.hasBeenActive {
		c.server.checkEarlyReply(vote, &vote.Vector)
	}
	c.sendReply(c.service.mesh.liars.alter(c, message))
}

func (c *connection) sendReply(message clientwire.Message) {
	abstention, isAbstention := message.(*clientwire.Abstention)
	c.service.mesh.markIf(declinedVote, isAbstention && abstention.IsDeclined)
	if vote, isVote := message.(*clientwire.Vote); isVote && c.service.isDeclined && c.service.isPaced() {
		vote.Load = clientwire.Load{QueueTime: 50 * time.Millisecond, FairGap: 10 * time.Millisecond, IsHeavy: true}
	}
	if vote, isVote := message.(*clientwire.Vote); isVote && !slices.Contains(c.service.reportedSilent, vote.SilentPeers) {
		c.service.reportedSilent = append(c.service.reportedSilent, vote.SilentPeers)
	}
	frame := clientwire.Append(&c.coder, nil, message)
	c.pushReply(frame, func() { c.service.observeReply(c.node, decodeFrame(frame)) })
}

func (c *connection) pushReply(frame []byte, observe func()) {
	s := c.service
	c.push(&c.toClient, func() {
		observe()
		s.mesh.liars.damage(c, frame)
		s.runEvent(func() {
			if err := s.collector.HandleFrame(c.link, frame); err != nil {
				requireDecoded(frame, s.mesh.liars.excuse(err))
				c.closeWithError(err)
			}
			clear(frame) // exposes a collector that retains the bytes
			s.runSignatureCheck()
		})
		s.current = nil
	})
}

func (c *connection) push(direction *stream, step func()) {
	direction.steps = append(direction.steps, step)
	switch m, lossRate := c.service.mesh, c.service.segmentLossRate; {
	case direction.lostSegment != nil: // The receiver reports the gap.
		m.markIf(recoveredLostSegment, m.now < *direction.lostSegment+retransmissionTimeout/2)
		c.scheduleRetransmission(direction, m.drawNetworkDelay()+m.drawNetworkDelay())
	case direction.losesNextSegment || lossRate > 0 && m.drawBool(lossRate):
		direction.lostSegment, direction.losesNextSegment = new(m.now), false
		c.scheduleRetransmission(direction, retransmissionTimeout)
	}
	c.resumeStream(direction)
}

func (c *connection) scheduleRetransmission(direction *stream, delay time.Duration) {
	lost := direction.lostSegment
	c.service.mesh.schedule(delay, func() {
		if direction.lostSegment == lost {
			direction.lostSegment = nil
			c.resumeStream(direction)
		}
	})
}

// resumeStream delivers the next frames after a network delay, unless a cut stalls them.
func (c *connection) resumeStream(direction *stream) {
	if direction.isScheduled || direction.lostSegment != nil || len(direction.steps) == 0 {
		return
	}
	m, count := c.service.mesh, len(direction.steps)
	direction.isScheduled = true
	m.schedule(m.drawNetworkDelay(), func() {
		for ; count > 0 && !c.isClosed && !c.isStalled(direction); count-- {
			step := direction.steps[0]
			direction.steps = direction.steps[1:]
			step()
		}
		direction.isScheduled = false
		if count == 0 {
			c.resumeStream(direction)
		}
	})
}

func (c *connection) isStalled(direction *stream) bool {
	return slices.ContainsFunc(c.service.cuts, func(active *cut) bool {
		isPassed := active.passesRequests && direction == &c.toServer || active.passesReplies && direction == &c.toClient
		return !isPassed && slices.Contains(active.nodes, c.node)
	})
}
