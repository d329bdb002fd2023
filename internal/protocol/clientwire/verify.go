package clientwire

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// Request asks one verifier for a verdict.
type Request struct {
	ID RequestID
	// IsBacklogged and IsRetry are those of VoteRequest.
	IsBacklogged, IsRetry bool
	Certificate           *certificate.Certificate
}

// Code implements codec.Value.
func (r *Request) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	c.Bool(&r.IsBacklogged)
	c.Bool(&r.IsRetry)
	codec.Certificate(r.Certificate, c)
}

// Response answers the Request with the same ID.
type Response struct {
	ID RequestID
	// Rejection replaces Result for a request that must not be repeated.
	Rejection string
	Result    *certificate.Result
	// IsForwarded means that the verifier is not a serving owner of the key, and
	// asked the owners for votes.
	IsForwarded bool
	Load        Load
}

// Code implements codec.Value.
func (r *Response) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	c.String(&r.Rejection)
	if r.Rejection == "" {
		codec.Result(r.Result, c)
		c.Bool(&r.IsForwarded)
		r.Load.Code(c)
	}
}
