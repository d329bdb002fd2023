//go:build !linux

package transport

import "net"

func isClosedByPeer(net.Conn) bool { return false }
