package router

import (
	"cmp"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// ClientInternals are the parts of a client.Client that the gateway needs beyond the public API.
type ClientInternals struct {
	Router    *Router
	Directory *collector.Directory
	HTTP      *http.Client
	// Revocations is nil unless the client's configuration is from a directory.
	Revocations *credentials.RevocationWatcher
}

// GetClientInternals takes a *client.Client. That package sets it.
var GetClientInternals func(client any) ClientInternals

// CheckedHTTPClient rejects each response of a node whose key has expired, or is revoked according
// to Directory. A connection may be older than that knowledge. It is then closed, so that the
// next request reaches the certificate that the address has now.
type CheckedHTTPClient struct {
	Client    *http.Client
	Directory *collector.Directory
}

// Do implements connect.HTTPClient.
func (c *CheckedHTTPClient) Do(request *http.Request) (*http.Response, error) {
	body := &checkedBody{directory: c.Directory}
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { body.conn = info.Conn }}
	response, err := c.Client.Do(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if err != nil {
		return nil, err
	}
	body.ReadCloser, body.leaf = response.Body, response.TLS.PeerCertificates[0]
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
	directory *collector.Directory
	conn      net.Conn
	leaf      *x509.Certificate
}

func (b *checkedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if err := b.checkServer(); err != nil {
		return 0, err
	}
	if errors.Is(err, net.ErrClosed) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = connect.NewError(connect.CodeUnavailable, err) // Connect would report a malformed response
	}
	return count, err
}

func (b *checkedBody) checkServer() error {
	node, serverErr := new(credentials.NodeRevocations).CheckServer(b.leaf)
	server, identityErr := credentials.FromCertificate(b.leaf)
	err := cmp.Or(serverErr, identityErr, b.directory.CheckKey(node, server.KeyGeneration))
	if err != nil {
		go b.conn.Close() // TLS may wait for the other end
	}
	return err
}
