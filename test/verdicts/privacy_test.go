package verdicts

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestRecordShowsAClientOnlyItsOwnActivity(t *testing.T) {
	t.Parallel()
	mesh, otherDirectory := startMesh(t, 5), t.TempDir()
	signed := meshtest.SignFirst(mesh.RegisterCommittee("privacy"), 1)
	mesh.RequireReason(signed, certificate.ReasonQuorumMet)
	mesh.RunCommand(0, "identity", "issue", "bank-7", "--output", otherDirectory)
	other, _ := meshtest.OpenClient(t, otherDirectory)

	audited, err := mesh.OpenAdmin().FetchRecord(t.Context(), signed.Key)
	meshtest.RequireNoError(t, err)
	for reader, record := range map[string]*qcmeshv1.GetRecordResponse{"the administrator": audited, "the submitter": mesh.getRecord(0, signed.Key)} {
		meshtest.RequireEqual(t, "client shown to "+reader, record.Marks[0].Client, "client")
		meshtest.RequireEqual(t, "time is shown to "+reader, record.Marks[0].UnixTimeMs > 0, true)
	}
	meshtest.WaitUntil(t, func() error {
		record, err := other.Service(mesh.endpoints[0]).GetRecord(t.Context(), &qcmeshv1.GetRecordRequest{
			Committee: signed.Committee, Epoch: signed.Epoch, Round: signed.Round,
		})
		if err == nil {
			meshtest.RequireEqual(t, "client shown to another client", record.Marks[0].Client, "")
			meshtest.RequireEqual(t, "time shown to another client", record.Marks[0].UnixTimeMs, 0)
			meshtest.RequireEqual(t, "digest", certificate.Digest(record.Marks[0].HeadDigest), signed.HeadDigest)
		}
		return err
	})
}
