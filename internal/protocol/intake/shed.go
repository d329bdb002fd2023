package intake

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

func (i *Intake) describeBacklog() admission.Backlog {
	backlog := admission.Backlog{Length: i.queue.queuedCount, QueueCount: i.queue.countWaitingQueues()}
	if !i.backlogStart.IsZero() {
		backlog.Duration = i.host.Now().Sub(i.backlogStart)
	}
	return backlog
}

// AdmitOptional reports whether this owner serves a request of client that a majority can answer without it.
// It does while its copies are behind, so that no record stays at only a majority for long.
func (i *Intake) AdmitOptional(client string) (isAdmitted bool) {
	account := i.queue.getOrAddClient(client).account
	if account.AdmitOptional(i.host.Now(), i.describeBacklog()) || i.replica.IsCopyBehind() {
		return true
	}
	account.Charge(i.host.Now(), admission.CostReply)
	return false
}

// dequeueOrShed returns the next operation, or nil if the policy has it held.
func (i *Intake) dequeueOrShed() *Operation {
	backlog := i.describeBacklog()
	o := i.queue.dequeue()
	account := o.permit.client.account
	action := account.ChooseAction(o.getAge(i.host.Now()), o.permit.isRepeat, backlog)
	if action == admission.Serve || action == admission.ServeWithSignal {
		o.IsCongested = action == admission.ServeWithSignal
		return o
	}
	i.Release(o)
	i.shedRequest(o, account, action)
	return nil
}

// getAge returns the time since Admit.
func (o *Operation) getAge(now time.Time) time.Duration {
	return RequestTimeout - o.WaitTime - o.deadline.Sub(now)
}

// shedRequest holds a request. HoldForClient costs CostShed, which slows that client's connections.
// HoldForKey costs only the reply, so that a flooded key does not delay the client's other keys.
func (i *Intake) shedRequest(o *Operation, account *admission.Account, action admission.Action) {
	o.IsOverClientLimit, o.IsCongested = action == admission.HoldForClient, false
	if o.IsOverClientLimit {
		account.ChargeAlways(i.host.Now(), admission.CostShed)
	} else {
		account.Charge(i.host.Now(), admission.CostReply)
	}
	i.respondWithHold(o, certificate.ReasonOverloaded)
}
