package tlsbuffer

import "testing"

func TestTLSConnHasTheBuffersThatReadersReplace(t *testing.T) {
	if !recordBufferField.exists || !handshakeBufferField.exists {
		t.Error("tls.Conn lacks the bytes.Buffer fields rawInput and hand, so idle connections keep their buffers")
	}
}
