package client

import (
	"context"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
)

// VerifyWithReceipt is Verify, and an acceptance always has its Receipt, whose
// signatures the client has verified against Config.TLS.RootCAs. It asks all owners
// for their votes, also if Config.Coordinated is set.
func (c *Client) VerifyWithReceipt(ctx context.Context, quorumCertificate *certificate.Certificate) (*certificate.Result, error) {
	return c.awaitCall(ctx, &collector.Call{Certificate: quorumCertificate, Retries: true, IncludeReceipt: true})
}

// SubmitWithReceipt is Submit with the receipt of VerifyWithReceipt.
func (c *Client) SubmitWithReceipt(quorumCertificate *certificate.Certificate, deadline time.Time, done func(*certificate.Result, error)) {
	c.startCall(&collector.Call{Certificate: quorumCertificate, Deadline: deadline, Done: done, Retries: true, IncludeReceipt: true})
}
