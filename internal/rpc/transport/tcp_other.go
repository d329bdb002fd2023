//go:build !linux

package transport

import (
	"context"
	"net"
	"time"
)

// WaitForPacketLoss waits for the end of ctx, because only Linux reports retransmissions.
func WaitForPacketLoss(ctx context.Context, _ net.Conn, _ time.Duration) { <-ctx.Done() }
