package router

import (
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// RejectRevokedNodes returns a copy of config that also rejects the node keys which
// directory knows to be revoked.
func RejectRevokedNodes(config *tls.Config, directory *collector.Directory) *tls.Config {
	return addNodeCheck(config, directory.CheckKey)
}

// addNodeCheck returns a copy of config whose handshakes also pass the server's identity to check.
func addNodeCheck(config *tls.Config, check func(topology.NodeID, topology.KeyGeneration) error) *tls.Config {
	extended := config.Clone()
	extended.VerifyConnection = func(state tls.ConnectionState) error {
		if config.VerifyConnection != nil {
			if err := config.VerifyConnection(state); err != nil {
				return err
			}
		}
		if len(state.PeerCertificates) == 0 {
			return errors.New("the verifier presented no certificate")
		}
		server, err := credentials.FromCertificate(state.PeerCertificates[0])
		if err != nil {
			return err
		}
		node, err := topology.ParseNodeID(server.Name)
		if err != nil {
			return fmt.Errorf("server %q is not a node: %w", server.Name, err)
		}
		return check(node, server.KeyGeneration)
	}
	return extended
}
