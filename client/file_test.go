package client_test

import (
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestParseCertificateReadsEachEncodingOrNamesIt(t *testing.T) {
	expected := signUnregistered()
	text := strings.ReplaceAll(protojson.Format(apiconvert.CertificateToProto(expected)), "\n", "\r\n")
	encodeUTF16 := func(order unicode.Endianness, mark unicode.BOMPolicy) string {
		encoded, err := unicode.UTF16(order, mark).NewEncoder().String(text)
		meshtest.RequireNoError(t, err)
		return encoded
	}
	for name, content := range map[string]string{
		"CRLF": text, "byte order mark": "\uFEFF" + text, "request": `{"certificate": ` + text + "}",
		"UTF-16LE": encodeUTF16(unicode.LittleEndian, unicode.UseBOM), "UTF-16BE": encodeUTF16(unicode.BigEndian, unicode.UseBOM),
	} {
		parsed, err := client.ParseCertificate([]byte(content))
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "parsed "+name, parsed, expected)
		read, err := client.ReadCertificate(meshtest.WriteFile(t, "certificate.json", content))
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "read "+name, read, expected)
	}
	for content, cause := range map[string]string{
		encodeUTF16(unicode.LittleEndian, unicode.IgnoreBOM): "UTF-16 with a byte order mark",
		"```json\n" + text + "\n```":                         "code fences",
		"// release 7\n" + text:                              "comments",
	} {
		if _, err := client.ParseCertificate([]byte(content)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("error is %v, expected one that names %s", err, cause)
		}
	}
}
