package clientwire

import (
	"bytes"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
)

func TestAuditReplyHasVectorOnlyInItsOwnKind(t *testing.T) {
	reply := AuditReply{ID: 7, HasCheckpoint: true, Confirmed: 3, Vector: quorum.Vector{4, 5, 6}}
	if frame, expected := Append(new(codec.Coder), nil, &reply), []byte{6, 7, 1, 3}; !bytes.Equal(frame, expected) {
		t.Errorf("the frame without a vector is %v, expected %v", frame, expected)
	}
	reply.HasVector = true
	if decoded, err := new(Decoder).Decode(Append(new(codec.Coder), nil, &reply)); err != nil || *decoded.(*AuditReply) != reply {
		t.Errorf("the decoded reply is %+v with error %v, expected %+v", decoded, err, reply)
	}
}

func TestVoteHasEndOnlyInItsOwnKind(t *testing.T) {
	var decoder Decoder
	for _, test := range []struct {
		hasEnd       bool
		expectedKind kind
		expectedEnd  uint64
	}{{true, kindVoteWithEnd, 9}, {false, kindVote, 0}} {
		frame := Append(new(codec.Coder), nil, &Vote{End: 9, HasEnd: test.hasEnd})
		if decoded, err := decoder.Decode(frame); err != nil || kind(frame[0]) != test.expectedKind || decoded.(*Vote).End != test.expectedEnd {
			t.Errorf("frame %v decodes as %+v with error %v, expected %+v", frame, decoded, err, test)
		}
	}
}
