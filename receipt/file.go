package receipt

import (
	"bytes"
	"encoding/json"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// emptyVersion2Fields is what protojson adds to a receipt of version 1, whose checkers reject unknown fields.
const emptyVersion2Fields = `,"signatures":[],"addedOwnerCount":0`

// Marshal returns r as the JSON of a qcmesh.v1.Receipt, which `qcmesh receipt verify` reads.
func Marshal(r *certificate.Receipt) ([]byte, error) {
	content, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(apiconvert.ReceiptToProto(r))
	if err != nil {
		return nil, err
	}
	var compact, indented bytes.Buffer // protojson varies its white space between builds
	if err := json.Compact(&compact, content); err != nil {
		return nil, err
	}
	content = bytes.Replace(compact.Bytes(), []byte(emptyVersion2Fields), nil, 1)
	err = json.Indent(&indented, append(content, '\n'), "", "  ")
	return indented.Bytes(), err
}

// Unmarshal parses the JSON of a receipt, or of a Verify response that has one. It
// verifies nothing.
func Unmarshal(content []byte) (*certificate.Receipt, error) {
	return apiconvert.ParseReceipt("receipt", content)
}

// ReadFile is Unmarshal for the file at path.
func ReadFile(path string) (*certificate.Receipt, error) { return apiconvert.ReadReceipt(path) }

// FromProto converts the receipt of a gRPC response. It verifies nothing.
func FromProto(message *qcmeshv1.Receipt) (*certificate.Receipt, error) {
	return apiconvert.ReceiptFromProto(message)
}
