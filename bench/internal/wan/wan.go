// Package wan connects network namespaces, the sites, by a relay that delays and drops IP packets.
// The endpoints use the kernel's own TCP. It needs CAP_SYS_ADMIN, CAP_NET_ADMIN, /dev/net/tun,
// ip and nsenter, but no netem, and changes nothing in the caller's namespace.
package wan

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
)

const (
	deviceName = "wan"
	mtu        = 1500
	// queueLength is so large that only the configured loss drops packets.
	queueLength = 30_000
	// siteOffset is the position in an IPv4 header of the third byte of the destination.
	siteOffset = 18
)

// Config describes a network.
type Config struct {
	SiteCount int
	RoundTrip time.Duration
	// Sysctls are NAME=VALUE settings of each site, such as net.ipv4.tcp_congestion_control=reno.
	Sysctls []string
	// Capture, if set, gets every packet that leaves a site.
	Capture *Capture
	// Bottleneck, if set, is in the namespace at index SiteCount.
	Bottleneck *Bottleneck
}

// Network lasts until the process exits.
type Network struct {
	config   Config
	sites    []*site
	lossRate atomic.Pointer[float64]
}

type site struct {
	device int
	// namespace stays open, so that the site outlives its processes.
	namespace *os.File
	isCut     atomic.Bool
	// delayed has the packets on their way from this site to another.
	delayed chan packet
}

type packet struct {
	deliver func()
	dueAt   time.Time
}

// FormatAddress returns the IP address of a site.
func FormatAddress(site int) string { return fmt.Sprintf("10.99.%d.1", site) }

// New returns a network without loss.
func New(ctx context.Context, config Config) (*Network, error) {
	n := &Network{config: config}
	n.SetLossRate(0)
	namespaceCount := config.SiteCount
	if b := config.Bottleneck; b != nil {
		namespaceCount, b.packets = namespaceCount+1, make(chan packet, b.QueueLength)
		go deliverPackets(b.packets)
	}
	for index := range namespaceCount {
		s := &site{delayed: make(chan packet, queueLength)}
		created := make(chan error)
		go func() { created <- s.createNamespace() }()
		if err := <-created; err != nil {
			return nil, fmt.Errorf("create the network namespace of site %d, which needs root: %w", index, err)
		}
		n.sites = append(n.sites, s)
		if err := n.configureSite(ctx, index); err != nil {
			return nil, err
		}
	}
	for index, s := range n.sites {
		go n.readPackets(index)
		go deliverPackets(s.delayed)
	}
	return n, nil
}

// createNamespace moves its thread to a new namespace. The thread stays locked, so it ends with the goroutine.
func (s *site) createNamespace() (err error) {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	var namespaceErr, deviceErr error
	s.namespace, namespaceErr = os.Open("/proc/thread-self/ns/net")
	s.device, deviceErr = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	request, err := unix.NewIfreq(deviceName)
	if err := errors.Join(namespaceErr, deviceErr, err); err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	return unix.IoctlIfreq(s.device, unix.TUNSETIFF, request)
}

func (n *Network) configureSite(ctx context.Context, index int) error {
	script := fmt.Sprintf("link set lo up\nlink set %s mtu %d txqueuelen %d up\n", deviceName, mtu, queueLength)
	script += fmt.Sprintf("address add %s/16 dev %s\n", FormatAddress(index), deviceName)
	configure := n.NewCommand(ctx, index, "", "ip", "-batch", "-")
	configure.Stdin = strings.NewReader(script)
	_, err := harness.CaptureOutput(configure)
	if err == nil && len(n.config.Sysctls) > 0 {
		_, err = harness.CaptureOutput(n.NewCommand(ctx, index, "", "sysctl", n.config.Sysctls...))
	}
	return err
}

// NewCommand is harness.NewCommand for a process in a site.
func (n *Network) NewCommand(ctx context.Context, site int, cpus, executable string, arguments ...string) *exec.Cmd {
	namespace := fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), n.sites[site].namespace.Fd())
	return harness.NewCommand(ctx, cpus, "nsenter", append([]string{namespace, executable}, arguments...)...)
}

// SetLossRate sets the probability with which each packet between two sites is dropped, in either direction.
func (n *Network) SetLossRate(rate float64) { n.lossRate.Store(&rate) }

// SetCut drops, or passes again, all packets between a site and the others.
func (n *Network) SetCut(site int, isCut bool) { n.sites[site].isCut.Store(isCut) }

// getSite returns the site of a namespace.
func (n *Network) getSite(namespace int) *site {
	if namespace == n.config.SiteCount {
		namespace = n.config.Bottleneck.Site
	}
	return n.sites[namespace]
}

func (n *Network) readPackets(source int) {
	buffer := make([]byte, mtu)
	for {
		size, err := unix.Read(n.sites[source].device, buffer)
		if err != nil && !errors.Is(err, unix.EINTR) {
			panic(os.NewSyscallError("read", err))
		}
		if size <= siteOffset || buffer[0]>>4 != 4 || int(buffer[siteOffset]) >= len(n.sites) {
			continue
		}
		data := append([]byte(nil), buffer[:size]...)
		n.passNamespace(source, func() { n.routePacket(source, data) })
	}
}

// passNamespace calls next once a packet has entered or left a namespace.
func (n *Network) passNamespace(namespace int, next func()) {
	if namespace == n.config.SiteCount {
		n.config.Bottleneck.enqueuePacket(next)
	} else {
		next()
	}
}

func (n *Network) routePacket(source int, data []byte) {
	destination, now := int(data[siteOffset]), time.Now()
	deliver := func() {
		n.passNamespace(destination, func() {
			if _, err := unix.Write(n.sites[destination].device, data); err != nil {
				panic(os.NewSyscallError("write", err))
			}
		})
	}
	from, to := n.getSite(source), n.getSite(destination)
	if from == to {
		deliver()
		return
	}
	isDropped := from.isCut.Load() || to.isCut.Load() || rand.Float64() < *n.lossRate.Load()
	if n.config.Capture != nil {
		n.config.Capture.addPacket(now, data, isDropped)
	}
	if !isDropped {
		n.sites[source].delayed <- packet{deliver, now.Add(n.config.RoundTrip / 2)}
	}
}

func deliverPackets(packets <-chan packet) {
	for next := range packets {
		// time.Sleep would round up to a millisecond.
		for remaining := time.Until(next.dueAt); remaining > 0; remaining = time.Until(next.dueAt) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(remaining.Nanoseconds())), nil)
		}
		next.deliver()
	}
}
