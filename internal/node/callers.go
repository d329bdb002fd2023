package node

import (
	"context"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func (s *server) ListUntrustedCallers(ctx context.Context, request *qcmeshv1.ListUntrustedCallersRequest) (*qcmeshv1.ListUntrustedCallersResponse, error) {
	if err := s.confirmCaller(ctx); err != nil {
		return nil, err
	}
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
