package node

import (
	"context"
	"math"
	"strconv"

	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// listRevocations is a majority read of one page. Its token is the number of the next lineage node.
func (s *server) listRevocations(ctx context.Context, pageToken string) (*qcmeshv1.ListEvidenceResponse, error) {
	first, err := parsePageToken(pageToken)
	if err != nil {
		return nil, err
	}
	return callLoop(ctx, s, func(v *protocol.Verifier, done func(*qcmeshv1.ListEvidenceResponse, error)) {
		v.Log.Syncer.SyncEvidence(func(err error) {
			if err != nil {
				done(nil, err)
				return
			}
			done(buildRevocationPage(v.Registry, lineage.Node(min(first, math.MaxUint32))), nil)
		})
	})
}

func buildRevocationPage(state *registry.State, first lineage.Node) *qcmeshv1.ListEvidenceResponse {
	graph, list := state.Lineage(), new(qcmeshv1.RevocationList)
	page := &qcmeshv1.ListEvidenceResponse{RevocationList: list}
	for node, revocation := range state.Signers.GetLineageRevocations(first) {
		if len(list.Revocations) == revocationPageSize {
			page.NextPageToken = strconv.FormatUint(uint64(node), 10)
			break
		}
		message := &qcmeshv1.Revocation{Id: graph.GetID(node), RevokedId: graph.GetID(revocation.Cause), State: getEvidenceState(revocation.Stored)}
		if publicKey, isSigner := graph.GetPublicKey(node); isSigner {
			message.PublicKey = publicKey[:]
		}
		list.Revocations = append(list.Revocations, message)
	}
	return page
}
