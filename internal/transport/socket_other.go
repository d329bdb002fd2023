//go:build !linux

package transport

import "syscall"

// Verifiers run on Linux. The client also builds elsewhere, where the drain
// goroutine does every write.

func setAcknowledgementTimeout(syscall.RawConn) {}

func writeWithoutBlocking(syscall.RawConn, []byte) int { return 0 }
