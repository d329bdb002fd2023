package reuse

import (
	"slices"
	"testing"
)

func TestTrimReleasesOnlyOversizedBuffers(t *testing.T) {
	for name, test := range map[string]struct {
		capacity, usedCount int
		isReleased          bool
	}{
		"small":     {smallBytes, 1, false},
		"well used": {1 << 20, 1 << 18, false},
		"oversized": {1 << 20, 1 << 10, true},
	} {
		buffer := append(make([]byte, 0, test.capacity), 7)
		for range 100 * meanOversizedUses {
			buffer = Trim(buffer, test.usedCount)
		}
		if isReleased := cap(buffer) < test.capacity; isReleased != test.isReleased || !slices.Equal(buffer, []byte{7}) {
			t.Errorf("%s: got %v and isReleased %t, expected [7] and %t", name, buffer, isReleased, test.isReleased)
		}
	}
}
