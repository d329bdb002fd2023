package router

import (
	"cmp"
	"crypto/x509"
	"io"
	"net/http"

	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// ClientInternals are the parts of a client.Client that the gateway needs beyond the public API.
type ClientInternals struct {
	Router    *Router
	Directory *collector.Directory
	HTTP      *http.Client
}

// GetClientInternals takes a *client.Client. That package sets it.
var GetClientInternals func(client any) ClientInternals

// CheckedHTTPClient rejects each response of a node whose key has expired, or is revoked according
// to Directory or Revocations. A connection may be older than that knowledge.
type CheckedHTTPClient struct {
	Client      *http.Client
	Directory   *collector.Directory
	Revocations credentials.NodeRevocations
}

// Do implements connect.HTTPClient.
func (c *CheckedHTTPClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.Client.Do(request)
	if err != nil {
		return nil, err
	}
	body := &checkedBody{response.Body, c, response.TLS.PeerCertificates[0]}
	if err := body.checkServer(); err != nil {
		body.Close()
		return nil, err
	}
	response.Body = body
	return response, nil
}

// checkedBody repeats the check after each read, because a stream has no end.
type checkedBody struct {
	io.ReadCloser
	client *CheckedHTTPClient
	leaf   *x509.Certificate
}

func (b *checkedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if err := b.checkServer(); err != nil {
		return 0, err
	}
	return count, err
}

func (b *checkedBody) checkServer() error {
	node, err := b.client.Revocations.CheckServer(b.leaf)
	if err != nil {
		return err
	}
	server, err := credentials.FromCertificate(b.leaf)
	return cmp.Or(err, b.client.Directory.CheckKey(node, server.KeyGeneration))
}
