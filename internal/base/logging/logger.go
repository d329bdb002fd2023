package logging

import (
	"context"
	"io"
	"log"
	"log/slog"
	"strings"
	"sync"
	"time"
)

// A message is logged at most maxRepeats times per repeatWindow.
const (
	maxRepeats   = 20
	repeatWindow = 10 * time.Second
)

// NewLogger returns a logger of JSON lines that limits the rate of each message. The
// first line after a gap has the attribute suppressedCount. Messages must be constants,
// because the logger keeps a counter for each; variable text belongs in attributes.
func NewLogger(output io.Writer, level slog.Leveler) *slog.Logger {
	return slog.New(limitingHandler{slog.NewJSONHandler(output, &slog.HandlerOptions{Level: level}), new(sync.Map)})
}

type limitingHandler struct {
	slog.Handler
	counters *sync.Map // message to *repeatCounter
}

func (h limitingHandler) Handle(ctx context.Context, record slog.Record) error {
	counter, _ := h.counters.LoadOrStore(record.Message, new(repeatCounter))
	isAdmitted, suppressedCount := counter.(*repeatCounter).admitRecord(record.Time)
	if !isAdmitted {
		return nil
	}
	if suppressedCount > 0 {
		record = record.Clone()
		record.AddAttrs(slog.Int("suppressedCount", suppressedCount))
	}
	return h.Handler.Handle(ctx, record)
}

func (h limitingHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return limitingHandler{h.Handler.WithAttrs(attributes), h.counters}
}

func (h limitingHandler) WithGroup(name string) slog.Handler {
	return limitingHandler{h.Handler.WithGroup(name), h.counters}
}

// repeatCounter counts one message's records in the current window.
type repeatCounter struct {
	mutex       sync.Mutex
	windowStart time.Time
	count       int
}

// admitRecord counts a record. For the first of a window, it also returns how many
// the previous window suppressed.
func (c *repeatCounter) admitRecord(now time.Time) (isAdmitted bool, suppressedCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.Sub(c.windowStart) >= repeatWindow {
		suppressedCount = max(c.count-maxRepeats, 0)
		c.windowStart, c.count = now, 0
	}
	c.count++
	return c.count <= maxRepeats, suppressedCount
}

// NewErrorLog adapts logger for libraries that log free text, such as net/http. Each
// line becomes the attribute "error" of a warning with the constant message.
func NewErrorLog(logger *slog.Logger, message string) *log.Logger {
	return log.New(errorLogWriter{logger, message}, "", 0)
}

type errorLogWriter struct {
	logger  *slog.Logger
	message string
}

func (w errorLogWriter) Write(line []byte) (int, error) {
	text := strings.TrimSpace(string(line))
	// A panic has its own message, so that a flood of failed handshakes cannot suppress it.
	if strings.Contains(text, "panic serving") {
		w.logger.Error("a request caused a panic", "error", text)
	} else {
		w.logger.Warn(w.message, "error", text)
	}
	return len(line), nil
}
