package intake

import (
	"errors"
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

var errTooManyLookups = fmt.Errorf("%w: too many requests already wait for an unknown committee epoch", host.ErrUnavailable)

// Admit starts request in o, which must be new or closed.
func (i *Intake) Admit(o *Operation, request *Request, handler Handler) {
	o.Request, o.handler, o.deadline = request, handler, i.host.Now().Add(RequestTimeout-request.WaitTime)
	sender := i.queue.getOrAddClient(request.Client)
	sender.account.RecordActivity(i.host.Now())
	if epoch := i.host.GetRegistry().FindEpoch(request.Certificate.Committee, request.Certificate.Epoch); epoch != nil {
		i.enqueueOperation(o, sender, epoch)
		return
	}
	i.FindEpoch(sender.account, request.Certificate.Key, RequestTimeout-request.WaitTime, func(epoch *registry.Epoch, failure certificate.Reason) {
		switch {
		case epoch == nil:
			i.respondWithHold(o, failure)
		case i.host.GetRegistry().IsIdentityRevoked(request.Client):
			// The lookup has brought a revocation that the caller of Admit lacked. A retry is rejected.
			i.respondWithHold(o, certificate.ReasonNoMajority)
		default:
			i.enqueueOperation(o, sender, epoch)
		}
	})
}

// FindEpoch calls done with key's committee epoch, or with nil and the reason for
// a hold. It reports an unknown epoch only after a majority read of the registry log.
func (i *Intake) FindEpoch(account *admission.Account, key certificate.Key, timeout time.Duration, done func(*registry.Epoch, certificate.Reason)) {
	if epoch := i.host.GetRegistry().FindEpoch(key.Committee, key.Epoch); epoch != nil {
		done(epoch, 0)
		return
	}
	i.SyncEpoch(account, key, timeout, func(epoch *registry.Epoch, err error) {
		switch {
		case errors.Is(err, errTooManyLookups):
			done(epoch, certificate.ReasonOverloaded)
		case err != nil:
			// The epoch may be registered, so the client should try another verifier.
			done(epoch, certificate.ReasonNoMajority)
		default:
			done(epoch, certificate.ReasonUnknownCommittee)
		}
	})
}

// SyncEpoch looks up key's committee epoch after a majority read of the log.
func (i *Intake) SyncEpoch(account *admission.Account, key certificate.Key, timeout time.Duration, done func(*registry.Epoch, error)) {
	if !account.Acquire(admission.Lookups, 1) {
		account.ChargeAlways(i.host.Now(), admission.CostShed)
		done(nil, errTooManyLookups)
		return
	}
	i.log.SyncComplete(timeout, func(err error) {
		account.Release(admission.Lookups, 1)
		done(i.host.GetRegistry().FindEpoch(key.Committee, key.Epoch), err)
	})
}

// enqueueOperation queues o for its signature checks. It redirects a request that this node
// cannot decide, and holds one that exceeds a limit.
func (i *Intake) enqueueOperation(o *Operation, sender *client, epoch *registry.Epoch) {
	if i.log.GetSplitView() != nil {
		i.respondWithHold(o, certificate.ReasonNoMajority)
		return
	}
	key := storage.Key{Space: epoch.ID, Round: o.Certificate.Round}
	if group := epoch.Stripes.Locate(o.Certificate.Key); group != i.host.GetGroup() || !i.replica.IsServingKey(key) || o.MustRedirect {
		sender.account.Charge(i.host.Now(), admission.CostReply)
		o.Responder.Redirect(group, o.deadline.Add(-RequestTimeout))
		o.Close()
		return
	}
	permit, action := i.queue.acquire(key, sender)
	if action != admission.Serve {
		i.shedRequest(o, sender.account, action)
		return
	}
	o.Epoch, o.permit = epoch, permit
	i.queue.enqueue(o)
}
