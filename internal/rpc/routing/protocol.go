// Package routing sends a certificate to one of several verifiers, hedges when
// that one falls silent, and retries. The Go client and a verifier that
// forwards both use it.
//
// It speaks a framed protocol on the API port, selected by ALPN, which costs a
// fraction of the CPU of gRPC. Each frame is one Request or Response in the
// encoding of package codec; responses come in any order.
package routing

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

// MaxRequestBytes is the size limit of a request, in every protocol.
const MaxRequestBytes = 64 << 10

// Protocol is the framed form of VerifyStream.
var Protocol = &transport.Protocol{Name: "qcmesh-verify/2", MaxFrameBytes: MaxRequestBytes, MaxQueuedBytes: 32 << 20}

// Request asks for a verdict.
type Request struct {
	ID uint64
	// Client is the identity for which a verifier forwards. Only nodes may set it.
	Client      string
	Certificate *certificate.Certificate
}

// Code implements codec.Value.
func (r *Request) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	c.String(&r.Client)
	codec.Certificate(r.Certificate, c)
}

// Load tells a client how its open requests compare with its share of the verifier.
type Load uint8

const (
	// LoadNormal permits more open requests.
	LoadNormal Load = iota
	// LoadCongested asks for fewer.
	LoadCongested
	// LoadShed comes with a hold that any request of this client would get.
	LoadShed
)

// Response answers the Request with the same ID.
type Response struct {
	ID uint64
	// Rejection replaces Result for a request that must not be repeated.
	Rejection string
	Result    *certificate.Result
	// IsForwarded means that the verifier could not decide the request itself.
	IsForwarded bool
	Load        Load
}

// Code implements codec.Value.
func (r *Response) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	if c.String(&r.Rejection); r.Rejection == "" {
		codec.Result(r.Result, c)
		c.Bool(&r.IsForwarded)
		codec.Uint(c, &r.Load)
	}
}
