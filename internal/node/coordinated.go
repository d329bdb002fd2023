package node

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// verifySession serves one connection of the framed protocol in which this node
// gives the verdict. It implements transport.Handler and sink.
type verifySession struct {
	*framedConnection

	// Owned by the event loop.
	decoder codec.Coder
	request clientwire.Request

	// Guarded by the lock that conn.Send holds.
	encoder  codec.Coder
	response clientwire.Response
}

func (f *verifySession) HandleFrame(payload []byte) error {
	verifier := f.server.loop.GetVerifier()
	if err := f.checkExpiry(verifier.Now); err != nil {
		return err
	}
	// An idle connection must not retain its last request, which may have had any size.
	defer func() { f.decoder, f.request = codec.Coder{}, clientwire.Request{} }()
	v := f.server.newVerification(f.caller.Name, f, verifier.Now)
	if err := f.decodeRequest(payload, &v.Certificate); err != nil {
		return err
	}
	if err := f.checkRequest(); err != nil {
		f.chargeRejection()
		f.sendOnLoop(clientwire.Response{ID: f.request.ID, Rejection: err.Error()})
		return nil //nolint:nilerr // A rejected request leaves the connection open.
	}
	v.id, v.IsBacklogged, v.IsRetry = f.request.ID, f.request.IsBacklogged, f.request.IsRetry
	verifier.Coordinator.Verify(&v.Request)
	return nil
}

func (f *verifySession) decodeRequest(payload []byte, into *certificate.Certificate) (err error) {
	defer f.recoverPanic(&err)
	f.request.Certificate = into
	return f.decoder.Decode(payload, &f.request)
}

func (f *verifySession) checkRequest() error {
	if err := f.server.checkSubmitter(f.caller); err != nil {
		return err
	}
	return f.request.Certificate.Validate()
}

func (f *verifySession) send(response clientwire.Response) (needsFlush bool) {
	return f.conn.Send(func(frame []byte) []byte {
		f.response = response
		frame = f.encoder.Append(frame, &f.response)
		f.encoder, f.response = codec.Coder{}, clientwire.Response{}
		return frame
	})
}

func (f *verifySession) sendOnLoop(response clientwire.Response) {
	if f.send(response) {
		f.server.loop.FlushLater(f.conn)
	}
}

func (f *verifySession) deliverOnLoop(v *verification, result *certificate.Result) {
	f.sendOnLoop(clientwire.Response{ID: v.id, Result: result, Load: v.Load})
}

func (f *verifySession) deliver(id clientwire.RequestID, result *certificate.Result) {
	if f.send(clientwire.Response{ID: id, Result: result, IsForwarded: true}) {
		f.conn.ScheduleFlush()
	}
}
