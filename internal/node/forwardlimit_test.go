package node

import "testing"

func TestOneClientCannotUseAllForwardingCapacity(t *testing.T) {
	var limit forwardLimit
	count := 0
	for ; count <= maxForwardedRequests && limit.acquire("greedy"); count++ {
	}
	if count != maxForwardedRequests/2 || !limit.acquire("other") {
		t.Fatalf("one client got %d of %d requests, expected half and room for another client", count, maxForwardedRequests)
	}
	if limit.release("greedy"); !limit.acquire("greedy") {
		t.Fatal("a released request was not available again")
	}
}
