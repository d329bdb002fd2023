// Package evidence reads records and proofs from a mesh, and imports proofs.
package evidence

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const importBatchSize = 128

// FetchRecord is a majority read of the statements and marks of key.
func FetchRecord(ctx context.Context, mesh *connection.Connection, key certificate.Key) (*qcmeshv1.GetRecordResponse, error) {
	return connection.CallAny(ctx, mesh, mesh.ListNodes(), connection.NodeClient.GetRecord, &qcmeshv1.GetRecordRequest{Committee: key.Committee, Epoch: key.Epoch, Round: key.Round})
}

// FetchProofs is a majority read of all proofs, as a single page.
func FetchProofs(ctx context.Context, mesh *connection.Connection) (*qcmeshv1.ListEvidenceResponse, error) {
	all := &qcmeshv1.ListEvidenceResponse{}
	for {
		page, err := connection.CallAny(ctx, mesh, mesh.ListOwners(topology.RegistryGroup), connection.NodeClient.ListEvidence, &qcmeshv1.ListEvidenceRequest{PageToken: all.NextPageToken})
		if err != nil {
			return nil, fmt.Errorf("list evidence: %w", err)
		}
		if page.GetRestarted() {
			all.Evidence = nil
		}
		all.Evidence, all.NextPageToken = append(all.Evidence, page.Evidence...), page.NextPageToken
		if page.NextPageToken == "" {
			return all, nil
		}
	}
}

// CheckProof verifies proof offline. If mesh is not empty, the proof must be
// from that mesh.
func CheckProof(proof *certificate.Evidence, mesh string) error {
	return proof.VerifyForMesh(cmp.Or(mesh, proof.Mesh))
}

// ImportProofs returns once the signers of proofs are quarantined.
func ImportProofs(ctx context.Context, mesh *connection.Connection, proofs []*certificate.Evidence) error {
	for batch := range slices.Chunk(proofs, importBatchSize) {
		request := &qcmeshv1.ImportEvidenceRequest{}
		for _, proof := range batch {
			request.Evidence = append(request.Evidence, apiconvert.EvidenceToProto(proof))
		}
		if _, err := connection.CallAny(ctx, mesh, mesh.ListOwners(topology.RegistryGroup), connection.NodeClient.ImportEvidence, request); err != nil {
			return fmt.Errorf("import evidence: %w", err)
		}
	}
	return nil
}
