package deployment

import (
	"fmt"
	"net"
	"regexp"
	"strings"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/textfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Host is a machine that runs nodes. Hosts without a site form one site.
type Host struct{ Name, Site string }

var hostNamePattern = regexp.MustCompile(`^\w[\w-]{0,62}(\.\w[\w-]{0,62})*$`)

// GetHost returns the host of address.
func GetHost(address topology.Address) Host {
	name, _, _ := net.SplitHostPort(address.API)
	return Host{Name: name, Site: address.Site}
}

func (h Host) isLoopback() bool { return h.Name == "localhost" || net.ParseIP(h.Name).IsLoopback() }

func (h Host) validate() error {
	if net.ParseIP(h.Name) == nil && !hostNamePattern.MatchString(h.Name) {
		return fmt.Errorf("host %q is invalid, expected a DNS name or an IP address without a port", h.Name)
	}
	if h.Site == "" {
		return nil
	}
	return certificate.ValidateName("site", h.Site)
}

// ReadHosts reads a file with one "host [site]" per line. A # starts a comment.
func ReadHosts(path string) ([]Host, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	return parseHosts(path, string(content))
}

func parseHosts(path, content string) ([]Host, error) {
	var hosts []Host
	lineNumbers := map[string]int{}
	for index, line := range strings.Split(content, "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		if len(fields) > 2 {
			return nil, fmt.Errorf("%s:%d: line has %d fields, expected \"host [site]\"", path, index+1, len(fields))
		}
		host := Host{Name: fields[0], Site: strings.Join(fields[1:], "")}
		if err := host.validate(); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, index+1, err)
		}
		foldedName := strings.ToLower(host.Name)
		if previous, found := lineNumbers[foldedName]; found {
			return nil, fmt.Errorf("%s:%d: host %q is already on line %d", path, index+1, host.Name, previous)
		}
		lineNumbers[foldedName] = index + 1
		hosts = append(hosts, host)
	}
	if len(hosts) == 0 {
		return nil, fmt.Errorf("%s: file has no host, expected one \"host [site]\" per line", path)
	}
	return hosts, nil
}
