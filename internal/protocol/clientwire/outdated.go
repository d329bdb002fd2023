package clientwire

import (
	"encoding/binary"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// The ALPN names that earlier releases speak. A TLS alert carries no text, so a verifier
// completes the handshake for them, and then answers each frame with AppendUpgradeRejection.
const (
	OutdatedVoteProtocol   = "qcmesh-vote/1"
	OutdatedVerifyProtocol = "qcmesh-verify/2"
)

const upgradeRejection = "this client is older than the mesh: upgrade `qcmesh gateway`, or rebuild the program with the mesh's release of the Go client"

// AppendUpgradeRejection appends the reply to request, which is a frame of an outdated protocol. All
// versions agree on the position of a request's ID, and on the encoding of a rejection.
func AppendUpgradeRejection(buffer []byte, protocol string, request []byte) ([]byte, error) {
	hasKind := protocol == OutdatedVoteProtocol
	if hasKind && len(request) > 0 {
		request = request[1:]
	}
	id, size := binary.Uvarint(request)
	switch {
	case size <= 0:
		return nil, fmt.Errorf("%w: the frame has no request ID", codec.ErrMalformed)
	case hasKind:
		return Append(new(codec.Coder), buffer, &Abstention{ID: RequestID(id), Rejection: upgradeRejection}), nil
	}
	return codec.Append(buffer, &Response{ID: RequestID(id), Rejection: upgradeRejection}), nil
}
