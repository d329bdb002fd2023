package api

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// commonRequests are written as common JSON libraries write them.
var commonRequests = []string{
	`{"certificate":{"committee":"a/b","epoch":"1","round":"18446744073709551615","headDigest":"+/8=","signatures":[{"publicKey":"AA==","signature":"AAAA"},{}]},"includeReceipt":true}`,
	`{"certificate": {"signatures": [{"signature": "", "public_key": "AQID"}], "round": 0, "epoch": 7, "head_digest": "AQ=="}, "include_receipt": false}`,
	"{\r\n\t\"certificate\" : {\r\n\t\t\"round\" : 5\r\n\t}\r\n}\r\n",
	`{"certificate":{"committee":"a\/b","headDigest":"\u002B\/8="}}`, // the escapes of PHP and .NET
	`{}`,
}

// edgeValues replace each value of a request in turn.
var edgeValues = []string{
	`null`, `true`, `[]`, `{}`, `[{}]`, `[null]`, `[1]`, `""`, `0`, `-0`, `-1`, `01`, `"01"`, `"+1"`, `" 1"`, `"1 "`, `1.0`, `1.5`, `1e2`, `"1e2"`, `"1_0"`,
	`18446744073709551616`, `"\u0031"`, `"\"1\""`, `"true"`, `"-_8="`, `"AQ"`, `"AR=="`, `"AQ==\n"`, `"AQ\r\n==\r\n"`, `"AQ==AQ=="`,
	`"\ud800"`, `"\ud800\u0041"`, `"\ud83d\ude00"`, `"\udc00abcdef"`, `"\ufffd"`, `"\u0000"`, "\"\xff\"", "\"\x00\"", "\"\x7f\"", `"é"`, `"\x"`, `"[{"`, `"\\"`,
}

func FuzzParseCommonRequest(f *testing.F) {
	for _, request := range commonRequests {
		f.Add([]byte(request))
		f.Add([]byte(request + "{}"))
		f.Add([]byte(request[:len(request)/2]))
	}
	for _, template := range []string{
		`?`, `{?:1}`, `{"certificate":?}`, `{"includeReceipt":?}`, `{"includeReceipt":true,"include_receipt":?}`,
		`{"certificate":{"committee":?}}`, `{"certificate":{"epoch":?}}`, `{"certificate":{"round":1,"round":?}}`, `{"certificate":{"Round":?}}`,
		`{"certificate":{"headDigest":?}}`, `{"certificate":{"signatures":?}}`, `{"certificate":{"signatures":[?,{}]}}`,
		`{"certificate":{"signatures":[{"publicKey":?}]}}`, `{"certificate":{"signatures":[{"signature":?,"x":1}]}}`,
	} {
		for _, value := range edgeValues {
			f.Add([]byte(strings.Replace(template, "?", value, 1)))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var actual, expected qcmeshv1.VerifyRequest
		actualErr := strictJSON("").Unmarshal(data, &actual)
		expectedErr := protojson.Unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), &expected)
		if (actualErr == nil) != (expectedErr == nil) || !proto.Equal(&actual, &expected) {
			t.Fatalf("%q gives %v and error %v, expected %v and error %v", data, &actual, actualErr, &expected, expectedErr)
		}
	})
}

func TestCommonRequestsNeedNoProtojson(t *testing.T) {
	full := new(qcmeshv1.VerifyRequest)
	setEveryField(full.ProtoReflect())
	for _, request := range append(commonRequests, protojson.Format(full), string(marshalRequest(t, certificate.MaxSignatures))) {
		if !parseCommonRequest([]byte(request), new(qcmeshv1.VerifyRequest)) {
			t.Errorf("parseCommonRequest left %s to protojson", request)
		}
	}
}

