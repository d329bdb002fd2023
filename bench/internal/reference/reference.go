// Package reference measures the least that a verdict can cost: a 700-byte record
// is durable at three of five single-threaded replicas. A busy wait stands in for
// the signature check. There is no TLS, index, registry or recovery.
//
// A message has a fixed size for its kind, and its integers are little-endian:
//
//	uint8 kind | uint64 request ID | body
//
// The body of kindCoordinate starts with the addresses of the four other replicas,
// each as 4 bytes of IPv4 address and a uint16 port. The body of kindUsage starts
// with usageCounters. All other bytes are filler.
package reference

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/textfile"
)

// ReplicaCount is the size of a group.
const ReplicaCount = 5

const (
	quorumSize = 3

	headerBytes  = 9
	addressBytes = 6
	recordBytes  = 700
	replyBytes   = 64
)

type messageKind uint8

const (
	kindVote       messageKind = iota // check the signatures, store, and acknowledge
	kindCoordinate                    // check, replicate, and acknowledge after a quorum
	kindReplicate                     // store and acknowledge
	kindAcknowledge
	kindGetUsage
	kindUsage
	kindCount
)

var messageBytes = [kindCount]int{
	kindVote: recordBytes, kindCoordinate: recordBytes, kindReplicate: recordBytes,
	kindAcknowledge: replyBytes, kindGetUsage: headerBytes, kindUsage: replyBytes,
}

type message []byte

func (m message) getKind() messageKind { return messageKind(m[0]) }
func (m message) getID() uint64        { return binary.LittleEndian.Uint64(m[1:]) }

// setHeader returns m with the size of kind.
func (m message) setHeader(kind messageKind, id uint64) message {
	m[0] = byte(kind)
	binary.LittleEndian.PutUint64(m[1:], id)
	return m[:messageBytes[kind]]
}

func (m message) getPeer(index int) netip.AddrPort {
	field := m[headerBytes+index*addressBytes:]
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(field)), binary.LittleEndian.Uint16(field[4:]))
}

func (m message) setPeer(index int, peer netip.AddrPort) {
	field, ip := m[headerBytes+index*addressBytes:], peer.Addr().As4()
	copy(field, ip[:])
	binary.LittleEndian.PutUint16(field[4:], peer.Port())
}

// usageCounters are totals since the start of the process that BootID identifies.
type usageCounters struct{ BootID, CPUNanoseconds, SyncCount uint64 }

// Replica is where a replica listens. Five consecutive ones form a group.
type Replica struct {
	Address netip.AddrPort
	Site    string
}

// ReadGroups reads a file in which each line is a group: five fields of the form
// HOST:PORT or HOST:PORT@SITE. A # starts a comment.
func ReadGroups(path string) ([]Replica, error) {
	data, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var replicas []Replica
	for index, line := range strings.Split(string(data), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) != 0 && len(fields) != ReplicaCount {
			return nil, fmt.Errorf("%s:%d: %d addresses, expected %d", path, index+1, len(fields), ReplicaCount)
		}
		for _, field := range fields {
			hostPort, site, _ := strings.Cut(field, "@")
			address, err := resolveAddress(hostPort)
			if err != nil {
				return nil, fmt.Errorf("%s:%d: %w", path, index+1, err)
			}
			replicas = append(replicas, Replica{address, site})
		}
	}
	if len(replicas) == 0 {
		return nil, fmt.Errorf("%s has no group, expected a line of %d addresses", path, ReplicaCount)
	}
	return replicas, nil
}

// resolveAddress returns an IPv4 address, which is 0.0.0.0 for an empty host.
func resolveAddress(hostPort string) (netip.AddrPort, error) {
	resolved, err := net.ResolveTCPAddr("tcp4", hostPort)
	if err != nil {
		return netip.AddrPort{}, err
	}
	ip := netip.IPv4Unspecified()
	if resolved.IP != nil {
		ip = resolved.AddrPort().Addr().Unmap()
	}
	return netip.AddrPortFrom(ip, uint16(resolved.Port)), nil
}
