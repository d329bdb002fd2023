package clientwire

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
)

// CreditRequest returns the sender's Credit, if it has one from this verifier, and asks for the next. It has no other reply.
type CreditRequest struct {
	// Client is that of VoteRequest.
	Client      string
	NeedsCredit bool
	// HasLoad means that calls have used the returned credit. They waited for QueueTime, and longest at SlowOwner, which may be empty.
	HasLoad   bool
	QueueTime time.Duration
	SlowOwner quorum.Slots
}

func (*CreditRequest) getKind() kind { return kindCreditRequest }

// Code implements codec.Value.
func (m *CreditRequest) Code(c *codec.Coder) {
	c.String(&m.Client)
	c.Bool(&m.NeedsCredit)
	c.Bool(&m.HasLoad)
	codec.Uint(c, &m.QueueTime)
	codec.Uint(c, &m.SlowOwner)
}

// Credit lets a client send CallCount calls to a congested group, at once and to the same owners.
type Credit struct {
	// Client is that of the request.
	Client    string
	CallCount int
	// Duration is what recent credits have taken. A call with less time would expire.
	Duration time.Duration
	// SlowOwner is that of the last returned credit.
	SlowOwner quorum.Slots
	// NeedsAllOwners means that the issuer is behind with copying the records that only a majority was sent.
	NeedsAllOwners bool
}

func (*Credit) getKind() kind { return kindCredit }

// Code implements codec.Value.
func (m *Credit) Code(c *codec.Coder) {
	c.String(&m.Client)
	codec.Uint(c, &m.CallCount)
	codec.Uint(c, &m.Duration)
	codec.Uint(c, &m.SlowOwner)
	c.Bool(&m.NeedsAllOwners)
}
