package codec_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// layout adapts a function to codec.Value.
type layout func(*codec.Coder)

func (l layout) Code(c *codec.Coder) { l(c) }

// publicValues has one of each public type, which together use every primitive.
type publicValues struct {
	certificate certificate.Certificate
	evidence    certificate.Evidence
	result      certificate.Result
}

func (v *publicValues) Code(c *codec.Coder) {
	codec.Certificate(&v.certificate, c)
	codec.Evidence(&v.evidence, c)
	codec.Result(&v.result, c)
}

var (
	sampleKey = certificate.Key{Committee: "usd", Epoch: 1, Round: 300}
	sample    = publicValues{
		certificate.Certificate{Key: sampleKey, HeadDigest: certificate.Digest{1}, Signatures: []certificate.Signature{{PublicKey: certificate.PublicKey{2}, Signature: [64]byte{3}}}},
		certificate.Evidence{Mesh: "local", PublicKey: certificate.PublicKey{4}, Key: sampleKey, Statements: [2]certificate.Statement{
			{HeadDigest: certificate.Digest{5}, Signature: [64]byte{6}}, {HeadDigest: certificate.Digest{7}, Signature: [64]byte{8}},
		}},
		certificate.Result{
			Verdict: certificate.VerdictRefuse, Reason: certificate.ReasonQuorumLost, Weight: 6, Threshold: 7,
			Signers:                 []certificate.SignerResult{{ID: "bank", Status: certificate.SignerStatusSharedLineage, SharedAncestor: "image"}},
			PossiblyAcceptedDigests: []certificate.Digest{{9}}, HistoryIncomplete: true, RetryAfter: time.Second,
		},
	}
)

func TestDecodeInvertsAppendAndRejectsEveryPrefix(t *testing.T) {
	encoded := codec.Append(nil, &sample)
	var decoded publicValues
	if err := codec.Decode(encoded, &decoded); err != nil || !reflect.DeepEqual(decoded, sample) {
		t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, sample)
	}
	for length := range encoded {
		if err := codec.Decode(encoded[:length], &decoded); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("a prefix of %d bytes gives %v, expected ErrMalformed", length, err)
		}
	}
}

// Evidence is on every disk and in the registry log's hash chain.
func TestEvidenceFormatNeverChanges(t *testing.T) {
	padArray := func(firstByte string, length int) string { return firstByte + strings.Repeat("00", length-1) }
	expected := "056c6f63616c" + padArray("04", 32) + "03757364" + "01" + "ac02" +
		padArray("05", 32) + padArray("06", 64) + padArray("07", 32) + padArray("08", 64)
	encoded := codec.Append(nil, layout(func(c *codec.Coder) { codec.Evidence(&sample.evidence, c) }))
	if hex.EncodeToString(encoded) != expected {
		t.Errorf("encoding is %x, expected %s", encoded, expected)
	}
}

func TestDecodeRejectsMalformedFields(t *testing.T) {
	const maxUint64 = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"
	for name, test := range map[string]struct {
		data   string
		layout layout
	}{
		"uint8 overflow":  {"\x80\x02", func(c *codec.Coder) { codec.Uint(c, new(uint8)) }},
		"uint64 overflow": {"\xff" + maxUint64, func(c *codec.Coder) { codec.Uint(c, new(uint64)) }},
		"short Uint64":    {"1234567", func(c *codec.Coder) { codec.Uint64(c, new(uint64)) }},
		"Boolean of 2":    {"\x02", func(c *codec.Coder) { c.Bool(new(bool)) }},
		"trailing byte":   {"\x01\x00", func(c *codec.Coder) { c.Bool(new(bool)) }},
		"negative length": {maxUint64, func(c *codec.Coder) { c.Bytes(new([]byte)) }},
		"false count":     {"\xff\xff\xff\xff\xff\x01", func(c *codec.Coder) { codec.Slice(c, new([]certificate.Digest), codec.Digest) }},
	} {
		if err := codec.Decode([]byte(test.data), test.layout); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s gives %v, expected ErrMalformed", name, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(codec.Append(nil, &sample))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second publicValues
		if codec.Decode(data, &first) != nil {
			return
		}
		encoded := codec.Append(nil, &first)
		if err := codec.Decode(encoded, &second); err != nil || !bytes.Equal(codec.Append(nil, &second), encoded) {
			t.Errorf("%+v became %+v, with error %v", first, second, err)
		}
	})
}
