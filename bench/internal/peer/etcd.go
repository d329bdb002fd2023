package peer

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
)

const (
	etcdMemberCount    = 5
	electionTimeout    = time.Minute
	leaderPollInterval = 20 * time.Millisecond
)

// etcdTuning is passed in the environment, so that a caller can override each
// value. journal/decisions/references.md has the measurements.
var etcdTuning = []string{
	"ETCD_QUOTA_BACKEND_BYTES=68719476736",
	"ETCD_MAX_TXN_OPS=4096",
	"ETCD_LOG_LEVEL=error",
	"ETCD_BACKEND_BATCH_INTERVAL=20ms", // a backend commit blocks the apply loop
	"GOGC=400",
}

// startEtcd starts the members on two ports each from basePort, and returns
// their client addresses.
func startEtcd(group *harness.Group, basePort int) ([]string, error) {
	var clientAddresses, peerAddresses, cluster []string
	for index := range etcdMemberCount {
		clientAddresses = append(clientAddresses, harness.FormatLocalAddress(basePort+2*index))
		peerAddresses = append(peerAddresses, harness.FormatLocalAddress(basePort+2*index+1))
		cluster = append(cluster, fmt.Sprintf("member-%d=http://%s", index, peerAddresses[index]))
	}
	for index, entry := range cluster {
		name, peerURL, _ := strings.Cut(entry, "=")
		clientURL := "http://" + clientAddresses[index]
		err := group.StartServer(harness.Server{
			Arguments: []string{
				"etcd", "--name", name, "--data-dir", filepath.Join(group.Directory, name), "--unsafe-no-fsync=false",
				"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
				"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
				"--initial-cluster", strings.Join(cluster, ","),
			},
			Environment: etcdTuning,
			Addresses:   []string{clientAddresses[index], peerAddresses[index]},
		})
		if err != nil {
			return nil, err
		}
	}
	return clientAddresses, nil
}

// waitForLeader returns the leader's client address. Writing to it saves the hop
// through a follower.
func waitForLeader(ctx context.Context, addresses []string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(leaderPollInterval) {
		for _, address := range addresses {
			if isLeader(ctx, address) {
				return address, nil
			}
		}
	}
	return "", fmt.Errorf("wait for an etcd leader: %w", context.Cause(ctx))
}

func isLeader(ctx context.Context, address string) bool {
	conn, err := connectEtcd(address)
	if err != nil {
		return false
	}
	defer conn.Close()
	status, err := etcdserverpb.NewMaintenanceClient(conn).Status(ctx, &etcdserverpb.StatusRequest{})
	return err == nil && status.Leader == status.Header.MemberId
}

// connectEtcd bypasses etcd's client library, whose retry and balancing layers
// cost CPU and are of no use with one endpoint and no faults.
func connectEtcd(address string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
}
