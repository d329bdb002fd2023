package api

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

var jsonOutput = protojson.MarshalOptions{EmitDefaultValues: true}

// strictJSON is protobuf JSON under the content subtype that it holds. Unlike
// Connect's default it rejects unknown fields, since a misspelled "round" would
// otherwise mean round 0, and it writes zero values such as a weight of 0.
//
// The messages of Verify use the faster json/v2; see journal/decisions/stock-clients.md.
type strictJSON string

func (c strictJSON) Name() string { return string(c) }

func (c strictJSON) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (strictJSON) MarshalAppend(output []byte, message any) ([]byte, error) {
	if response, isVerify := message.(*qcmeshv1.VerifyResponse); isVerify {
		return appendVerifyResponse(output, response)
	}
	return jsonOutput.MarshalAppend(output, message.(proto.Message))
}

func (strictJSON) Unmarshal(data []byte, message any) error {
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	request, isVerify := message.(*qcmeshv1.VerifyRequest)
	if isVerify && parseCommonRequest(data, request) {
		return nil
	}
	return protojson.Unmarshal(data, message.(proto.Message))
}

func convertEach[From, To any](elements []From, convert func(From) To) []To {
	converted := make([]To, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}
