package dial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	// refreshDelay is how long after a lookup's start a dial prefers its result to the known addresses.
	refreshDelay = 50 * time.Millisecond
	// moveCheckInterval separates the lookups of one name that stalled connections cause.
	moveCheckInterval = 5 * time.Second
	// lookupTimeout only ends a lookup that hangs. The resolver's own timeouts are shorter.
	lookupTimeout = 2 * time.Minute
	// maxHostCount bounds the memory for the names that a faulty verifier can report.
	maxHostCount = 1 << 14
)

// processCache is shared like the resolver itself, so all clients of a process need one lookup per host.
var processCache = newHostCache(func(ctx context.Context, name string) ([]string, error) {
	addresses, err := net.DefaultResolver.LookupHost(ctx, name)
	if err != nil {
		if cause := checkResolverDescriptors(); cause != nil {
			err = fmt.Errorf("%w: %w", err, cause)
		}
	}
	return addresses, err
})

// checkResolverDescriptors returns an error unless the process can open two file descriptors. A resolver needs
// that many for its A and AAAA queries, and reports an unknown host if only the query without an answer gets one.
func checkResolverDescriptors() error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	return errors.Join(reader.Close(), writer.Close())
}

// WaitForFirstLookup returns when the process has looked up the host of endpoint once, with or without
// success, or when ctx ends. Call it before starting a timeout that is meant for the other end.
func WaitForFirstLookup(ctx context.Context, endpoint string) {
	name, _, _ := net.SplitHostPort(endpoint)
	processCache.waitForFirstLookup(ctx, name)
}

// AddFallback reports that the host of endpoint has authenticated itself from source.
// Dials use that address only if the name servers fail and have never given one.
func AddFallback(endpoint string, source net.Addr) {
	name, _, _ := net.SplitHostPort(endpoint)
	address, _, _ := net.SplitHostPort(source.String())
	processCache.addFallback(name, address)
}

// hostCache is safe for concurrent use.
type hostCache struct {
	lookUpHost func(ctx context.Context, name string) ([]string, error)

	mutex sync.Mutex
	hosts map[string]*host
}

type host struct {
	// addresses are in dial order. The slice is replaced, and never modified.
	addresses []string
	fallback  string
	// pending is the running lookup, and last the one that ended most recently.
	pending, last *lookup
}

// lookup has its addresses and err when done is closed.
type lookup struct {
	startedAt time.Time
	done      chan struct{}
	addresses []string
	err       error
}

func newHostCache(lookUpHost func(context.Context, string) ([]string, error)) *hostCache {
	return &hostCache{lookUpHost: lookUpHost, hosts: make(map[string]*host)}
}

func needsLookup(name string) bool {
	_, err := netip.ParseAddr(name)
	return err != nil && name != ""
}

// resolveHost starts a lookup of name, and returns its addresses. If known addresses
// save the wait for a slow lookup, it also returns that lookup.
func (c *hostCache) resolveHost(ctx context.Context, name string) ([]string, *lookup, error) {
	if !needsLookup(name) {
		return []string{name}, nil, nil
	}
	c.mutex.Lock()
	entry := c.getOrAddHost(name)
	known, refresh := entry.listAddresses(), c.joinLookup(name, entry)
	c.mutex.Unlock()
	var isSlow <-chan time.Time
	if len(known) > 0 {
		isSlow = time.After(refreshDelay - time.Since(refresh.startedAt))
	}
	select {
	case <-isSlow:
		return known, refresh, nil
	case <-ctx.Done():
		return nil, nil, fmt.Errorf("lookup %s: no answer from the name servers: %w", name, ctx.Err())
	case <-refresh.done:
	}
	if len(refresh.addresses) == 0 {
		return nil, nil, refresh.err
	}
	return refresh.addresses, nil, nil
}

func (c *hostCache) waitForFirstLookup(ctx context.Context, name string) {
	if !needsLookup(name) {
		return
	}
	c.mutex.Lock()
	entry := c.getOrAddHost(name)
	first := entry.last
	if first == nil {
		first = c.joinLookup(name, entry)
	}
	c.mutex.Unlock()
	select {
	case <-first.done:
	case <-ctx.Done():
	}
}

func (c *hostCache) addFallback(name, address string) {
	if needsLookup(name) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.getOrAddHost(name).fallback = address
	}
}

// isAddressRemoved reports whether name has only other addresses now. It starts a lookup if the last one is moveCheckInterval old.
func (c *hostCache) isAddressRemoved(name, address string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.getOrAddHost(name)
	if entry.last == nil || time.Since(entry.last.startedAt) >= moveCheckInterval {
		c.joinLookup(name, entry)
	}
	return len(entry.addresses) > 0 && !slices.Contains(entry.addresses, address)
}

// rankAddress moves address to the front of the dial order if it works, and otherwise to the back.
func (c *hostCache) rankAddress(name, address string, isWorking bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.hosts[name]
	if entry == nil || !slices.Contains(entry.addresses, address) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(entry.addresses), func(other string) bool { return other == address })
	if isWorking {
		entry.addresses = slices.Insert(others, 0, address)
	} else {
		entry.addresses = slices.Insert(others, len(others), address)
	}
}

// getOrAddHost needs the mutex.
func (c *hostCache) getOrAddHost(name string) *host {
	if c.hosts[name] == nil {
		if len(c.hosts) >= maxHostCount {
			for evicted := range c.hosts {
				delete(c.hosts, evicted)
				break
			}
		}
		c.hosts[name] = new(host)
	}
	return c.hosts[name]
}

// joinLookup returns the running lookup of entry, and starts one if there is none. It needs the mutex.
func (c *hostCache) joinLookup(name string, entry *host) *lookup {
	if entry.pending == nil {
		entry.pending = &lookup{startedAt: time.Now(), done: make(chan struct{})}
		go c.runLookup(name, entry, entry.pending)
	}
	return entry.pending
}

func (c *hostCache) runLookup(name string, entry *host, pending *lookup) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	found, err := c.lookUpHost(ctx, name)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil { // The addresses that remain keep their order.
		remaining := slices.DeleteFunc(slices.Clone(entry.addresses), func(address string) bool { return !slices.Contains(found, address) })
		entry.addresses = appendMissing(remaining, found)
	}
	entry.pending, entry.last, pending.err = nil, pending, err
	pending.addresses = entry.listAddresses()
	close(pending.done)
}

func (h *host) listAddresses() []string {
	if len(h.addresses) == 0 && h.fallback != "" && h.last != nil {
		if failure, isDNS := errors.AsType[*net.DNSError](h.last.err); isDNS && !failure.IsNotFound {
			return []string{h.fallback}
		}
	}
	return h.addresses
}

func appendMissing(addresses, added []string) []string {
	for _, address := range added {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
