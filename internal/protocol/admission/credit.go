package admission

import (
	"container/list"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// CreditHolder is one identity on one connection. It must be comparable.
type CreditHolder interface {
	// SendCredit sets the field Client.
	SendCredit(credit clientwire.Credit)
}

// Issuer is a semaphore for the heavy clients of a congested group. A client waits for a credit, sends one batch of calls, and returns
// the credit with their queue time. The owners' credits together thus bound the open calls, however many clients there are.
//
// Credits are advice: a client stops waiting for one after a timeout, and a Queue holds the excess of a client that ignores them.
type Issuer struct {
	shares *fairShares
	// NeedsAllOwners is the value for the next credits.
	NeedsAllOwners bool

	byHolder map[CreditHolder]*creditState
	// stateCounts has the elements of byHolder per identity.
	stateCounts map[string]int
	// holding has the identities in issued, each of which has one credit.
	holding map[string]bool
	// These have *creditState, oldest first. The lease of an overdue credit has ended, but its report still counts.
	waiting, issued, overdue list.List
	// limit bounds the length of issued.
	limit float64
	// meanDuration is the moving average of the time from the issue of a credit to its return.
	meanDuration time.Duration
	// These are the shortest such times in the creditPeriod from period, and in the one before it.
	minDuration, previousMinDuration time.Duration
	period                           time.Time
	slowOwner                        quorum.Slots
}

// creditState is a request that waits, or a credit that is issued.
type creditState struct {
	holder  CreditHolder
	client  string
	since   time.Time
	list    *list.List
	element *list.Element
	// hasRaisedLimit means that the credit was taken for lost.
	hasRaisedLimit bool
}

// NewIssuer returns an issuer for the clients of q.
func (q *Queue[T]) NewIssuer() *Issuer {
	return &Issuer{
		shares: &q.shares, byHolder: make(map[CreditHolder]*creditState), stateCounts: make(map[string]int),
		holding: make(map[string]bool), limit: initialCreditLimit, meanDuration: minLease,
	}
}

// IsBusy reports whether Tick has work.
func (i *Issuer) IsBusy() bool { return len(i.byHolder) > 0 }

// HandleRequest applies a request of holder, whose identity is client.
func (i *Issuer) HandleRequest(now time.Time, holder CreditHolder, client string, request *clientwire.CreditRequest) {
	state := i.byHolder[holder]
	if state != nil && state.list != &i.waiting && request.HasLoad {
		if state.hasRaisedLimit {
			i.limit = max(i.limit-1, minCreditLimit)
		}
		i.meanDuration += (min(now.Sub(state.since), maxCreditDuration) - i.meanDuration) / creditDurationWeight
		i.slowOwner = request.SlowOwner
		i.adjustLimit(max(request.QueueTime, i.measureDelay(now, now.Sub(state.since))))
	}
	if state != nil && (state.list != &i.waiting || !request.NeedsCredit) {
		i.removeState(state)
	}
	if request.NeedsCredit && i.byHolder[holder] == nil && i.stateCounts[client] < maxCreditsPerIdentity {
		state = &creditState{holder: holder, client: client}
		i.byHolder[holder] = state
		i.stateCounts[client]++
		state.moveTo(&i.waiting, now)
	}
	i.Tick(now)
}

// measureDelay returns the part of duration beyond the shortest of late. Unlike a queue time, that includes the waits
// in sockets, for a commit and for a CPU.
func (i *Issuer) measureDelay(now time.Time, duration time.Duration) time.Duration {
	if elapsed := now.Sub(i.period); elapsed >= 2*creditPeriod {
		i.period, i.minDuration, i.previousMinDuration = now, duration, duration
	} else if elapsed >= creditPeriod {
		i.period, i.minDuration, i.previousMinDuration = now, duration, i.minDuration
	}
	i.minDuration = min(i.minDuration, duration)
	return scale(duration-min(i.minDuration, i.previousMinDuration), delayWeight)
}

func (i *Issuer) adjustLimit(queueTime time.Duration) {
	if excess := queueTime - targetQueueTime; excess > 0 {
		i.limit = max(i.limit-maxCreditDecrease*float64(excess)/float64(queueTime), minCreditLimit)
	} else if i.waiting.Len() > 0 {
		i.limit = min(i.limit+creditIncrease, maxCreditLimit)
	}
}

// Tick replaces the credits that were not returned in time, and issues those that the limit allows.
func (i *Issuer) Tick(now time.Time) {
	lease, isBehind := max(leaseFactor*i.meanDuration, minLease), i.shares.isBehind(now)
	if isBehind {
		lease = leaseFactor * maxCreditDuration
	}
	for state := getOldest(&i.issued); state != nil && now.Sub(state.since) >= lease; state = getOldest(&i.issued) {
		// Clients that have left, or that keep their credits, must not leave the owner idle.
		state.hasRaisedLimit = !isBehind && i.waiting.Len() > 0 && i.limit < maxCreditLimit
		delete(i.holding, state.client)
		if state.moveTo(&i.overdue, state.since); state.hasRaisedLimit {
			i.limit++
		}
	}
	for state := getOldest(&i.overdue); state != nil && now.Sub(state.since) >= maxCreditWait; state = getOldest(&i.overdue) {
		i.removeState(state)
	}
	for element := i.waiting.Front(); element != nil; {
		state := element.Value.(*creditState)
		switch element = element.Next(); {
		case now.Sub(state.since) >= maxCreditWait:
			i.removeState(state)
		case i.holding[state.client]: // One identity alone neither takes all credits nor causes congestion.
		case i.issued.Len() < int(i.limit):
			state.moveTo(&i.issued, now)
			i.holding[state.client] = true
			state.holder.SendCredit(clientwire.Credit{
				CallCount: i.shares.getBatchCount(), Duration: i.meanDuration, SlowOwner: i.slowOwner, NeedsAllOwners: i.NeedsAllOwners,
			})
		default:
			i.shares.recordCongestion(now)
			return
		}
	}
	i.limit = min(i.limit, float64(2*i.issued.Len()+initialCreditLimit)) // An unused limit would admit the next burst at once.
}

func getOldest(states *list.List) *creditState {
	if states.Len() == 0 {
		return nil
	}
	return states.Front().Value.(*creditState)
}

func (s *creditState) moveTo(states *list.List, since time.Time) {
	if s.list != nil {
		s.list.Remove(s.element)
	}
	s.list, s.element, s.since = states, states.PushBack(s), since
}

func (i *Issuer) removeState(state *creditState) {
	if state.list == &i.issued {
		delete(i.holding, state.client)
	}
	state.list.Remove(state.element)
	delete(i.byHolder, state.holder)
	decrementCount(i.stateCounts, state.client)
}
