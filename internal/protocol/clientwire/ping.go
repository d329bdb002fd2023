package clientwire

import "github.com/wilhaven/qcmesh/internal/base/codec"

// Ping is sent back at once by the verifier. It has no content: its purpose is one more TCP segment
// in each direction, which shows the receiver that an earlier one is lost.
type Ping struct{}

func (*Ping) getKind() kind { return kindPing }

// Code implements codec.Value.
func (*Ping) Code(*codec.Coder) {}
