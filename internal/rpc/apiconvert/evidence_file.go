package apiconvert

import (
	"bytes"
	"fmt"

	"github.com/tidwall/gjson"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/textfile"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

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
	if !bytes.Contains(bytes.TrimSpace(content), []byte("\n")) && !gjson.GetBytes(content, "evidence").Exists() {
		return nil, fmt.Errorf("%s has one proof in JSON Lines, expected a list", path)
	}
	isCurrent := map[certificate.Evidence]bool{}
	for _, message := range current {
		proof, err := EvidenceFromProto(message)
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
