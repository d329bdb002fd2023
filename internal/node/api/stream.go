package api

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

const (
	// maxStreamRequests is how many requests of a stream may be unanswered
	// before it stops being read.
	maxStreamRequests = 1024
	// streamBufferBytes is the default maximum size of an HTTP/2 frame.
	streamBufferBytes = 16 << 10
)

type verifyStream = connect.BidiStream[qcmeshv1.VerifyStreamRequest, qcmeshv1.VerifyStreamResponse]

// isStreamProcedure reports whether the call at path may stay open without a time limit.
func isStreamProcedure(path string) bool {
	return path == qcmeshv1connect.VerifierServiceVerifyStreamProcedure || path == healthWatchProcedure ||
		strings.HasPrefix(path, reflectionPathPrefix)
}

// streamWriter lets several responses share a flush, which Connect requests after
// each one. Only the goroutine that sends may use it.
type streamWriter struct {
	http.ResponseWriter
	buffer          *bufio.Writer
	isFlushDeferred bool
}

type streamWriterKey struct{}

func (w *streamWriter) Write(data []byte) (int, error) { return w.buffer.Write(data) }

func (w *streamWriter) Flush() {
	// After an error, the buffer returns it from every Write.
	if !w.isFlushDeferred && w.buffer.Flush() == nil {
		w.ResponseWriter.(http.Flusher).Flush()
	}
}

// prepareStream removes the timeouts of an HTTP/2 request and buffers both
// directions, since each unbuffered read or write wakes the connection's goroutine.
func prepareStream(w http.ResponseWriter, r *http.Request) (http.ResponseWriter, *http.Request) {
	// Over HTTP/2 these calls cannot fail.
	controller := http.NewResponseController(w)
	_, _ = controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})
	writer := &streamWriter{ResponseWriter: w, buffer: bufio.NewWriterSize(w, streamBufferBytes)}
	r = r.WithContext(context.WithValue(r.Context(), streamWriterKey{}, writer))
	r.Body = struct {
		io.Reader
		io.Closer
	}{bufio.NewReaderSize(r.Body, streamBufferBytes), r.Body}
	return writer, r
}

// VerifyStream implements the method of qcmesh.v1.VerifierService.
func (v Verifier) VerifyStream(ctx context.Context, stream *verifyStream) error {
	// unanswered has one element per request, so results can never fill.
	results, unanswered := newChannelSink(ctx, maxStreamRequests+1), make(chan struct{}, maxStreamRequests)
	ctx, cancel := context.WithCancel(ctx)
	var sender sync.WaitGroup
	sender.Go(func() {
		defer cancel()
		sendResults(ctx, stream, results.deliveries, unanswered)
	})
	defer sender.Wait()
	defer close(unanswered)
	for {
		request, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil && isShuttingDown(ctx) {
			return connect.NewError(connect.CodeUnavailable, errShuttingDown)
		} else if err != nil {
			return err
		}
		if err := v.Backend.CheckCaller(ctx); err != nil {
			return connect.NewError(connect.CodePermissionDenied, err)
		}
		select {
		case unanswered <- struct{}{}:
			results.submit(v.Backend, request.RequestId, request.Certificate, request.IncludeReceipt)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// sendResults flushes whenever no further result is ready.
func sendResults(ctx context.Context, stream *verifyStream, results <-chan delivery, unanswered <-chan struct{}) {
	writer := ctx.Value(streamWriterKey{}).(*streamWriter)
	defer func() { writer.isFlushDeferred = false }()
	for range unanswered {
		select {
		case <-ctx.Done():
			return
		case outcome := <-results:
			writer.isFlushDeferred = len(results) > 0
			if stream.Send(outcome.buildStreamResponse()) != nil {
				return // the client has gone
			}
		}
	}
}

func (d delivery) buildStreamResponse() *qcmeshv1.VerifyStreamResponse {
	response := &qcmeshv1.VerifyStreamResponse{RequestId: d.id}
	if d.err != nil {
		failure := &qcmeshv1.RequestError{Code: d.err.Code().String(), Message: d.err.Message()}
		response.Outcome = &qcmeshv1.VerifyStreamResponse_Error{Error: failure}
	} else {
		response.Outcome = &qcmeshv1.VerifyStreamResponse_Response{Response: apiconvert.ResultToProto(d.result)}
	}
	return response
}
