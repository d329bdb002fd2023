package admission

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// IsForgery reports whether a certificate is a forgery: one that anybody can make for any key, at no cost.
// One faulty signer does not make a committee's certificates forgeries.
func IsForgery(validCount, invalidCount int) bool { return invalidCount > validCount }

// AdmitForgery returns Serve or HoldForgery for e, which its signature checks have shown to be a forgery. Beside other
// identities, forgeries get a small rate. A busy owner keeps that rate, or a rare forgery would get no verdict while the load lasts.
// A client or a forwarder that gets the hold stops sending forgeries. Any other sender runs into debt, and is then not read.
func (q *Queue[T]) AdmitForgery(now time.Time, e *Entry[T]) Decision {
	if account := e.sender.account; account.IsContended(now) && !q.forgeries.AllowN(now, 1) {
		account.ChargeAlways(now, costHeldForgery)
		e.Load = clientwire.Load{IsForgeryHeld: true}
		return HoldForgery
	}
	return Serve
}
