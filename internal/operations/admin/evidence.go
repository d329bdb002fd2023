package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const importBatchSize = 128

// FetchRecord is a majority read of the statements and marks of key.
func (o *Observer) FetchRecord(ctx context.Context, key certificate.Key) (*qcmeshv1.GetRecordResponse, error) {
	return callAny(ctx, o, o.listNodes(), nodeClient.GetRecord, &qcmeshv1.GetRecordRequest{Committee: key.Committee, Epoch: key.Epoch, Round: key.Round})
}

// FetchEvidence is a majority read of all proofs, as a single page.
func (o *Observer) FetchEvidence(ctx context.Context) (*qcmeshv1.ListEvidenceResponse, error) {
	all := &qcmeshv1.ListEvidenceResponse{}
	for {
		page, err := callAny(ctx, o, o.listOwners(topology.RegistryGroup), nodeClient.ListEvidence, &qcmeshv1.ListEvidenceRequest{PageToken: all.NextPageToken})
		if err != nil {
			return nil, fmt.Errorf("list evidence: %w", err)
		}
		all.Evidence, all.NextPageToken = append(all.Evidence, page.Evidence...), page.NextPageToken
		if page.NextPageToken == "" {
			return all, nil
		}
	}
}

// CheckEvidence verifies proof offline. If mesh is not empty, the proof must be
// from that mesh.
func CheckEvidence(proof *certificate.Evidence, mesh string) error {
	return proof.VerifyForMesh(cmp.Or(mesh, proof.Mesh))
}

// ImportEvidence returns once the signers of proofs are quarantined.
func (a *Admin) ImportEvidence(ctx context.Context, proofs []*certificate.Evidence) error {
	for batch := range slices.Chunk(proofs, importBatchSize) {
		request := &qcmeshv1.ImportEvidenceRequest{}
		for _, proof := range batch {
			request.Evidence = append(request.Evidence, apiconvert.EvidenceToProto(proof))
		}
		if _, err := callAny(ctx, &a.Observer, a.listOwners(topology.RegistryGroup), nodeClient.ImportEvidence, request); err != nil {
			return fmt.Errorf("import evidence: %w", err)
		}
	}
	return nil
}
