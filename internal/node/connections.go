package node

import (
	"fmt"
	"hash/maphash"
	"net"

	"github.com/wilhaven/qcmesh/internal/node/api"
)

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
}

func (l anonymousListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		account := l.server.policy.GetAccount(getAddressAccountName(l.port, conn.RemoteAddr().String()))
		if l.server.connections.AddConnection(&api.TrackedConnection{
			Conn: conn, Account: account, MemoryBytes: api.HTTP1ConnectionBytes, MaxIdle: l.maxIdle, Close: func() { conn.Close() },
		}) {
			return conn, nil
		}
	}
}
