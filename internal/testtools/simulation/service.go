package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/voter"
)

// serviceTimeout is the deadline of a service's call. It allows a few attempts.
const serviceTimeout = 4 * time.Second

// maxHoldLatency is the bound of P2 on a call without retries.
const maxHoldLatency = 2 * time.Second

// service runs the production collector, as a payment service's Go client does or,
// if host is set, as that verifier's forwarder does.
type service struct {
	mesh           *mesh
	name, identity string
	collector      *collector.Collector
	directory      *collector.Directory
	host           *process
	clockBase      time.Time
	// tickTime is the time of the scheduled tick, or 0.
	tickTime  time.Duration
	isStopped bool

	openCalls   []*call
	connections []*connection
	dialCount   int
	// reportedSilent has the distinct SilentPeers of the votes that were sent to the service.
	reportedSilent []quorum.Slots
	// cuts has the partitions that stall this service's connections.
	cuts []*cut
	// segmentLossRate is the share of frames that need a retransmission.
	segmentLossRate float64
	// isForgingProofs adds false proofs to the requests for votes.
	isForgingProofs bool
	// isDeclined has owners decline all optional requests, as they do when saturated.
	isDeclined      bool
	asksForReceipts bool
	// certifiedReplicas is the group size in the node certificates, or 0.
	certifiedReplicas int
	isMisconfigured   bool
	precheckState
	exchangeLog
}

// serviceConfig is a Go client's configuration.
type serviceConfig struct {
	isCoordinated   bool
	asksForReceipts bool
	// learnsReplicas leaves the group size out of the node certificates, as the first release does. Only groups of five work then.
	learnsReplicas bool
	// configuredReplicas is the group size in config.json, or 0.
	configuredReplicas int
	// seeds are the configured endpoints. The default is every node.
	seeds []*node
}

func (m *mesh) addService(config serviceConfig) *service {
	if config.seeds == nil {
		config.seeds = m.nodes
	}
	var seeds []string
	for _, n := range config.seeds {
		seeds = append(seeds, n.getHostName())
	}
	s := m.startService(fmt.Sprintf("service-%d", len(m.services)), collector.NewDirectory(seeds, 0), config.isCoordinated)
	s.directory.GroupSize.RequireReplicas(config.configuredReplicas, "configuredReplicas")
	s.isMisconfigured = config.configuredReplicas != 0 && config.configuredReplicas != m.genesis.Replicas
	if !config.learnsReplicas {
		s.certifiedReplicas = m.genesis.Replicas
	}
	s.asksForReceipts = config.asksForReceipts
	return s
}

func (m *mesh) startService(name string, directory *collector.Directory, isCoordinated bool) *service {
	s := &service{mesh: m, name: name, identity: "client", directory: directory, clockBase: m.drawClockBase()}
	s.exchanges = make(map[clientwire.RequestID]*exchange)
	s.collector = collector.New(collector.Config{
		Directory: directory, Environment: s, IsCoordinated: isCoordinated, Random: rand.New(rand.NewPCG(m.random.Uint64(), 0)),
	})
	m.services = append(m.services, s)
	return s
}

func (s *service) String() string { return s.name }

func (s *service) isRunning() bool { return !s.isStopped }

// isPaced selects the periods in which the owners that decline also report congestion.
func (s *service) isPaced() bool { return s.mesh.now/time.Second%2 == 1 }

func (s *service) getTime() time.Time { return s.clockBase.Add(s.mesh.now) }

// runEvent drives the collector as package router does.
func (s *service) runEvent(handle func()) {
	if s.isStopped {
		return
	}
	s.collector.SetTime(s.getTime())
	handle()
	s.collector.Tick()
	s.scheduleTick()
	for _, finished := range s.collector.TakeFinished(nil) {
		finished.Complete()
	}
}

func (s *service) scheduleTick() {
	next, isWaiting := s.collector.GetNextTick()
	tickTime := next.Sub(s.clockBase)
	if !isWaiting || s.tickTime != 0 && s.tickTime <= tickTime {
		return
	}
	s.tickTime = tickTime
	s.mesh.schedule(tickTime-s.mesh.now, func() {
		if s.tickTime == tickTime {
			s.tickTime = 0
			s.runEvent(func() {})
		}
	})
}

