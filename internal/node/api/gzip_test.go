package api

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// post sends body to a service without methods, so a body that parses gets status 501.
func post(t *testing.T, body io.Reader, encoding string) *httptest.ResponseRecorder {
	t.Helper()
	request := httptest.NewRequest(http.MethodPost, qcmeshv1connect.VerifierServiceVerifyProcedure, body)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Content-Encoding": {encoding}}
	response, caller := httptest.NewRecorder(), newTestCallers().GetCaller("client")
	caller.Serve(NewHandler(qcmeshv1connect.UnimplementedVerifierServiceHandler{}), response, request, clientwire.MaxRequestBytes)
	if held := caller.GetHeld(admission.Memory); held != 0 {
		t.Errorf("the caller holds %d bytes after the call, expected 0", held)
	}
	return response
}

func buildPaddedJSON(byteCount int) string { return strings.Repeat(" ", byteCount-2) + "{}" }

func TestDecompressionStopsAtTheMessageLimit(t *testing.T) {
	for byteCount, expected := range map[int]string{
		clientwire.MaxRequestBytes: "unimplemented",
		4 << 20:                    "message size 65537 is larger", // Connect counts what it has decompressed.
	} {
		var body bytes.Buffer
		writer := gzip.NewWriter(&body)
		_, _ = io.WriteString(writer, buildPaddedJSON(byteCount))
		_ = writer.Close()
		if response := post(t, &body, "gzip").Body.String(); !strings.Contains(response, expected) {
			t.Errorf("the response to %d bytes is %s, expected %q", byteCount, response, expected)
		}
	}
}

func TestOversizedBodyIsNotReadToItsEnd(t *testing.T) {
	body := strings.NewReader(buildPaddedJSON(4 << 20))
	response := post(t, body, "identity")
	if readCount := int(body.Size()) - body.Len(); response.Code != http.StatusTooManyRequests || readCount > 2*clientwire.MaxRequestBytes {
		t.Errorf("the status is %d after %d bytes, expected 429 after about %d", response.Code, readCount, clientwire.MaxRequestBytes)
	}
}