func FuzzAppendVerifyResponse(f *testing.F) {
	full := new(qcmeshv1.VerifyResponse)
	setEveryField(full.ProtoReflect())
	for _, response := range []*qcmeshv1.VerifyResponse{{}, full, {Verdict: -1, Reason: 99, Weight: 1<<32 - 1, Signers: []*qcmeshv1.Signer{{Status: 99}}}} {
		encoded, err := proto.Marshal(response)
		if err != nil {
			f.Fatal(err)
		}
		for _, text := range []string{"", "<a&b>", `"`, `\`, "\n\x00\x7f", "Zürich\u2028", "\xff"} {
			f.Add(encoded, text)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte, text string) {
		response := new(qcmeshv1.VerifyResponse)
		if proto.Unmarshal(encoded, response) == nil {
			response.Message = text // protobuf cannot carry invalid UTF-8
			checkResponseJSON(t, response)
		}
	})
}

func TestVerifyResponseHasEveryField(t *testing.T) {
	response := new(qcmeshv1.VerifyResponse)
	setEveryField(response.ProtoReflect())
	checkResponseJSON(t, response)
}

// checkResponseJSON expects the bytes of protojson, apart from its deliberately unstable spaces.
func checkResponseJSON(t *testing.T, response *qcmeshv1.VerifyResponse) {
	t.Helper()
	actual, actualErr := strictJSON("").Marshal(response)
	expected, expectedErr := jsonOutput.Marshal(response)
	if (actualErr == nil) != (expectedErr == nil) || actualErr == nil && compactJSON(t, actual) != compactJSON(t, expected) {
		t.Fatalf("output is %s with error %v, expected %s with error %v", actual, actualErr, expected, expectedErr)
	}
}

func compactJSON(t *testing.T, data []byte) string {
	t.Helper()
	var compact bytes.Buffer
	if err := json.Compact(&compact, data); err != nil {
		t.Fatalf("%s: %v", data, err)
	}
	return compact.String()
}

// setEveryField gives each field a value that depends on its number, and each list two elements.
func setEveryField(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if !field.IsList() {
			message.Set(field, buildFieldValue(field, message.NewField(field)))
			continue
		}
		for list := message.Mutable(field).List(); list.Len() < 2; {
			list.Append(buildFieldValue(field, list.NewElement()))
		}
	}
}

func buildFieldValue(field protoreflect.FieldDescriptor, zero protoreflect.Value) protoreflect.Value {
	number := field.Number()
	if field.Message() != nil {
		setEveryField(zero.Message())
		return zero
	}
	return protoreflect.ValueOf(map[protoreflect.Kind]any{
		protoreflect.BoolKind: true, protoreflect.EnumKind: protoreflect.EnumNumber(number),
		protoreflect.Uint32Kind: uint32(number), protoreflect.Uint64Kind: uint64(number), protoreflect.Int64Kind: int64(number),
		protoreflect.StringKind: string(field.Name()), protoreflect.BytesKind: []byte(field.Name()),
	}[field.Kind()])
}

func marshalRequest(t testing.TB, signatureCount int) []byte {
	signed := &certificate.Certificate{Key: certificate.Key{Committee: "payments", Epoch: 1, Round: 1}, Signatures: make([]certificate.Signature, signatureCount)}
	data, err := protojson.Marshal(&qcmeshv1.VerifyRequest{Certificate: apiconvert.CertificateToProto(signed)})
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// BenchmarkJSON times the messages of a certificate with 7 signatures.
func BenchmarkJSON(b *testing.B) {
	request := marshalRequest(b, 7)
	response := apiconvert.ResultToProto(&certificate.Result{Verdict: certificate.VerdictAccept, Signers: make([]certificate.SignerResult, 7)})
	buffer := make([]byte, 0, 4<<10)
	for name, run := range map[string]func() error{
		"request/protojson":  func() error { return protojson.Unmarshal(request, new(qcmeshv1.VerifyRequest)) },
		"request/codec":      func() error { return strictJSON("").Unmarshal(request, new(qcmeshv1.VerifyRequest)) },
		"response/protojson": func() error { _, err := jsonOutput.MarshalAppend(buffer, response); return err },
		"response/codec":     func() error { _, err := strictJSON("").MarshalAppend(buffer, response); return err },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := run(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
