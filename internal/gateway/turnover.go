package gateway

import (
	"net/http"
	"sync/atomic"
	"time"
)

// turnover makes HTTP/1.1 callers release their connections while others wait for one.
// Without it, callers that stay busy would keep the waiting ones out indefinitely.
type turnover struct {
	lastWaitAt atomic.Pointer[time.Time]
}

func (t *turnover) recordWait() { t.lastWaitAt.Store(new(time.Now())) }

// hasWaitingCaller also covers the gaps between the waits of a burst.
func (t *turnover) hasWaitingCaller() bool {
	lastWaitAt := t.lastWaitAt.Load()
	return lastWaitAt != nil && time.Since(*lastWaitAt) < minIdleTime
}

func (t *turnover) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 1 {
			w = &closingWriter{ResponseWriter: w, turnover: t}
		}
		next.ServeHTTP(w, r)
	})
}

// closingWriter decides on "Connection: close" when the response starts, because a hold comes 2 s after its request.
type closingWriter struct {
	http.ResponseWriter
	turnover  *turnover
	isStarted bool
}

func (w *closingWriter) startResponse() {
	if !w.isStarted && w.turnover.hasWaitingCaller() {
		w.Header().Set("Connection", "close")
	}
	w.isStarted = true
}

func (w *closingWriter) WriteHeader(statusCode int) {
	w.startResponse()
	w.ResponseWriter.WriteHeader(statusCode)
}

func (w *closingWriter) Write(data []byte) (int, error) {
	w.startResponse()
	return w.ResponseWriter.Write(data)
}

// Flush exists because Connect requires an http.Flusher for streams.
func (w *closingWriter) Flush() { _ = w.FlushError() }

func (w *closingWriter) FlushError() error {
	w.startResponse()
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w *closingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
