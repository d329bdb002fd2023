package api

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

const (
	// maxStreamRequests is how many requests of a stream may be unanswered
	// before it stops being read.
	maxStreamRequests = 1024
	// streamBufferBytes has room for several messages. A stream keeps its two buffers and its two channels while it is idle,
	// and the memory budget discounts idle streams, so they must stay small. See journal/bugs/busy-streams-exceed-memory.md.
	streamBufferBytes = 4 << 10

	// The memory of an unanswered request and its result.
	streamRequestMemoryBytes = 1 << 10
	memoryPerSignature       = 256
	receiptMemoryBytes       = 4 << 10
)

type verifyStream = connect.BidiStream[qcmeshv1.VerifyStreamRequest, qcmeshv1.VerifyStreamResponse]

// isStreamProcedure reports whether the call at path may stay open without a time limit.
func isStreamProcedure(path string) bool {
	return path == qcmeshv1connect.VerifierServiceVerifyStreamProcedure || path == healthWatchProcedure ||
		path == qcmeshv1connect.VerifierServiceWatchEvidenceProcedure || strings.HasPrefix(path, reflectionPathPrefix)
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

// deadlineExtendingWriter applies writeTimeout to each write of a stream over HTTP/1.1, instead of to the whole response.
type deadlineExtendingWriter struct{ http.ResponseWriter }

func (w deadlineExtendingWriter) Write(data []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(writeTimeout)) // fails only if Write will
	return w.ResponseWriter.Write(data)
}

func (w deadlineExtendingWriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }

// VerifyStream implements the method of qcmesh.v1.VerifierService.
func (v Verifier) VerifyStream(ctx context.Context, stream *verifyStream) (err error) {
	// unanswered has one element per request, so results can never fill. Each is the
	// memory that the caller holds for it.
	results, unanswered := make(chan *delivery, maxStreamRequests+1), make(chan int32, maxStreamRequests)
	ctx, cancel := context.WithCancel(ctx)
	caller := GetCaller(ctx)
	var sender sync.WaitGroup
	var sendErr error
	sender.Go(func() {
		sendErr = sendResults(ctx, stream, results, unanswered)
		cancel()
		for memoryBytes := range unanswered {
			caller.releaseStreamMemory(int(memoryBytes))
		}
	})
	defer func() {
		close(unanswered)
		sender.Wait()
		err = cmp.Or(err, sendErr) // The status OK says that every request has its response.
	}()
	for {
		message, err := stream.Receive()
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
		request, conversionErr := newRequest(ctx, message.Certificate, message.IncludeReceipt, results)
		request.id = message.RequestId
		if !reserveRequest(ctx, request, unanswered) {
			return ctx.Err()
		}
		if conversionErr != nil {
			request.Fail(connect.CodeInvalidArgument, conversionErr)
		} else {
			v.Backend.Submit(ctx, request)
		}
	}
}

// reserveRequest waits until the stream and its caller have room for request. It fails only if ctx ends.
func reserveRequest(ctx context.Context, request *Request, unanswered chan<- int32) (isReserved bool) {
	caller, memoryBytes := request.Caller, streamRequestMemoryBytes
	if request.Certificate != nil {
		memoryBytes += memoryPerSignature * len(request.Certificate.Signatures)
	}
	if request.IncludeReceipt {
		memoryBytes += receiptMemoryBytes
	}
	caller.Pace(ctx, admission.CostStreamMessage)
	if !caller.acquireStreamMemory(ctx, memoryBytes) {
		return false
	}
	select {
	case unanswered <- int32(memoryBytes):
		// After ctx has ended, the sender drains unanswered and takes no result, so room
		// in unanswered no longer implies room in results. That drain releases the memory.
		if ctx.Err() != nil {
			return false
		}
		request.Permit = caller.acquirePermit(ctx, 0)
		return true
	case <-ctx.Done():
		caller.releaseStreamMemory(memoryBytes)
		return false
	}
}

// sendResults flushes whenever no further result is ready. It fails if ctx ends or the client has gone.
func sendResults(ctx context.Context, stream *verifyStream, results <-chan *delivery, unanswered <-chan int32) error {
	writer := ctx.Value(streamWriterKey{}).(*streamWriter)
	defer func() { writer.isFlushDeferred = false }()
	for memoryBytes := range unanswered {
		var err error
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case outcome := <-results:
			writer.isFlushDeferred = len(results) > 0
			err = stream.Send(outcome.buildStreamResponse())
		}
		GetCaller(ctx).releaseStreamMemory(int(memoryBytes))
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *delivery) buildStreamResponse() *qcmeshv1.VerifyStreamResponse {
	response := &qcmeshv1.VerifyStreamResponse{RequestId: d.id}
	if d.err != nil {
		failure := &qcmeshv1.RequestError{Code: d.err.Code().String(), Message: d.err.Message()}
		response.Outcome = &qcmeshv1.VerifyStreamResponse_Error{Error: failure}
	} else {
		response.Outcome = &qcmeshv1.VerifyStreamResponse_Response{Response: apiconvert.ResultToProto(d.result)}
	}
	return response
}
