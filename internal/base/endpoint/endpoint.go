// Package endpoint checks the host names and host:port endpoints that users type.
package endpoint

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

const maxHostLength = 253

var (
	dnsNamePattern = regexp.MustCompile(`^\w[\w-]{0,62}(\.\w[\w-]{0,62})*$`)
	// No DNS name ends in a number. Resolvers read 10.0.0.010 or 127.1 in different ways.
	numericSuffixPattern = regexp.MustCompile(`(^|\.)\d+$`)
)

// NormalizeHost returns the canonical form of a DNS name or an IP address, so
// that two spellings of one host compare equal.
func NormalizeHost(host string) (string, error) {
	if address, err := netip.ParseAddr(host); err == nil {
		address = address.Unmap()
		if address.IsUnspecified() || address.IsMulticast() || address.Zone() != "" {
			return "", fmt.Errorf("host %q is invalid, expected a unicast IP address without a zone", host)
		}
		return address.String(), nil
	}
	name := strings.TrimSuffix(host, ".")
	if len(name) > maxHostLength || !dnsNamePattern.MatchString(name) {
		return "", fmt.Errorf("host %.300q is invalid, expected a DNS name or an IP address without a port", host)
	}
	if numericSuffixPattern.MatchString(name) {
		return "", fmt.Errorf("host %q is invalid, expected four numbers from 0 to 255 without leading zeros", host)
	}
	return strings.ToLower(name), nil
}

// Validate checks that text has the form host:port.
func Validate(text string) error {
	host, port, err := net.SplitHostPort(text)
	if err != nil || strings.Contains(text, "/") {
		return fmt.Errorf("%.300q is invalid, expected host:port without a scheme or path, such as verifier.example:7000", text)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("%.300q has port %.20q, expected 1 to 65535", text, port)
	}
	_, err = NormalizeHost(host)
	return err
}

// ValidateList checks that endpoints is not empty, and each element with Validate.
func ValidateList(endpoints []string) error {
	if len(endpoints) == 0 {
		return errors.New("endpoints is empty, expected at least one host:port")
	}
	for index, text := range endpoints {
		if err := Validate(text); err != nil {
			return fmt.Errorf("endpoints[%d]: %w", index, err)
		}
	}
	return nil
}
