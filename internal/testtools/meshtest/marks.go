package meshtest

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// WaitForMarks waits until every running owner has a mark for signed. An acceptance needs only
// a majority, so before that another owner may still endorse and mark a conflicting certificate.
func (m *Mesh) WaitForMarks(signed *certificate.Certificate) {
	m.t.Helper()
	record, err := m.OpenAdmin().FetchRecord(m.t.Context(), signed.Key)
	RequireNoError(m.t, err)
	for _, name := range record.Owners {
		owner, err := topology.ParseNodeID(name)
		RequireNoError(m.t, err)
		if m.GetProcess(owner).HasExited() {
			continue
		}
		service := m.OpenAdminService(owner)
		WaitUntil(m.t, func() error { return checkMark(NewContext(m.t), service, owner, signed) })
	}
}

// OpenAdminService returns a client of node id with the administrator's identity.
func (m *Mesh) OpenAdminService(id topology.NodeID) qcmeshv1connect.AdminServiceClient {
	m.t.Helper()
	mesh, err := meshdirectory.LoadMesh(m.Directory)
	RequireNoError(m.t, err)
	administrator, err := credentials.LoadCredentials(meshdirectory.GetAdminDirectory(m.Directory))
	RequireNoError(m.t, err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: administrator.ClientConfig(), DisableKeepAlives: true}}
	return qcmeshv1connect.NewAdminServiceClient(httpClient, "https://"+mesh.AddressBook.Find(id).API)
}

func checkMark(ctx context.Context, service qcmeshv1connect.AdminServiceClient, owner topology.NodeID, signed *certificate.Certificate) error {
	isExpected := func(mark *qcmeshv1.KeyMark) bool {
		key := certificate.Key{Committee: mark.Committee, Epoch: mark.Epoch, Round: mark.Round}
		return key == signed.Key && certificate.Digest(mark.Mark.HeadDigest) == signed.HeadDigest
	}
	for request := (&qcmeshv1.ScanMarksRequest{PublicKey: signed.Signatures[0].PublicKey[:]}); ; {
		page, err := service.ScanMarks(ctx, request)
		if err != nil || slices.ContainsFunc(page.Marks, isExpected) {
			return err
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return fmt.Errorf("%s has no mark for digest %s of %s", owner, signed.HeadDigest, signed.Key)
		}
	}
}
