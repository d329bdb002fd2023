package api

import (
	"bytes"
	"fmt"
	"net/http"
	"sync/atomic"
)

const (
	// maxHeaderLines is about the number of fields that net/http allows within maxHeaderBytes over HTTP/2.
	maxHeaderLines = 512
	// memoryPerHeaderField is an entry of an http.Header, without its text.
	memoryPerHeaderField = 128
)

var errTooManyHeaderLines = fmt.Errorf("the headers have more than %d lines", maxHeaderLines)

// headerLineCounter bounds the fields that net/http parses over HTTP/1.1, before a handler can
// charge them. Short fields take 20 times their size.
type headerLineCounter struct {
	// isServing is set while a handler runs.
	isServing atomic.Bool
	lineCount atomic.Int64
}

func (c *headerLineCounter) addInput(data []byte) (isAllowed bool) {
	if c.isServing.Load() {
		return true
	}
	// data may include the start of a body, so its lines count only if net/http reads on without a handler.
	isAllowed = c.lineCount.Load() <= maxHeaderLines
	c.lineCount.Add(int64(bytes.Count(data, []byte("\n"))))
	return isAllowed
}

// exemptBody stops counting while a handler runs, until resume.
func (c *headerLineCounter) exemptBody() (resume func()) {
	c.isServing.Store(true)
	c.lineCount.Store(0)
	return func() { c.isServing.Store(false) }
}

// checkHeaders enforces maxHeaderBytes exactly. Over HTTP/1.1, net/http allows 4 KiB more.
func checkHeaders(w http.ResponseWriter, byteCount int) (isAllowed bool) {
	if byteCount > maxHeaderBytes {
		message := fmt.Sprintf("the headers have %d bytes, at most %d are allowed", byteCount, maxHeaderBytes)
		http.Error(w, message, http.StatusRequestHeaderFieldsTooLarge)
	}
	return byteCount <= maxHeaderBytes
}

func measureHeaders(r *http.Request) (byteCount, memoryBytes int) {
	fieldCount := 0
	byteCount = len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		fieldCount += len(values)
		for _, value := range values {
			byteCount += len(name) + len(": \r\n") + len(value)
		}
	}
	return byteCount, residentPerLiveByte * (byteCount + memoryPerHeaderField*fieldCount)
}