// submit is the Go client's Submit.
func (s *service) submit(submitted submission) *call {
	return s.startCall(submitted, &collector.Call{Retries: true, Deadline: s.getTime().Add(serviceTimeout)})
}

// submitOnce is the Go client's SubmitOnce.
func (s *service) submitOnce(submitted submission) *call {
	return s.startCall(submitted, &collector.Call{Deadline: s.getTime().Add(serviceTimeout)})
}

func (s *service) startCall(submitted submission, request *collector.Call) *call {
	c := s.mesh.beginCall(s, submitted)
	s.runCall(c, request)
	return c
}

func (s *service) runCall(c *call, request *collector.Call) {
	built, startTime := c.buildCertificate(), s.mesh.now
	request.Certificate, request.IncludeReceipt = &built, s.asksForReceipts
	request.PrecheckedMesh = s.choosePrecheckedMesh(c.submission)
	request.Done = func(result *certificate.Result, err error) {
		if elapsed := s.mesh.now - startTime; !request.Retries && elapsed > maxHoldLatency {
			reportViolation("P2", "%s answered %s after %v, expected at most %v", s, c.submission, elapsed, maxHoldLatency)
		}
		isWronglyRejected := errors.Is(err, collector.ErrRejected) && s.mesh.liars == nil && !s.isMisconfigured
		if (result == nil) == (err == nil) || isWronglyRejected || s.getTime().After(request.Deadline) {
			reportViolation("the client's contract", "%s ended %s with %+v and %v, %v after its deadline", s, c.submission, result, err, s.getTime().Sub(request.Deadline))
		}
		s.openCalls = slices.DeleteFunc(s.openCalls, func(open *call) bool { return open == c })
		built = certificate.Certificate{} // exposes a collector that uses the certificate after Done
		if err != nil {
			result = new(certificate.NewHold(certificate.ReasonNoMajority))
		}
		s.checkReceipt(c, result)
		c.Respond(result)
		if s.isCurrentInferred {
			s.current, s.isCurrentInferred = nil, false
		}
	}
	s.openCalls = append(s.openCalls, c)
	s.runEvent(func() { s.collector.Start(request) })
}

// forward collects the votes for a call that p cannot coordinate, as package node does.
func (p *process) forward(c *call, group topology.GroupID, arrival time.Time) {
	m := p.mesh
	if p.forwarder == nil {
		p.forwarder = m.startService("the forwarder of "+p.String(), collector.NewDirectory(nil, m.genesis.Replicas), false)
		p.forwarder.host, p.forwarder.clockBase = p, p.clockBase
	}
	f := p.forwarder
	voter.FillDirectory(f.directory, p.verifier.Log)
	c.decider = f
	deadline := arrival.Add(collector.AttemptTimeout)
	if deadline.Before(f.getTime()) {
		deadline = f.getTime() // p was paused
	}
	f.runCall(c, &collector.Call{Client: "client", Stripes: coordinator.GetRedirectionStripes(group), Deadline: deadline})
}

// stopConnections ends what p's memory held of the API port. After a power loss no
// client is told, until it sends again.
func (p *process) stopConnections() {
	m := p.mesh
	if f := p.forwarder; f != nil {
		f.isStopped, p.forwarder = true, nil
		m.services = slices.DeleteFunc(m.services, func(other *service) bool { return other == f })
	}
	isResetLost := len(m.services) > 0 && m.drawBool(0.3)
	for _, s := range m.services {
		for _, c := range s.connections {
			if c.server == p {
				c.server = nil
				if !isResetLost {
					c.reset()
				}
			}
		}
	}
}

// checkServicesIdle returns nil if every call has ended and every frame has arrived.
func (m *mesh) checkServicesIdle() error {
	for _, s := range m.services {
		if len(s.openCalls) > 0 {
			return fmt.Errorf("%s has not finished %s", s, s.openCalls[0].submission)
		}
		if count := s.collector.CountOpenAttempts(); count > 0 {
			reportViolation("the client's contract", "%s has %d attempts but no call", s, count)
		}
		if slices.ContainsFunc(s.connections, func(c *connection) bool { return len(c.toServer.steps) > 0 }) {
			return fmt.Errorf("%s has a request in transit", s)
		}
	}
	return nil
}
