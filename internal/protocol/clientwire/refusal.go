package clientwire

import (
	"errors"
	"fmt"
)

// ErrRefused is wrapped by the error of a connection that a verifier has no room for. The client may dial again later.
var ErrRefused = errors.New("the verifier refused the connection")

// refusalPrefix is neither a kind of VoteProtocol nor the start of a request ID that a client issues.
const refusalPrefix = 0

// AppendRefusal appends the only frame of a refused connection, in either protocol.
func AppendRefusal(buffer []byte, reason string) []byte {
	return append(append(buffer, refusalPrefix), reason...)
}

// ParseRefusal returns an error that wraps ErrRefused if frame is from AppendRefusal, and otherwise nil.
func ParseRefusal(frame []byte) error {
	if len(frame) == 0 || frame[0] != refusalPrefix {
		return nil
	}
	return fmt.Errorf("%w: %.300s", ErrRefused, frame[1:])
}
