package endpoint

import (
	"net/netip"
	"strings"
)

// ParseLoopbackHost accepts localhost and loopback IP addresses. It uses no resolver, whose answer could be any address.
func ParseLoopbackHost(host string) (ip netip.Addr, isLoopback bool) {
	if strings.EqualFold(host, "localhost") {
		host = "127.0.0.1"
	}
	ip, err := netip.ParseAddr(host)
	return ip, err == nil && ip.IsLoopback()
}
