package api

import (
	"fmt"
	"net/http"
)

// checkHeaders enforces maxHeaderBytes exactly. Over HTTP/1.1, net/http allows 4 KiB more.
func checkHeaders(w http.ResponseWriter, byteCount int) (isAllowed bool) {
	if byteCount > maxHeaderBytes {
		message := fmt.Sprintf("the headers have %d bytes, at most %d are allowed", byteCount, maxHeaderBytes)
		http.Error(w, message, http.StatusRequestHeaderFieldsTooLarge)
	}
	return byteCount <= maxHeaderBytes
}

func countHeaderBytes(r *http.Request) int {
	byteCount := len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			byteCount += len(name) + len(": \r\n") + len(value)
		}
	}
	return byteCount
}
