package transport_test

import (
	"crypto/tls"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestFailedConnectionsDoNotDelayAFrame(t *testing.T) {
	const failedCount, maxClosesPerPass = 40, 4
	server := startPollerServer(t)
	working := server.dial()
	defer working.Close()
	var failing []*tls.Conn
	for range failedCount {
		failing = append(failing, server.dial())
	}
	for _, conn := range failing {
		conn.Close()
	}
	server.write(working, encodeFrame(nil))
	server.takePayloads(1)
	if server.closeCount > failedCount/2 {
		t.Fatalf("%d of %d connections were closed before or with the frame, expected at most %d per pass", server.closeCount, failedCount, maxClosesPerPass)
	}
	for server.closeCount < failedCount {
		server.Poll(time.Time{})
	}
}

// Linux closes an idle connection at the first probe after TCP_USER_TIMEOUT, whatever TCP_KEEPCNT is.
func TestIdleConnectionOutlastsLostKeepAliveProbes(t *testing.T) {
	const minProbeCount = 4
	server := startPollerServer(t)
	defer server.dial().Close()
	descriptors := server.ListDescriptors()
	getOption := func(option int, unit time.Duration) time.Duration {
		return time.Duration(requireValue(unix.GetsockoptInt(descriptors[0], unix.IPPROTO_TCP, option))) * unit
	}
	probingTime := getOption(unix.TCP_USER_TIMEOUT, time.Millisecond) - getOption(unix.TCP_KEEPIDLE, time.Second)
	if probeCount := probingTime / getOption(unix.TCP_KEEPINTVL, time.Second); probeCount < minProbeCount {
		t.Errorf("the connection closes after %d lost probes, expected at least %d", probeCount, minProbeCount)
	}
}
