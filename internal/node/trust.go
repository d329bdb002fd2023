package node

import (
	"context"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// handshakeGracePeriod outlasts every handshake that began before a CA was retired.
const handshakeGracePeriod = time.Minute

// enforceTrustChanges closes the connections of a CA that ca.pem no longer has, and
// does so again for handshakes that were in progress.
func (m *monitor) enforceTrustChanges() {
	previous, trust := m.trust, m.server.config.Credentials.GetTrust()
	m.trust = trust
	if previous != trust {
		m.logger.Info("loaded a changed ca.pem", "certificateCount", len(trust.Certificates))
		if slices.ContainsFunc(previous.Certificates, func(certificate *x509.Certificate) bool { return !trust.ContainsCA(certificate) }) {
			m.server.closeUntrustedConnections()
			time.AfterFunc(handshakeGracePeriod, m.server.closeUntrustedConnections)
		}
	}
}

func (s *server) closeUntrustedConnections() {
	trust := s.config.Credentials.GetTrust()
	s.loop.CloseUntrustedLinks(trust)
	s.connections.CloseByCertificate(func(leaf *x509.Certificate) bool { return trust.CheckMember(leaf, "") != nil })
}

func (s *server) ListUntrustedCallers(_ context.Context, request *qcmeshv1.ListUntrustedCallersRequest) (*qcmeshv1.ListUntrustedCallersResponse, error) {
	var certificates []*x509.Certificate
	for index, encoded := range request.CaCertificates {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return nil, newArgumentError(fmt.Errorf("ca_certificates[%d]: %w", index, err))
		}
		certificates = append(certificates, certificate)
	}
	trust := credentials.NewTrust(certificates...)
	var names []string
	for _, leaf := range s.connections.ListCertificates() {
		caller, err := credentials.FromCertificate(leaf)
		if err == nil && caller.Role != credentials.RoleNode && s.loop.CheckCaller(caller) == nil && trust.CheckMember(leaf, "") != nil {
			names = append(names, caller.Name)
		}
	}
	slices.Sort(names)
	return &qcmeshv1.ListUntrustedCallersResponse{Names: slices.Compact(names)}, nil
}
