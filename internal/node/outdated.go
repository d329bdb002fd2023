package node

import "github.com/wilhaven/qcmesh/internal/protocol/clientwire"

// outdatedSession serves a client of an earlier release. It implements transport.Handler, and rejects every request.
type outdatedSession struct {
	*framedConnection
	protocol string
}

func (s outdatedSession) HandleFrame(payload []byte) error {
	s.chargeRejection()
	rejection, err := clientwire.AppendUpgradeRejection(nil, s.protocol, payload)
	if err == nil && s.conn.Send(func(frame []byte) []byte { return append(frame, rejection...) }) {
		s.server.loop.FlushLater(s.conn)
	}
	return err
}
