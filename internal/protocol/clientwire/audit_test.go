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
