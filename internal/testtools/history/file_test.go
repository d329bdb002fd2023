package history

import (
	"bytes"
	"reflect"
	"testing"
)

func encodeHistory(t testing.TB, history *History) []byte {
	var buffer bytes.Buffer
	if err := history.Write(&buffer); err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes()
}

func TestFileRoundTrip(t *testing.T) {
	expected := newHistory(acceptedX, refusedY)
	for round := range uint64(2 * operationsPerBlock) {
		expected.Operations = append(expected.Operations,
			Operation{1, 2, 3, round, 1, 4, 5, 6, 7, 8, KindProbe, Answer{1, 2, 3, 4, true, 5, 6, 7, 8, 9, 10, ForeignDigest}})
	}
	expected.Listings = []Listing{{1, 2, []ListedEvidence{newStoredProof(4)}}}
	actual, err := Read(bytes.NewReader(encodeHistory(t, expected)))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the history changed in a round trip (error: %v)", err)
	}
}

func TestReadRejectsDamagedFiles(t *testing.T) {
	complete := encodeHistory(t, newHistory(acceptedX, refusedY))
	damaged := [][]byte{
		bytes.Repeat(complete, 2),
		encodeHistory(t, newHistory(acceptedX.withCommittee(3))),
		encodeHistory(t, newHistory(sendRequest(0, 1, 0, 1<<11))),
	}
	for length := range complete {
		damaged = append(damaged, complete[:length])
	}
	for index, data := range damaged {
		if _, err := Read(bytes.NewReader(data)); err == nil {
			t.Errorf("file %d (%d bytes) was read without an error", index, len(data))
		}
	}
}

// FuzzRead requires that whatever Read accepts can be checked.
func FuzzRead(f *testing.F) {
	f.Add(encodeHistory(f, newHistory(acceptedX, refusedY)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if history, err := Read(bytes.NewReader(data)); err == nil {
			if _, err := Check([]*History{history}, Options{}); err != nil {
				t.Fatal(err)
			}
		}
	})
}
