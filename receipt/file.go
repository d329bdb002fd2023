package receipt

import (
	"bytes"
	"encoding/json"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// Marshal returns r as the JSON of a qcmesh.v1.Receipt, which `qcmesh receipt verify` reads.
func Marshal(r *certificate.Receipt) ([]byte, error) {
	content, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(apiconvert.ReceiptToProto(r))
	if err != nil {
		return nil, err
	}
	var indented bytes.Buffer // protojson varies its white space between builds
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
