package api

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

var (
	certificateField = new(qcmeshv1.VerifyStreamRequest).ProtoReflect().Descriptor().Fields().ByName("certificate")
	committeeField   = certificateField.Message().Fields().ByName("committee")
)

// binaryProtobuf is Connect's default codec, except that a committee which is not UTF-8 reaches
// the validation of its certificate. A decoding error would end the whole stream.
type binaryProtobuf struct{}

func (binaryProtobuf) Name() string { return "proto" }

func (c binaryProtobuf) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (binaryProtobuf) MarshalAppend(output []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(output, message.(proto.Message))
}

func (binaryProtobuf) Unmarshal(data []byte, message any) error {
	err := proto.Unmarshal(data, message.(proto.Message))
	if request, isOnStream := message.(*qcmeshv1.VerifyStreamRequest); isOnStream && err != nil {
		return proto.Unmarshal(replaceInvalidUTF8(data, certificateField.Number(), committeeField.Number()), request)
	}
	return err
}

// replaceInvalidUTF8 returns a copy of an encoded message with U+FFFD for the invalid bytes of
// the string at path. It keeps any malformed rest of the message.
func replaceInvalidUTF8(data []byte, path ...protowire.Number) (output []byte) {
	if len(path) == 0 {
		return bytes.ToValidUTF8(data, []byte("\uFFFD"))
	}
	for {
		number, wireType, length := protowire.ConsumeField(data)
		switch {
		case length < 0:
			return append(output, data...)
		case number == path[0] && wireType == protowire.BytesType:
			_, _, tagLength := protowire.ConsumeTag(data)
			value, _ := protowire.ConsumeBytes(data[tagLength:])
			output = protowire.AppendBytes(append(output, data[:tagLength]...), replaceInvalidUTF8(value, path[1:]...))
		default:
			output = append(output, data[:length]...)
		}
		data = data[length:]
	}
}
