package api

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

type readerConn struct {
	net.Conn
	reader io.Reader
}

func (c readerConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func TestLinesCountUnlessTheConnectionStartsWithTheWholeHTTP2Preface(t *testing.T) {
	for secondRead, expected := range map[string]bool{"\r\n\r\nSM\r\n\r\n": true, "\r\nA: b\r\n": false} {
		input := io.MultiReader(strings.NewReader("PRI * HTTP/2.0"), strings.NewReader(secondRead), strings.NewReader(strings.Repeat("A: b\r\n", 2*maxHeaderLines)))
		conn := NewMeteredConn(readerConn{reader: input}, admission.NewPolicy(admission.Config{}).GetAccount("reader"), 0)
		_, err := io.ReadAll(conn)
		if actual := err == nil; actual != expected {
			t.Errorf("isAllowed is %t after the second read %q, expected %t", actual, secondRead, expected)
		}
	}
}
