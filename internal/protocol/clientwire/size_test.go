package clientwire

import (
	"errors"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
)

func TestOnlyALookupReplyMayExceedMaxRequestBytes(t *testing.T) {
	for _, test := range []struct {
		message  Message
		expected error
	}{
		{&Abstention{Rejection: strings.Repeat("a", MaxRequestBytes-16)}, nil},
		{&Abstention{Rejection: strings.Repeat("a", MaxRequestBytes)}, codec.ErrMalformed},
		{&Vote{Marks: make([]certificate.Digest, MaxRequestBytes/len(certificate.Digest{}))}, codec.ErrMalformed},
		{&Proofs{Evidence: make([]certificate.Evidence, 1000)}, codec.ErrMalformed},
		{&LookupReply{Replicas: 5, Nodes: []Node{{Endpoint: strings.Repeat("a", MaxRequestBytes)}}}, nil},
	} {
		frame := Append(new(codec.Coder), nil, test.message)
		if _, err := new(Decoder).Decode(frame); !errors.Is(err, test.expected) {
			t.Errorf("a %T of %d bytes has error %v, expected %v", test.message, len(frame), err, test.expected)
		}
	}
}
