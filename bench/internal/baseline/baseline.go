// Package baseline measures replication and nothing else: a client sends a record
// to the five replicas of a group, and waits until three have acknowledged it
// after fdatasync. There is no TLS, signature, index or coordinator.
//
// A request frame holds the record, and its acknowledgement is an empty frame.
// The reply to request ID 2^64-1 is, in little-endian:
//
//	uint64 CPU nanoseconds | uint64 fdatasync count
package baseline

import (
	"fmt"
	"net"
	"path/filepath"
	"strconv"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/internal/operations/deployment"
)

const (
	replicaCount = 5
	quorumSize   = 3
	recordBytes  = 700

	usageRequestID = 1<<64 - 1
)

// Layout says where the replicas listen.
type Layout struct {
	NodeCount int
	// HostsPath is a hosts file of `qcmesh init`, or empty for 127.0.0.1.
	HostsPath string
	BasePort  int
}

// ListAddresses returns, in node order, the peer addresses that `qcmesh init`
// would choose. If hostName is not empty, it returns only those on that host.
func (l Layout) ListAddresses(hostName string) ([]string, error) {
	if l.NodeCount < replicaCount || l.NodeCount%replicaCount != 0 {
		return nil, fmt.Errorf("--nodes is %d, expected a positive multiple of %d", l.NodeCount, replicaCount)
	}
	hosts := []deployment.Host{{Name: "127.0.0.1"}}
	if l.HostsPath != "" {
		var err error
		if hosts, err = deployment.ReadHosts(l.HostsPath); err != nil {
			return nil, err
		}
	}
	nodes, err := deployment.PlaceNodes(nil, hosts, l.NodeCount, replicaCount, l.BasePort)
	if err != nil {
		return nil, err
	}
	var addresses []string
	for _, node := range nodes {
		if hostName == "" || deployment.GetHost(node).Name == hostName {
			addresses = append(addresses, node.Peer)
		}
	}
	if len(addresses) == 0 {
		return nil, fmt.Errorf("--host %q has none of the %d nodes", hostName, l.NodeCount)
	}
	return addresses, nil
}

// StartReplicas starts one process per address. The running executable must have
// the subcommands of cmd/baseline.
func StartReplicas(group *harness.Group, addresses []string, prewriteMiB int) error {
	for index, address := range addresses {
		address = getListenAddress(address)
		logPath := filepath.Join(group.Directory, fmt.Sprintf("replica-%d.log", index))
		err := group.StartServer(harness.Server{
			Arguments: []string{"replica", "--prewrite-mib", strconv.Itoa(prewriteMiB), address, logPath},
			// One thread receives while the other is in fdatasync.
			Environment: []string{"GOMAXPROCS=2"},
			Addresses:   []string{address},
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// getListenAddress binds a named host to all interfaces, because on that host the
// name may resolve to a loopback address.
func getListenAddress(address string) string {
	if host, port, err := net.SplitHostPort(address); err == nil && host != "localhost" && net.ParseIP(host) == nil {
		return ":" + port
	}
	return address
}
