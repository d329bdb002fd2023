package flow

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// The model runs the production Flow and admission.Queue against six owners whose CPU time is simulated.
// Their speeds differ by up to 20%. The costs have the proportions of a profile with 2,000 clients, in which a read and a write cost almost as much as a vote.
const (
	ownerCount, majority = 6, 4
	networkDelay         = 200 * time.Microsecond
	// A pass of an owner's event loop reads maxReadCount connections, and casts batchSize votes.
	maxReadCount, batchSize = 256, 16
	readCostRatio           = 0.37
	writeCostRatio          = 0.48
	// An owner's costs change by up to maxJitter in each jitterPeriod.
	maxJitter, jitterPeriod = 0.3, 200 * time.Millisecond
)

type model struct {
	timing.Clock
	random *rand.Rand
	owners [ownerCount]*modelOwner
	// voteCost is an owner's time for one vote, without its sockets.
	voteCost  time.Duration
	lastRound uint64
}

// newModel returns a group that decides about capacity certificates a second from 16 clients.
func newModel(seed uint64, capacity int) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), voteCost: 800 * time.Millisecond * ownerCount / majority / time.Duration(capacity)}
	m.SetTime(modelStart)
	for slot := range m.owners {
		queue := admission.NewQueue[*modelRequest](admission.NewPolicy(admission.Config{}))
		m.owners[slot] = &modelOwner{model: m, slot: slot, queue: queue, issuer: queue.NewIssuer(), unread: make(map[*modelClient][]*modelRequest)}
	}
	return m
}

var modelStart = time.Unix(1_800_000_000, 0)

type timerFunc func()

func (f timerFunc) HandleTimeout() { f() }

func (m *model) runAfter(delay time.Duration, run func()) {
	m.SetTimer(&timing.Timer{Handler: timerFunc(run)}, m.Now().Add(delay))
}

func (m *model) runUntilIdle() {
	for next, isWaiting := m.GetNextTick(); isWaiting; next, isWaiting = m.GetNextTick() {
		m.SetTime(next)
		m.Tick()
	}
}

type modelRequest struct {
	admission.Request
	entry   admission.Entry[*modelRequest]
	attempt *modelAttempt
	// credit replaces the other fields.
	credit *clientwire.CreditRequest
}

type modelOwner struct {
	*model
	slot   int
	queue  *admission.Queue[*modelRequest]
	issuer *admission.Issuer
	// issued are the credits of the current pass.
	issued []func()
	// slowdown multiplies the costs until slowdownEnd.
	slowdown    float64
	slowdownEnd time.Time
	unread      map[*modelClient][]*modelRequest
	readable    []*modelClient
	isRunning   bool
	// unsynced are the votes of the last pass.
	unsynced []*modelRequest
}

func (o *modelOwner) receive(client *modelClient, request *modelRequest) {
	if len(o.unread[client]) == 0 {
		o.readable = append(o.readable, client)
	}
	if o.unread[client] = append(o.unread[client], request); !o.isRunning {
		o.isRunning = true
		o.runAfter(0, o.runPass)
	}
}

func (o *modelOwner) runPass() {
	now, written := o.Now(), make(map[*modelClient]time.Duration)
	if !now.Before(o.slowdownEnd) {
		o.slowdown, o.slowdownEnd = 1+maxJitter*(2*o.random.Float64()-1), now.Add(jitterPeriod)
	}
	spend := func(ratio float64) {
		now = now.Add(time.Duration(ratio * o.slowdown * (0.9 + 0.04*float64(o.slot)) * float64(o.voteCost)))
	}
	reply := func(request *modelRequest, decision admission.Decision) {
		a, load := request.attempt, request.entry.Load
		if _, isWritten := written[a.call.client]; !isWritten {
			spend(writeCostRatio)
			written[a.call.client] = now.Sub(o.Now())
		}
		o.runAfter(written[a.call.client]+networkDelay, func() { a.handleReply(o.slot, decision, load) })
	}
	var rejections []func()
	readCount := min(len(o.readable), maxReadCount)
	for _, client := range o.readable[:readCount] {
		spend(readCostRatio)
		for _, request := range o.unread[client] {
			request.entry.Value = request
			if request.credit != nil {
				o.issuer.HandleRequest(now, modelHolder{o, client}, client.name, request.credit)
			} else if decision := o.queue.Admit(now, &request.entry, &request.Request); decision == admission.Serve {
				o.queue.Push(now, &request.entry)
			} else {
				rejections = append(rejections, func() { reply(request, decision) })
			}
		}
		delete(o.unread, client)
	}
	o.readable = o.readable[readCount:]
	var batch []*modelRequest
	for len(batch) < batchSize && o.queue.GetLength() > 0 {
		if entry, decision := o.queue.Pop(now); decision == admission.Serve {
			batch = append(batch, entry.Value)
		} else {
			o.queue.Release(entry)
			rejections = append(rejections, func() { reply(entry.Value, decision) })
		}
	}
	o.queue.SetBusy(now, o.queue.GetLength() > 0)
	for _, deliver := range o.issued {
		spend(writeCostRatio)
		o.runAfter(now.Sub(o.Now())+networkDelay, deliver)
	}
	o.issued = nil
	for _, reject := range rejections {
		reject()
	}
	for _, request := range o.unsynced {
		o.queue.Release(&request.entry)
		reply(request, admission.Serve)
	}
	spend(float64(len(batch)) * (0.8 + 0.4*o.random.Float64()))
	o.unsynced = batch
	o.runAfter(now.Sub(o.Now()), func() {
		if o.isRunning = len(o.unsynced)+len(o.readable)+len(o.issued) > 0; o.isRunning {
			o.runPass()
		}
	})
}

