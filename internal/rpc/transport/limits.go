package transport

import "time"

// Limits bounds the connections of one party together. No method blocks.
type Limits interface {
	// GetReadDelay runs before a Poller reads. A positive result pauses the connection.
	GetReadDelay() time.Duration
	// ResizeQueue reports a change in the bytes that wait for a slow receiver. It may
	// reject an increase, which closes the connection.
	ResizeQueue(addedBytes int) (isAllowed bool)
}

// SetLimits must precede Serve.
func (c *Conn) SetLimits(limits Limits) { c.limits = limits }

// transmitQueue passes the socket's queue to carrier, and fails if too much must wait.
// It requires flushMutex.
func (c *Conn) transmitQueue(carrier carrier) error {
	waitingBytes := carrier.transmit()
	if waitingBytes > c.protocol.MaxQueuedBytes || !c.reportQueue(waitingBytes) {
		return errStalled
	}
	return nil
}

// reportQueue tells limits how many bytes wait for the receiver. It requires flushMutex.
func (c *Conn) reportQueue(waitingBytes int) (isAllowed bool) {
	if c.limits == nil || waitingBytes == c.reportedBytes {
		return true
	}
	isAllowed = c.limits.ResizeQueue(waitingBytes - c.reportedBytes)
	if isAllowed {
		c.reportedBytes = waitingBytes
	}
	return isAllowed
}

// reportShrunkQueue is for a carrier that has sent or dropped bytes outside a Flush.
func (c *Conn) reportShrunkQueue(waitingBytes int) {
	c.flushMutex.Lock()
	defer c.flushMutex.Unlock()
	c.reportQueue(min(waitingBytes, c.reportedBytes))
}
