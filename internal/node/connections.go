package node

import (
	"fmt"
	"hash/maphash"
	"net"

	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// newPolicy divides the connections that clients may have, and takes a few more for administrators.
func newPolicy(limit connectionLimit, threadCount int) *admission.Policy {
	return admission.NewPolicy(admission.Config{
		ThreadCount: threadCount, ConnectionCount: limit.count, AdministratorConnectionCount: 2 * getReserveSize(),
		IsAdministrator: func(name string) bool { return credentials.FromName(name).Role == credentials.RoleAdministrator },
	})
}

// getReserveSize returns how many connections without an identity a port accepts beyond the limit of the clients.
func getReserveSize() int { return min(max(api.GetConnectionLimit()/48, 16), 256) }

var addressSeed = maphash.MakeSeed()

// getAddressAccountName names the account of a connection that has no identity. Addresses
// share a fixed number of accounts per port. No identity's name has parentheses.
func getAddressAccountName(port, address string) string {
	host, _, _ := net.SplitHostPort(address)
	return fmt.Sprintf("(%s, address group %d)", port, maphash.String(addressSeed, host)%addressAccountsPerPort)
}

// anonymousListener adds each connection to the table, under the account of its address.
// It does so in Accept, so that no backlog of new connections can take more descriptors.
type anonymousListener struct {
	net.Listener
	server  *server
	port    string
	maxIdle int
	// reserve admits peers, probes and administrators while clients have all of their connections.
	reserve *admission.Policy
}

func (s *server) newAnonymousListener(inner net.Listener, port string, maxIdle int) anonymousListener {
	return anonymousListener{inner, s, port, maxIdle, admission.NewPolicy(admission.Config{ConnectionCount: getReserveSize()})}
}

func (l anonymousListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		name := getAddressAccountName(l.port, conn.RemoteAddr().String())
		if l.server.connections.AddConnection(&api.TrackedConnection{
			Conn: conn, Account: l.server.policy.GetAccount(name), Reserve: l.reserve.GetAccount(name), IsAnonymous: true,
			MaxIdle: l.maxIdle, Close: func() { conn.Close() },
		}) {
			return conn, nil
		}
	}
}
