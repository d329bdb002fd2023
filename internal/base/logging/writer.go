// Package logging provides a verifier's log. Logging never blocks and never fails,
// whatever happens to the log's reader or disk, and no message can flood the log.
package logging

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

// maxQueuedBytes holds several thousand lines.
const maxQueuedBytes = 1 << 20

// Writer passes lines to an output on another goroutine. It drops lines while the
// output fails or is maxQueuedBytes behind, and logs their number once it works again.
// It is safe for concurrent use.
type Writer struct {
	output io.Writer

	mutex        sync.Mutex
	queue        [][]byte
	queuedBytes  int
	droppedCount int
	// drained is nil if no goroutine is draining the queue, and is closed when it ends.
	drained chan struct{}

	// isLineOpen is set if a failed write left part of a line. Only drainQueue uses it.
	isLineOpen bool
}

// NewWriter returns a Writer for output.
func NewWriter(output io.Writer) *Writer { return &Writer{output: output} }

// Write queues or drops one line. It always succeeds.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedBytes {
		w.droppedCount++
		return len(line), nil
	}
	w.queue, w.queuedBytes = append(w.queue, bytes.Clone(line)), w.queuedBytes+len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return len(line), nil
}

// Flush waits until the queue is empty or timeout has passed.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}

func (w *Writer) drainQueue() {
	lostCount := 0
	for {
		lines, droppedCount := w.takeLines(lostCount)
		if len(lines) == 0 {
			return
		}
		lostCount = 0
		if droppedCount > 0 && !w.writeLine(formatDropNotice(droppedCount)) {
			lostCount = droppedCount
		}
		for _, line := range lines {
			if !w.writeLine(line) {
				lostCount++
			}
		}
	}
}

// takeLines adds lostCount to the dropped lines, and empties the queue. If the queue
// is already empty, it ends the draining and keeps the count for the next line.
func (w *Writer) takeLines(lostCount int) (lines [][]byte, droppedCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.droppedCount += lostCount
	if len(w.queue) == 0 {
		close(w.drained)
		w.drained = nil
		return nil, 0
	}
	lines, droppedCount = w.queue, w.droppedCount
	w.queue, w.queuedBytes, w.droppedCount = nil, 0, 0
	return lines, droppedCount
}

func (w *Writer) writeLine(line []byte) (isWritten bool) {
	if w.isLineOpen {
		line = append([]byte{'\n'}, line...)
	}
	count, err := w.output.Write(line)
	if count > 0 {
		w.isLineOpen = line[count-1] != '\n'
	}
	return err == nil
}

func formatDropNotice(droppedCount int) []byte {
	var notice bytes.Buffer
	slog.New(slog.NewJSONHandler(&notice, nil)).Warn("dropped log lines while the log's output was blocked or failing", "count", droppedCount)
	return notice.Bytes()
}
