package meshdirectory

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/endpoint"
	"github.com/wilhaven/qcmesh/internal/base/textfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Host is a machine that runs nodes. Hosts without a site form one site.
type Host struct{ Name, Site string }

var (
	siteSeparators = strings.NewReplacer("-", "", "_", "", ".", "")
	lineEndings    = strings.NewReplacer("\r\n", "\n", "\r", "\n")
)

// GetHost returns the host of address.
func GetHost(address topology.Address) Host {
	name, _, _ := net.SplitHostPort(address.API)
	return Host{Name: name, Site: address.Site}
}

func (h Host) isLoopback() bool { return net.ParseIP(h.getMachineName()).IsLoopback() }

func (h Host) validate() error {
	if _, err := endpoint.NormalizeHost(h.Name); err != nil {
		return err
	}
	if h.Site == "" {
		return nil
	}
	return certificate.ValidateName("site", h.Site)
}

// isSameMachine reports whether the valid name of h is a spelling of other's.
func (h Host) isSameMachine(other Host) bool {
	return h.getMachineName() == other.getMachineName()
}

func (h Host) getMachineName() string {
	name, _ := endpoint.NormalizeHost(h.Name)
	if name == "localhost" {
		return LoopbackHost
	}
	return name
}

// foldSiteName maps east-1, East_1 and EAST1 to one value.
func foldSiteName(site string) string { return siteSeparators.Replace(strings.ToLower(site)) }

// resolveHost validates a typed host, and returns it with the name under which
// known has the same machine, or else with its canonical name. Placement compares
// strings, so a second spelling would count as another failure domain.
func resolveHost(host Host, known []Host) (Host, error) {
	if err := host.validate(); err != nil {
		return host, err
	}
	isAbsolute := strings.HasSuffix(host.Name, ".") // The dot makes a resolver skip its search domains.
	if host.Name, _ = endpoint.NormalizeHost(host.Name); isAbsolute {
		host.Name += "."
	}
	if index := slices.IndexFunc(known, host.isSameMachine); index >= 0 {
		host.Name = known[index].Name
	}
	return host, checkSiteSpelling(host.Site, known)
}

func checkSiteSpelling(site string, known []Host) error {
	if slices.ContainsFunc(known, func(other Host) bool { return other.Site == site }) {
		return nil
	}
	for _, other := range known {
		if foldSiteName(other.Site) == foldSiteName(site) {
			return fmt.Errorf("site %q differs only in case or punctuation from site %q of host %s; use one spelling", site, other.Site, other.Name)
		}
	}
	return nil
}

// resolveNewHosts is resolveHost for the hosts of added nodes. A known host keeps its site.
func resolveNewHosts(hosts, known []Host) ([]Host, error) {
	resolved := make([]Host, len(hosts))
	for index, typed := range hosts {
		host, err := resolveHost(typed, known)
		if err != nil {
			return nil, err
		}
		if knownIndex := slices.IndexFunc(known, host.isSameMachine); knownIndex >= 0 && !slices.Contains(known, host) {
			site := known[knownIndex].Site
			if host.Site != "" && site != "" {
				return nil, fmt.Errorf("host %q has site %q, but its nodes are in site %q", host.Name, host.Site, site)
			}
			host.Site = cmp.Or(host.Site, site)
		}
		resolved[index] = host
	}
	return resolved, nil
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
	for index, line := range strings.Split(lineEndings.Replace(content), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		if len(fields) > 2 {
			return nil, fmt.Errorf("%s:%d: line has %d fields, expected \"host [site]\"", path, index+1, len(fields))
		}
		host, err := parseHostFields(fields, hosts)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, index+1, err)
		}
		if previous, found := lineNumbers[host.getMachineName()]; found {
			return nil, fmt.Errorf("%s:%d: host %q is already on line %d", path, index+1, fields[0], previous)
		}
		lineNumbers[host.getMachineName()] = index + 1
		hosts = append(hosts, host)
	}
	if len(hosts) == 0 {
		return nil, fmt.Errorf("%s: file has no host, expected one \"host [site]\" per line", path)
	}
	return hosts, nil
}

// parseHostFields parses one line that follows the earlier hosts.
func parseHostFields(fields []string, earlier []Host) (Host, error) {
	host, err := resolveHost(Host{Name: fields[0], Site: strings.Join(fields[1:], "")}, nil)
	switch {
	case err != nil:
		return host, err
	case slices.Contains([]string{"host", "hostname"}, host.Name) && strings.EqualFold(host.Site, "site"):
		return host, errors.New("line is a column header, expected \"host [site]\"; start it with #")
	}
	return host, checkSiteSpelling(host.Site, earlier)
}

func newLoopbackError(host, other Host) error {
	return fmt.Errorf("hosts %q and %q cannot be in one mesh, because only one is a loopback address", host.Name, other.Name)
}

// IsOnLoopback reports whether all nodes run on this machine.
func (m *Mesh) IsOnLoopback() bool { return GetHost(m.AddressBook.Nodes[0]).isLoopback() }
