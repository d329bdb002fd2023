package wire

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
)

// fillValue gives each field of value a different content, so that a field which
// Code omits does not survive a round trip.
func fillValue(value reflect.Value, counter *uint64) {
	*counter++
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			fillValue(value.Field(index), counter)
		}
		if sample, isRecord := value.Addr().Interface().(*record.Record); isRecord {
			for index := range sample.Marks {
				sample.Marks[index].IsVoid, sample.VoidMarks[index].IsVoid = false, true
			}
			sample.SignerSets = map[certificate.Digest][]bitset.Set{sample.Marks[0].Digest: {1, 2}, sample.VoidMarks[1].Digest: {3, 4}}
		}
		if stored, isStored := value.Addr().Interface().(*record.Stored); isStored {
			stored.IsUnverified = false // An unverified value has only one statement set.
		}
		if set, ok := value.Addr().Interface().(*record.StatementSet); ok {
			set.Signatures = bytes.Repeat([]byte{byte(*counter)}, 64*set.Members.Count())
		}
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		fallthrough
	case reflect.Array:
		for index := range value.Len() {
			fillValue(value.Index(index), counter)
		}
	case reflect.Map: // only Record.SignerSets, whose keys depend on the other fields
	case reflect.Bool:
		value.SetBool(true)
	case reflect.String:
		value.SetString(fmt.Sprint(*counter))
	default:
		value.SetUint(*counter)
	}
}

func buildSamples() (samples []Message) {
	for _, construct := range constructors[1:] {
		message := construct()
		fillValue(reflect.ValueOf(message).Elem(), new(uint64))
		samples = append(samples, message)
	}
	return samples
}

func encodeMessage(message Message) []byte { return Append(new(codec.Coder), nil, message) }

func TestPeekMergeKeyAgreesWithDecoding(t *testing.T) {
	for _, message := range buildSamples() {
		merge, expected := message.(*Merge)
		encoded := encodeMessage(message)
		if key, isMerge := PeekMergeKey(encoded); isMerge != expected || isMerge && key != merge.Key {
			t.Errorf("PeekMergeKey of %T %[1]v returned %v, %t", message, key, isMerge)
		}
		for length := range encoded {
			PeekMergeKey(encoded[:length]) // must not panic
		}
	}
}

func TestEveryFieldSurvivesRoundTrip(t *testing.T) {
	for _, message := range buildSamples() {
		if decoded, err := Decode(new(codec.Coder), encodeMessage(message)); err != nil || !reflect.DeepEqual(decoded, message) {
			t.Errorf("%T %[1]v became %v, with error %v", message, decoded, err)
		}
	}
}

func TestDecodeRejectsTruncatedAndUnknownMessages(t *testing.T) {
	invalid := [][]byte{{0}, {byte(len(constructors))}, append([]byte{byte(kindSuperseded), 10}, make([]byte, 80)...)}
	for _, message := range buildSamples() {
		encoded := encodeMessage(message)
		for length := range encoded {
			invalid = append(invalid, encoded[:length])
		}
	}
	for _, data := range invalid {
		if _, err := Decode(new(codec.Coder), data); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("Decode(%x) returned %v, expected ErrMalformed", data, err)
		}
	}
}

func TestEncodingChangesOnlyWithProtocolVersion(t *testing.T) {
	const expected = "qcmesh-peer/11 2344f72cd3ce1f31421d01dcd0374d7d"
	hash := sha256.New()
	for _, message := range buildSamples() {
		hash.Write(encodeMessage(message))
	}
	if actual := fmt.Sprintf("%s %.16x", Protocol, hash.Sum(nil)); actual != expected {
		t.Errorf("protocol and hash of the samples are %q, expected %q", actual, expected)
	}
}

func FuzzDecode(f *testing.F) {
	for _, message := range buildSamples() {
		f.Add(encodeMessage(message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := Decode(new(codec.Coder), data)
		if errors.Is(err, codec.ErrMalformed) {
			return
		}
		if second, err := Decode(new(codec.Coder), encodeMessage(first)); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%+v became %+v, with error %v", first, second, err)
		}
	})
}
