package api

import (
	"fmt"
	"net/http"
)

// limitHeaders enforces maxHeaderBytes exactly. Over HTTP/1.1, net/http allows 4 KiB more.
func limitHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		byteCount := len(r.RequestURI) + len(r.Host)
		for name, values := range r.Header {
			for _, value := range values {
				byteCount += len(name) + len(": \r\n") + len(value)
			}
		}
		if byteCount > maxHeaderBytes {
			message := fmt.Sprintf("the headers have %d bytes, at most %d are allowed", byteCount, maxHeaderBytes)
			http.Error(w, message, http.StatusRequestHeaderFieldsTooLarge)
			return
		}
		next.ServeHTTP(w, r)
	})
}
