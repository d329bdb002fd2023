package apiconvert

import (
	"bytes"
	"fmt"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/textfile"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// ReadReceipt reads a Receipt, or a VerifyResponse or VerifyStreamResponse that contains one. It verifies no signature.
func ReadReceipt(path string) (*certificate.Receipt, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	return parseReceiptText(path, content)
}

// ParseReceipt is ReadReceipt for a file's content. Errors refer to it as name.
func ParseReceipt(name string, content []byte) (*certificate.Receipt, error) {
	text, err := textfile.Decode(name, bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	return parseReceiptText(name, text)
}

func parseReceiptText(name string, content []byte) (*certificate.Receipt, error) {
	d, response := document{name, content}, &qcmeshv1.VerifyResponse{Receipt: &qcmeshv1.Receipt{}}
	message, prefix := proto.Message(response.Receipt), ""
	streamed := &qcmeshv1.VerifyStreamResponse{}
	isStreamed := gjson.GetBytes(content, "response").Exists() || gjson.GetBytes(content, "error").Exists()
	if isStreamed {
		message, prefix = streamed, "response.receipt."
	} else if gjson.GetBytes(content, "receipt").Exists() || gjson.GetBytes(content, "verdict").Exists() {
		message, prefix = response, "receipt."
	}
	// A later version may have fields that this one would report as unknown.
	if version := gjson.GetBytes(content, prefix+"version"); version.Uint() > ReceiptVersion {
		return nil, d.locateFieldError(prefix, NewReceiptVersionError(version.Uint()))
	}
	if err := d.unmarshal(message); err != nil {
		return nil, err
	}
	if isStreamed {
		response = streamed.GetResponse()
	}
	if response.GetReceipt() == nil {
		return nil, fmt.Errorf("%s: the response has no receipt; only an acceptance that was requested with includeReceipt has one", name)
	}
	parsed, err := ReceiptFromProto(response.Receipt)
	if err != nil {
		return nil, d.locateFieldError(prefix, err)
	}
	return parsed, nil
}
