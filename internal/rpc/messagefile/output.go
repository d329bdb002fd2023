package messagefile

import (
	"fmt"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/outputfile"
	"github.com/wilhaven/qcmesh/internal/base/textfile"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// CertificateFormat recognizes the files that ReadCertificate reads.
var CertificateFormat = outputfile.Format{Name: "a certificate", Recognize: func(path string) error {
	_, err := ReadCertificate(path)
	return err
}}

// EvidenceFormat recognizes the files that ReadEvidence reads.
var EvidenceFormat = outputfile.Format{Name: "an export of evidence", Recognize: func(path string) error {
	_, err := ReadEvidence(path)
	return err
}}

// ListMissingEvidence returns the proofs that the file at path has and current
// lacks. After a rollback of the mesh, that file may be their only copy.
func ListMissingEvidence(path string, current []*qcmeshv1.Evidence) ([]*qcmeshv1.Evidence, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	messages, proofs, err := document{path, content}.parseEvidenceMessages()
	if err != nil {
		return nil, err
	}
	isCurrent := map[certificate.Evidence]bool{}
	for _, message := range current {
		proof, err := apiconvert.EvidenceFromProto(message)
		if err != nil {
			return nil, err
		}
		isCurrent[*proof] = true
	}
	var missing []*qcmeshv1.Evidence
	for index, proof := range proofs {
		if len(current) > 0 && proof.Mesh != current[0].Mesh {
			return nil, fmt.Errorf("%s has a proof for mesh %q, expected %q; choose another output path", path, proof.Mesh, current[0].Mesh)
		}
		if !isCurrent[*proof] {
			missing = append(missing, messages[index])
		}
	}
	return missing, nil
}
