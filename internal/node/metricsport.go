package node

import (
	"net"
	"net/http"
	"time"

	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

const (
	metricsPortName = "metrics port"
	// costPerScrape is the CPU time of /metrics. A probe costs less, but is as rare.
	costPerScrape = 5 * time.Millisecond
)

// meteredListener applies the policy to the metrics port, where an address stands in for an identity.
type meteredListener struct{ anonymousListener }

func (l meteredListener) Accept() (net.Conn, error) {
	conn, err := l.anonymousListener.Accept()
	if err != nil {
		return nil, err
	}
	account := l.server.policy.GetAccount(getAddressAccountName(l.port, conn.RemoteAddr().String()))
	return api.NewMeteredConn(conn, account, admission.CostParsedByte), nil
}

// newMetricsServer returns the server of the metrics port, and listener as that server must get it.
func (s *server) newMetricsServer(listener net.Listener) (*http.Server, net.Listener) {
	handler := s.newMetricsHandler()
	server := api.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.httpCallers.GetCaller(getAddressAccountName(metricsPortName, r.RemoteAddr)).Pace(r.Context(), costPerScrape)
		if r.Context().Err() == nil {
			handler.ServeHTTP(w, r)
		}
	}), func(conn net.Conn) { s.connections.RemoveConnection(conn.(*api.MeteredConn).Conn) })
	return server, meteredListener{s.newAnonymousListener(listener, metricsPortName, maxMetricsPerAddress)}
}
