package transport

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

const (
	defaultFrameTimeout = 10 * time.Second
	// frameProgressBytes of a larger frame restart its timeout, so that it can cross a slow network.
	frameProgressBytes = 128 << 10
)

var errInputDenied = errors.New("an incomplete frame exceeds the memory limit")

// Limits bounds the connections of one party together. No method blocks.
type Limits interface {
	// GetReadDelay runs before a Poller reads. A positive result pauses the connection.
	GetReadDelay() time.Duration
	// ResizeBuffers reports a change in the memory for an incomplete frame, or for output that waits
	// for a slow receiver. It may reject an increase, which closes the connection.
	ResizeBuffers(addedBytes int) (isAllowed bool)
}

// SetLimits must precede Serve.
func (c *Conn) SetLimits(limits Limits) { c.limits = limits }

// bufferCharge is the length of a buffer as Limits knows it.
type bufferCharge struct{ length int }

func (b *bufferCharge) resize(limits Limits, length int) (isAllowed bool) {
	isAllowed = limits == nil || length == b.length || limits.ResizeBuffers(maxCapacityFactor*(length-b.length))
	if isAllowed {
		b.length = length
	}
	return isAllowed
}

// transmitQueue passes the socket's queue to carrier, and fails if too much must wait.
// It requires flushMutex.
func (c *Conn) transmitQueue(carrier carrier) error {
	waitingBytes := carrier.transmit()
	if waitingBytes > c.protocol.MaxQueuedBytes || !c.outputCharge.resize(c.limits, waitingBytes) {
		return errStalled
	}
	return nil
}

// reportShrunkQueue is for a carrier that has sent or dropped bytes outside a Flush.
func (c *Conn) reportShrunkQueue(waitingBytes int) {
	c.flushMutex.Lock()
	defer c.flushMutex.Unlock()
	c.outputCharge.resize(c.limits, min(waitingBytes, c.outputCharge.length))
}

// retainInput charges what a read has left of a frame and of a TLS record, and sets the timeout
// for the rest. hasCompletedFrame means that the read ended an earlier frame.
func (c *Conn) retainInput(hasCompletedFrame bool) error {
	c.splitter.partial.compact(0)
	previousBytes, retainedBytes := c.inputCharge.length, len(c.splitter.partial.data)
	if c.socket.records.partialBytes > 0 {
		retainedBytes += maxRecordBytes // crypto/tls has a buffer for the whole record
	}
	if !c.inputCharge.resize(c.limits, retainedBytes) {
		return errInputDenied
	}
	progress := len(c.splitter.partial.data) / frameProgressBytes
	if retainedBytes == 0 {
		c.stopFrameTimer()
	} else if previousBytes == 0 || hasCompletedFrame || progress > c.frameProgress {
		c.restartFrameTimer()
	}
	c.frameProgress = progress
	return nil
}

func (c *Conn) restartFrameTimer() {
	timeout := cmp.Or(c.protocol.FrameTimeout, defaultFrameTimeout)
	if c.frameTimer != nil {
		c.frameTimer.Reset(timeout)
		return
	}
	c.frameTimer = time.AfterFunc(timeout, func() { _ = c.fail(fmt.Errorf("a frame is incomplete after %v", timeout)) })
}

func (c *Conn) stopFrameTimer() {
	if c.frameTimer != nil {
		c.frameTimer.Stop()
		c.frameTimer = nil
	}
}

func (c *Conn) releaseInput() {
	c.stopFrameTimer()
	c.splitter.partial.release()
	c.inputCharge.resize(c.limits, 0)
}
