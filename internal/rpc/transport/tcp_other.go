//go:build !linux

package transport

import (
	"net"
	"time"
)

// LimitUnacknowledgedTime does nothing, because only Linux has the socket option.
func LimitUnacknowledgedTime(net.Conn, time.Duration) error { return nil }
