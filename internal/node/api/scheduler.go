//nolint:staticcheck // Package http2 deprecates write schedulers, and has no other way to order frames.
package api

import (
	"net/http"
	"reflect"
	"slices"

	"golang.org/x/net/http2"
)

// EnableHTTP2 makes a server from NewServer also serve HTTP/2, on connections without TLS or after it.
func EnableHTTP2(server *http.Server) {
	server.Protocols.SetUnencryptedHTTP2(true)
	// ConfigureServer fails only for a TLSConfig.
	_ = http2.ConfigureServer(server, &http2.Server{NewWriteScheduler: func() http2.WriteScheduler {
		return &windowUpdateScheduler{WriteScheduler: http2.NewRandomWriteScheduler()}
	}})
}

// windowUpdateScheduler writes a stream's WINDOW_UPDATE before its DATA. The stock schedulers keep
// their order, so a client that has not read its responses yet could send no further request.
// From Go 1.27 on, package http2 uses it only with the build tag http2legacy; a test fails without it.
type windowUpdateScheduler struct {
	http2.WriteScheduler
	updates []http2.FrameWriteRequest
}

func (s *windowUpdateScheduler) Push(request http2.FrameWriteRequest) {
	if isStreamWindowUpdate(request) {
		s.updates = append(s.updates, request)
	} else {
		s.WriteScheduler.Push(request)
	}
}

// isStreamWindowUpdate reads the type of the request's first field, because no method tells it.
func isStreamWindowUpdate(request http2.FrameWriteRequest) bool {
	return request.StreamID() != 0 && request.DataSize() == 0 && reflect.ValueOf(request).Field(0).Elem().Type().Name() == "writeWindowUpdate"
}

func (s *windowUpdateScheduler) Pop() (request http2.FrameWriteRequest, isReady bool) {
	last := len(s.updates) - 1
	if last < 0 {
		return s.WriteScheduler.Pop()
	}
	request = s.updates[last] // increments commute
	s.updates = slices.Delete(s.updates, last, last+1)
	return request, true
}

func (s *windowUpdateScheduler) CloseStream(streamID uint32) {
	s.updates = slices.DeleteFunc(s.updates, func(request http2.FrameWriteRequest) bool { return request.StreamID() == streamID })
	s.WriteScheduler.CloseStream(streamID)
}