// tickUntil runs the issuer's timeouts.
func (o *modelOwner) tickUntil(end time.Time) {
	if o.issuer.Tick(o.Now()); len(o.issued) > 0 && !o.isRunning {
		o.isRunning = true
		o.runPass()
	}
	if o.Now().Before(end) {
		o.runAfter(100*time.Millisecond, func() { o.tickUntil(end) })
	}
}

// modelHolder implements admission.CreditHolder.
type modelHolder struct {
	owner  *modelOwner
	client *modelClient
}

func (h modelHolder) SendCredit(credit clientwire.Credit) {
	h.owner.issued = append(h.owner.issued, func() {
		h.client.flow.controller.HandleCredit(topology.Layout{Replicas: ownerCount}, topology.NodeID(h.owner.slot), &credit)
	})
}

type modelClient struct {
	*model
	name string
	flow *Flow
}

func (m *model) newClient(name string) *modelClient {
	c := &modelClient{model: m, name: name}
	c.flow = NewController(&m.Clock, m.random, c).GetOrAddFlow(Key{})
	return c
}

func (c *modelClient) SendCreditRequest(_ topology.GroupID, preferred quorum.Slots, request *clientwire.CreditRequest) quorum.Slots {
	slots := c.random.Perm(ownerCount)
	slot := slots[max(slices.IndexFunc(slots, preferred.Has), 0)]
	c.runAfter(networkDelay, func() { c.owners[slot].receive(c, &modelRequest{credit: request}) })
	return bitset.Only(slot)
}

// modelCall implements Waiter.
type modelCall struct {
	client     *modelClient
	round      uint64
	deadline   time.Time
	attempt    *modelAttempt
	isFinished bool
	done       func(isDecided bool)
}

func (c *modelClient) startCall(round uint64, timeout time.Duration, done func(isDecided bool)) {
	call := &modelCall{client: c, round: round, deadline: c.Now().Add(timeout), done: done}
	c.runAfter(timeout, func() {
		if a := call.attempt; a != nil {
			c.flow.AbandonAttempt(clientwire.RequestID(a.id), topology.Layout{Replicas: ownerCount}, &a.feedback, min(majority-a.voteCount, a.awaitedCount), a.start.Add(timing.AttemptTimeout))
			a.end()
		}
		call.finish(false)
	})
	call.Resume()
}

func (c *modelCall) finish(isDecided bool) {
	if !c.isFinished {
		c.isFinished = true
		c.done(isDecided)
	}
}

func (c *modelCall) IsFinished() bool       { return c.isFinished }
func (c *modelCall) GetDeadline() time.Time { return c.deadline }

func (c *modelCall) Resume() {
	client, f := c.client, c.client.flow
	if c.isFinished {
		return
	} else if f.RecordCall(); f.IsFull() {
		f.AddToBacklog(c, false)
		return
	}
	f.StartAttempt()
	c.attempt = &modelAttempt{call: c, start: client.Now(), id: client.random.Uint64()}
	required, omitsOthers := f.ChooseOwners(func(avoided quorum.Slots) (chosen quorum.Slots) {
		for _, slot := range client.random.Perm(ownerCount) {
			if chosen.Count() < majority && !avoided.Has(slot) {
				chosen |= bitset.Only(slot)
			}
		}
		return chosen
	})
	for slot := range ownerCount {
		if isOptional := !required.Has(slot); isOptional && omitsOthers {
			c.attempt.declined = append(c.attempt.declined, slot)
		} else {
			c.attempt.ask(slot, isOptional)
		}
	}
}

type modelAttempt struct {
	call                    *modelCall
	start                   time.Time
	id                      uint64
	feedback                admission.Feedback
	declined                []int
	voteCount, awaitedCount int
}

func (a *modelAttempt) ask(slot int, isOptional bool) {
	client := a.call.client
	request := &modelRequest{attempt: a, Request: admission.Request{
		Client: client.name, Key: admission.Key{Round: a.call.round}, AttemptID: a.id,
		IsVote: true, IsOptional: isOptional, IsBacklogged: client.flow.IsBacklogged(),
	}}
	a.awaitedCount++
	client.runAfter(networkDelay, func() { client.owners[slot].receive(client, request) })
}

func (a *modelAttempt) end() {
	a.call.attempt = nil
	a.call.client.flow.EndAttempt()
}

func (a *modelAttempt) handleReply(slot int, decision admission.Decision, load clientwire.Load) {
	client := a.call.client
	if a.call.attempt != a {
		client.flow.controller.HandleLateReply(clientwire.RequestID(a.id), topology.NodeID(slot), load, decision == admission.Decline)
		return
	}
	a.feedback[slot] = load
	switch a.awaitedCount--; decision {
	case admission.Serve:
		a.voteCount++
	case admission.Decline:
		a.declined = append(a.declined, slot)
		client.flow.RecordDecline(&a.feedback)
	}
	for ; a.voteCount+a.awaitedCount < majority && len(a.declined) > 0; a.declined = a.declined[1:] {
		a.ask(a.declined[0], false)
	}
	switch {
	case a.voteCount == majority:
		client.flow.RecordAnswer(&a.feedback, false)
		a.end()
		a.call.finish(true)
	case a.voteCount+a.awaitedCount < majority:
		client.flow.RecordAnswer(&a.feedback, true)
		a.end()
		client.runAfter(timing.DrawBackoff(client.random, timing.FirstRetryDelay, 0), a.call.Resume)
	}
}
