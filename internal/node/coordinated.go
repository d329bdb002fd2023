package node

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
)

// verifySession serves one connection of the framed protocol in which this node
// gives the verdict. It implements transport.Handler and sink.
type verifySession struct {
	*framedConnection

	// Owned by the reader goroutine.
	decoder    codec.Coder
	request    clientwire.Request
	received   []*coordinator.Request
	receivedAt time.Time

	// Guarded by the lock that conn.Send holds.
	encoder  codec.Coder
	response clientwire.Response
}

func (f *verifySession) HandleFrame(payload []byte) error {
	if len(f.received) == 0 {
		f.receivedAt = time.Now()
		if err := f.checkExpiry(f.receivedAt); err != nil {
			return err
		}
	}
	v := f.server.newVerification(f.caller.Name, f, f.receivedAt)
	f.request.Certificate = &v.Certificate
	if err := f.decoder.Decode(payload, &f.request); err != nil {
		return err
	}
	if err := f.checkRequest(); err != nil {
		f.send(clientwire.Response{ID: f.request.ID, Rejection: err.Error()})
		f.conn.ScheduleFlush()
		return nil //nolint:nilerr // A rejected request leaves the connection open.
	}
	v.id = f.request.ID
	f.received = append(f.received, &v.Request)
	return nil
}

func (f *verifySession) checkRequest() error {
	if f.request.Client != "" {
		return fmt.Errorf("identity %q cannot forward for %.40q", f.caller.Name, f.request.Client)
	}
	if err := f.server.loop.CheckCaller(f.caller); err != nil {
		return err
	}
	return f.request.Certificate.Validate()
}

func (f *verifySession) HandleIdle() {
	if len(f.received) > 0 {
		f.server.loop.Verify(f.received...)
		clear(f.received)
		f.received, f.request = f.received[:0], clientwire.Request{}
	}
	f.pauseAfterShedding()
}

func (f *verifySession) send(response clientwire.Response) (needsFlush bool) {
	return f.conn.Send(func(frame []byte) []byte {
		f.response = response
		return f.encoder.Append(frame, &f.response)
	})
}

func (f *verifySession) deliverOnLoop(v *verification, result *certificate.Result) {
	f.recordLoad(v.GetLoad())
	if f.send(clientwire.Response{ID: v.id, Result: result, Load: v.GetLoad()}) {
		f.server.loop.FlushLater(f.conn)
	}
}

func (f *verifySession) deliver(id clientwire.RequestID, result *certificate.Result) {
	if f.send(clientwire.Response{ID: id, Result: result, IsForwarded: true}) {
		f.conn.ScheduleFlush()
	}
}
