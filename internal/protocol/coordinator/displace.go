package coordinator

import "slices"

// displaceRequest makes room for a client's only request for a key that has reached maxPerKey. It holds a request of
// a client with several, and reports whether it found one. Otherwise a few identities could keep all others from the key.
func (c *Coordinator) displaceRequest(waiting keyAndClient) bool {
	r := &c.queue
	if r.repeats[waiting] > 0 || r.surpluses[waiting.key] == 0 {
		return false
	}
	isSurplus := func(o *operation) bool {
		p := &o.permit
		return p.key == waiting.key && p.isRepeat && !p.isKeyReleased && r.repeats[p.keyAndClient] > 1
	}
	o := r.removeRepeat(isSurplus)
	if o == nil {
		index := slices.IndexFunc(c.dispatched, isSurplus)
		if index < 0 {
			return false // They are all in a signature check.
		}
		o = c.dispatched[index]
	}
	c.shedOperation(o, limitKey)
	return true
}

// removeRepeat removes and returns a queued repeat that matches, or returns nil. It skips the first one, so the schedule stays valid.
func (r *requestQueue) removeRepeat(matches func(*operation) bool) *operation {
	for previous := r.repeatQueue.head; previous != nil && previous.next != nil; previous = previous.next {
		if o := previous.next; matches(o) {
			if previous.next, o.next = o.next, nil; previous.next == nil {
				r.repeatQueue.tail = previous
			}
			r.queuedCount--
			return o
		}
	}
	return nil
}
