package coordinator

import (
	"fmt"
	"testing"
)

func TestKnownIssueTwelveIdentitiesExhaustAKey(t *testing.T) {
	queue := newTestQueue()
	for identity := range 12 {
		for range maxPerKeyAndClient {
			admitRequest(&queue, 0, fmt.Sprint("client-", identity))
		}
	}
	if admitRequest(&queue, 0, "another") != nil {
		t.Error("another identity is admitted; remove this known issue from README.md, and invert its test")
	}
}
