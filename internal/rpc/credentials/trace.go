package credentials

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http/httptrace"
)

// WithServerCertificate returns a context whose HTTPS call stores the server's certificate in leaf.
func WithServerCertificate(ctx context.Context, leaf **x509.Certificate) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		*leaf = info.Conn.(*tls.Conn).ConnectionState().PeerCertificates[0]
	}})
}
