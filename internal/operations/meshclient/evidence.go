package meshclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	importBatchSize      = 128
	evidencePollInterval = 500 * time.Millisecond
)

// FetchRecord is a majority read of the statements and marks of key.
func (o *Observer) FetchRecord(ctx context.Context, key certificate.Key) (*qcmeshv1.GetRecordResponse, error) {
	return CallAny(ctx, o, o.ListNodes(), NodeClient.GetRecord, &qcmeshv1.GetRecordRequest{Committee: key.Committee, Epoch: key.Epoch, Round: key.Round})
}

// FetchEvidence is a majority read of all proofs, as a single page.
func (o *Observer) FetchEvidence(ctx context.Context) (*qcmeshv1.ListEvidenceResponse, error) {
	all := &qcmeshv1.ListEvidenceResponse{}
	for {
		page, err := CallAny(ctx, o, o.ListOwners(topology.RegistryGroup), NodeClient.ListEvidence, &qcmeshv1.ListEvidenceRequest{PageToken: all.NextPageToken})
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

// FetchRevocations is a majority read of the revoked lineage IDs, and of the signers that descend from them.
func (o *Observer) FetchRevocations(ctx context.Context) (revocations []*qcmeshv1.Revocation, err error) {
	for token := ""; ; {
		page, err := CallAny(ctx, o, o.ListOwners(topology.RegistryGroup), NodeClient.ListEvidence, &qcmeshv1.ListEvidenceRequest{PageToken: token, ListRevocations: true})
		if err != nil {
			return nil, fmt.Errorf("list revocations: %w", err)
		}
		if revocations, token = append(revocations, page.GetRevocationList().GetRevocations()...), page.NextPageToken; token == "" {
			return revocations, nil
		}
	}
}

// WatchEvidence calls visit with the logged proofs after resumeToken, and then with each new one. It polls,
// so that each read can use another verifier. It outlasts any outage, and follows the mesh's addresses and
// the files of meshDirectory. It returns only when ctx ends, visit fails or a verifier rejects the request.
func WatchEvidence(ctx context.Context, meshDirectory string, options Options, resumeToken string, visit func(*qcmeshv1.ListEvidenceResponse) error) error {
	return PollRegistryGroup(ctx, meshDirectory, options, evidencePollInterval, newEvidencePoll(resumeToken, visit))
}

func newEvidencePoll(resumeToken string, visit func(*qcmeshv1.ListEvidenceResponse) error) pollFunc {
	return func(ctx context.Context, observer *Observer) (hasMore bool, err error) {
		page, err := CallAny(ctx, observer, observer.ListNodes(), NodeClient.ListEvidence, &qcmeshv1.ListEvidenceRequest{PageToken: resumeToken, LoggedOnly: true})
		if IsPermanent(err) {
			return false, fmt.Errorf("list evidence: %w", err)
		}
		if err == nil && page.GetResumeToken() != resumeToken {
			if err := visit(page); err != nil {
				return false, err
			}
			resumeToken = page.GetResumeToken()
		}
		return page.GetNextPageToken() != "", nil
	}
}

// CheckEvidence verifies proof offline. If mesh is not empty, the proof must be
// from that mesh.
func CheckEvidence(proof *certificate.Evidence, mesh string) error {
	return proof.VerifyForMesh(cmp.Or(mesh, proof.Mesh))
}

// ImportEvidence returns once the signers of proofs are quarantined.
func (o *Observer) ImportEvidence(ctx context.Context, proofs []*certificate.Evidence) error {
	for batch := range slices.Chunk(proofs, importBatchSize) {
		request := &qcmeshv1.ImportEvidenceRequest{}
		for _, proof := range batch {
			request.Evidence = append(request.Evidence, apiconvert.EvidenceToProto(proof))
		}
		if err := CallUntilStored(ctx, o, NodeClient.ImportEvidence, request); err != nil {
			return fmt.Errorf("import evidence: %w", err)
		}
	}
	return nil
}

// ReadReceivedUpdates passes to visit each page of the files in received-updates/ of owner.
// Unless anchorDirectory is empty, owner also reads its files under that setting.
func (o *Observer) ReadReceivedUpdates(ctx context.Context, owner topology.NodeID, anchorDirectory string, visit func(topology.NodeID, *qcmeshv1.ListReceivedUpdatesResponse) error) error {
	for request := (&qcmeshv1.ListReceivedUpdatesRequest{AnchorDirectory: anchorDirectory}); ; {
		page, err := CallAny(ctx, o, []topology.NodeID{owner}, NodeClient.ListReceivedUpdates, request)
		if err != nil {
			return err
		}
		if err := visit(owner, page); err != nil || page.NextPageToken == "" {
			return err
		}
		request = &qcmeshv1.ListReceivedUpdatesRequest{PageToken: page.NextPageToken, AnchorDirectory: anchorDirectory}
	}
}
