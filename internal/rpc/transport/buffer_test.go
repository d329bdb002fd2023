package transport

import "testing"

func TestShortRemainderDoesNotRetainALargeBuffer(t *testing.T) {
	const sentBytes, remainder = 1 << 20, "the remainder"
	buffer := pooledBuffer{pooled: new([]byte)}
	buffer.appendBytes(append(make([]byte, sentBytes), remainder...))
	if offset := buffer.compact(1); offset != 1 {
		t.Fatalf("the offset in an almost full buffer is %d, expected 1", offset)
	}
	offset := buffer.compact(sentBytes)
	if actual := string(buffer.data[offset:]); actual != remainder || cap(buffer.data) > maxCapacityFactor*len(remainder) {
		t.Fatalf("the buffer has %q and capacity %d, expected %q and at most %d", actual, cap(buffer.data), remainder, maxCapacityFactor*len(remainder))
	}
}
