package chaos

import (
	"context"
	"net"
	"sync"
)

// link is one direction between two machines.
type link struct{ from, to *machine }

// network carries the traffic between machines through TCP proxies. A blocked
// link stalls its streams, as packet loss would. When it heals they are either
// dropped, or delivered late, even if their sender has exited in the meantime.
type network struct {
	ctx     context.Context
	mutex   sync.Mutex
	changed sync.Cond
	// blockCounts has the number of partitions that block each link.
	blockCounts map[link]int
	dropCount   int
	// targets has the machine that each open connection of a proxy leads to.
	targets map[net.Conn]*machine
}

// newNetwork returns a network whose proxies close when ctx ends.
func newNetwork(ctx context.Context) *network {
	n := &network{ctx: ctx, blockCounts: make(map[link]int), targets: make(map[net.Conn]*machine)}
	n.changed.L = &n.mutex
	context.AfterFunc(ctx, func() { n.changeBlockCounts(nil, 0) })
	return n
}

func (n *network) changeBlockCounts(links []link, change int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, l := range links {
		n.blockCounts[l] += change
	}
	n.changed.Broadcast()
}

func (n *network) findBlockedLinks() failureSet {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	blocked := make(failureSet)
	for l, count := range n.blockCounts {
		if count > 0 {
			blocked[l] = true
		}
	}
	return blocked
}

// dropStalledStreams makes every stream that is stalled now end when its link heals.
func (n *network) dropStalledStreams() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.dropCount++
}

// resetConnections closes the connections that others have opened to target.
func (n *network) resetConnections(target *machine) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for inbound, m := range n.targets {
		if m == target {
			inbound.Close()
		}
	}
}

// trackConnection makes resetConnections close inbound, until untrack is called.
func (n *network) trackConnection(inbound net.Conn, target *machine) (untrack func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.targets[inbound] = target
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.targets, inbound)
	}
}

func (n *network) waitUntilOpen(l link) (isDropped bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	dropCount := n.dropCount
	for n.blockCounts[l] > 0 && n.ctx.Err() == nil {
		n.changed.Wait()
	}
	return n.dropCount != dropCount
}

// openProxy returns an endpoint whose connections count as coming from source,
// and go to the machine and endpoint that chooseTarget returns for each.
func (n *network) openProxy(source *machine, listenEndpoint string, chooseTarget func() (*machine, string)) (string, error) {
	listener, err := net.Listen("tcp", listenEndpoint)
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			target, endpoint := chooseTarget()
			go n.proxyConnection(inbound, link{source, target}, endpoint)
		}
	}()
	return listener.Addr().String(), nil
}

func (n *network) proxyConnection(inbound net.Conn, l link, endpoint string) {
	defer n.trackConnection(inbound, l.to)()
	n.waitUntilOpen(l)
	outbound, err := new(net.Dialer).DialContext(n.ctx, "tcp", endpoint)
	if err != nil {
		inbound.Close()
		return
	}
	go n.copyStream(inbound, outbound, link{l.to, l.from})
	n.copyStream(outbound, inbound, l)
}

// copyStream closes destination when it ends, which ends the opposite stream.
func (n *network) copyStream(destination, source net.Conn, l link) {
	defer destination.Close()
	buffer := make([]byte, 16<<10)
	for {
		count, readErr := source.Read(buffer)
		if isDropped := n.waitUntilOpen(l); isDropped {
			source.Close()
			return
		}
		if _, err := destination.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}
