package verdicts

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func buildEvidence(committee *demo.Committee, memberIndex int) *qcmeshv1.Evidence {
	first, second := committee.SignRelease(1, "first", memberIndex, memberIndex+1), committee.SignRelease(1, "second", memberIndex, memberIndex+1)
	return apiconvert.EvidenceToProto(new(certificate.NewEvidence(committee.Mesh, first.Signatures[0].PublicKey, first.Key,
		certificate.Statement{HeadDigest: first.HeadDigest, Signature: first.Signatures[0].Signature},
		certificate.Statement{HeadDigest: second.HeadDigest, Signature: second.Signatures[0].Signature})))
}

func TestListEvidenceContinuesAtAnotherVerifier(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 5)
	var update registry.Update
	var proofs []*qcmeshv1.Evidence
	expected, actual := map[string]int{}, map[string]int{}
	for index := range 46 {
		committee := demo.NewCommittee(meshdirectory.DefaultMesh, fmt.Sprint("committee-", index))
		update.Lineage = append(update.Lineage, committee.BuildUpdate().Lineage...)
		for memberIndex := range committee.Keys {
			proofs = append(proofs, buildEvidence(committee, memberIndex))
			expected[committee.GetMemberID(memberIndex)] = 1
		}
	}
	mesh.ApplyUpdate(&update)
	service := mesh.getAdminService(0, meshdirectory.GetAdminDirectory(mesh.Directory))
	for chunk := range slices.Chunk(proofs, 256) {
		_, err := service.ImportEvidence(t.Context(), &qcmeshv1.ImportEvidenceRequest{Evidence: chunk})
		meshtest.RequireNoError(t, err)
	}

	first := mesh.listEvidence(3, "")
	second := mesh.listEvidence(4, first.NextPageToken)
	meshtest.RequireEqual(t, "length of the first page", len(first.Evidence), 500)
	meshtest.RequireEqual(t, "last nextPageToken", second.NextPageToken, "")
	for _, proof := range slices.Concat(first.Evidence, second.Evidence) {
		actual[proof.Id]++
		meshtest.RequireEqual(t, "state", proof.State, qcmeshv1.EvidenceState_EVIDENCE_STATE_STORED)
	}
	meshtest.RequireEqual(t, "proof counts", actual, expected)
	stream, err := mesh.getService(1).WatchEvidence(meshtest.NewContext(t), new(qcmeshv1.WatchEvidenceRequest))
	meshtest.RequireNoError(t, err)
	for _, page := range []*qcmeshv1.ListEvidenceResponse{first, second} {
		meshtest.RequireEqual(t, "Receive", stream.Receive(), true)
		meshtest.RequireEqual(t, "streamed proof count", len(stream.Msg().Evidence), len(page.Evidence))
	}
	_, err = mesh.getService(0).ListEvidence(t.Context(), &qcmeshv1.ListEvidenceRequest{PageToken: "-1"})
	requireCode(t, err, connect.CodeInvalidArgument, "pageToken")
}

func TestTopologyLocatesTheOwnersOfAKey(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 15)
	mesh.RegisterCommittee("eur")
	for round := range uint64(20) {
		record := mesh.getRecord(14, certificate.Key{Committee: "eur", Epoch: 1, Round: round})
		response, err := mesh.getService(14).GetTopology(t.Context(), &qcmeshv1.GetTopologyRequest{})
		meshtest.RequireNoError(t, err)
		groups := response.Placements[0].Groups
		meshtest.RequireEqual(t, "stripe count", len(groups), 3)
		hash := xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("eur"), 1), round))
		var owners []string
		for index, node := range response.Nodes {
			meshtest.RequireEqual(t, "endpoint", node.Endpoint, mesh.endpoints[index])
			if node.Group == groups[hash%uint64(len(groups))] {
				owners = append(owners, node.Id)
			}
		}
		meshtest.RequireEqual(t, "owners", record.Owners, owners)
	}
}
