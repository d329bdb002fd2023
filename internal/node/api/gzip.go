package api

import (
	"compress/gzip"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// LimitMessages rejects a message above maxBytes, before or after decompression.
func LimitMessages(maxBytes int) connect.HandlerOption { return limitMessages(maxBytes, func(int) {}) }

// limitMessages also passes the size of each decompressed part to afterRead, which may block.
func limitMessages(maxBytes int, afterRead func(byteCount int)) connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithReadMaxBytes(maxBytes), connect.WithCompression("gzip",
		func() connect.Decompressor { return &limitedDecompressor{maxBytes: maxBytes, afterRead: afterRead} },
		func() connect.Compressor { return gzip.NewWriter(io.Discard) }))
}

// limitedDecompressor ends one byte after maxBytes. Connect would decompress all of an
// oversized message, which may be a thousand times its body, only to report the size.
type limitedDecompressor struct {
	gzip.Reader
	maxBytes  int
	afterRead func(byteCount int)
	remaining io.LimitedReader
}

func (d *limitedDecompressor) Reset(source io.Reader) error {
	d.remaining = io.LimitedReader{R: &d.Reader, N: int64(d.maxBytes) + 1}
	return d.Reader.Reset(source)
}

func (d *limitedDecompressor) Read(buffer []byte) (int, error) {
	count, err := d.remaining.Read(buffer)
	d.afterRead(count)
	return count, err
}

// chargeDecompression serves requests with a handler from newHandler, and charges
// decompressed bytes like received ones. A decompressor does not get its request, so
// each identity that compresses has a handler of its own.
func chargeDecompression(maxBytes int, newHandler func(connect.HandlerOption) http.Handler) http.Handler {
	shared := newHandler(LimitMessages(maxBytes))
	var byCaller sync.Map
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := GetCaller(r.Context())
		if !caller.sharesCPU || !isCompressed(r) {
			shared.ServeHTTP(w, r)
			return
		}
		handler, isKnown := byCaller.Load(caller)
		if !isKnown {
			handler, _ = byCaller.LoadOrStore(caller, newHandler(limitMessages(maxBytes, func(byteCount int) {
				time.Sleep(caller.Charge(time.Now(), time.Duration(byteCount)*admission.CostParsedByte))
			})))
		}
		handler.(http.Handler).ServeHTTP(w, r)
	})
}

// isCompressed covers the headers of unary Connect, streaming Connect and gRPC.
func isCompressed(r *http.Request) bool {
	for _, name := range []string{"Content-Encoding", "Connect-Content-Encoding", "Grpc-Encoding"} {
		if r.Header.Get(name) == "gzip" {
			return true
		}
	}
	return false
}
