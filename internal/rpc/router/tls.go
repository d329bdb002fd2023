package router

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// RejectRevokedNodes returns a copy of config that also rejects the node keys which
// directory knows to be revoked.
func RejectRevokedNodes(config *tls.Config, directory *collector.Directory) *tls.Config {
	return addNodeCheck(config, directory.GroupSize, directory.CheckKey)
}

// addNodeCheck returns a copy of config whose handshakes also pass the server's identity to
// check, and the group size in its certificate to groupSize.
func addNodeCheck(config *tls.Config, groupSize *collector.GroupSize, check func(topology.NodeID, topology.KeyGeneration) error) *tls.Config {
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
		leaf := state.PeerCertificates[0]
		if err := checkSameMesh(config, leaf); err != nil {
			return err
		}
		server, err := credentials.FromCertificate(leaf)
		if err != nil {
			return err
		}
		node, err := topology.ParseNodeID(server.Name)
		if err != nil {
			return fmt.Errorf("server %q is not a node: %w", server.Name, err)
		}
		layout, err := credentials.GetLayout(leaf)
		if err != nil {
			return err
		}
		if err := groupSize.AddCertified(node, layout); err != nil {
			return err
		}
		return check(node, server.KeyGeneration)
	}
	return extended
}

// checkSameMesh compares the mesh URIs of server and of the client's own certificates. A TLS
// configuration that a program has built itself trusts every mesh of a shared CA.
func checkSameMesh(config *tls.Config, server *x509.Certificate) error {
	for _, own := range config.Certificates {
		if own.Leaf != nil {
			return credentials.CheckMeshURI(server, credentials.GetMeshURI(own.Leaf))
		}
	}
	return nil
}
