// Package peer is the system that qcmesh is compared with: stateless verifiers
// that check signatures with curve25519-voi, and decide each key by put-if-absent
// on a five-member etcd. It has no TLS, evidence, quarantine or lineage.
//
// A request frame holds a certificate in the product's encoding, and a reply
// frame one byte, the verdict.
package peer

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

const maxPackingSize = 1024

var verifierTuning = []string{"GOGC=400"}

// Options describes a run.
type Options struct {
	Servers       harness.ServerOptions
	Load          loadgen.Config
	VerifierCount int
	Packing       Packing
}

// RunBenchmark starts etcd and the verifiers, sends the workload of `qcmesh
// load`, checks the answers, and stops the servers. The running executable must
// have the subcommands of cmd/peer.
func RunBenchmark(ctx context.Context, options Options) (*harness.Result, error) {
	if packing := options.Packing; min(options.VerifierCount, packing.Concurrency, packing.Size) < 1 || packing.Size > maxPackingSize {
		return nil, fmt.Errorf("--verifiers is %d, --concurrency %d and --pack %d; expected each at least 1, and --pack at most %d",
			options.VerifierCount, packing.Concurrency, packing.Size, maxPackingSize)
	}
	workload, err := loadgen.NewWorkload("local", options.Load)
	if err != nil {
		return nil, err
	}
	ports, err := supervisor.ReservePorts(etcdMemberCount + options.VerifierCount)
	if err != nil {
		return nil, err
	}
	defer ports.Release()
	group, ctx, err := harness.NewGroup(ctx, options.Servers)
	if err != nil {
		return nil, err
	}
	defer group.Close()
	addresses, err := startServers(ctx, group, ports.BasePort, &options, workload.History)
	if err != nil {
		return nil, err
	}
	err = sendWorkload(ctx, group, addresses, &options.Load, workload)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	} else if err != nil {
		return nil, err
	}

	result := harness.SummarizeHistories(workload.History)
	var etcdSeconds float64
	for _, usage := range workload.History.Usage[:etcdMemberCount] {
		etcdSeconds += usage.CPUSeconds
	}
	result.Usage.EtcdCPUMicrosecondsPerCertificate = math.Round(etcdSeconds * 1e6 / float64(max(result.AcceptedCount, 1)))
	return result, checkAnswers(workload.History)
}

// startServers starts etcd and then the verifiers, whose addresses it returns.
func startServers(ctx context.Context, group *harness.Group, basePort int, options *Options, recorded *history.History) ([]string, error) {
	members, err := startEtcd(group, basePort)
	if err != nil {
		return nil, err
	}
	leader, err := waitForLeader(ctx, members)
	if err != nil {
		return nil, err
	}
	config, err := json.Marshal(verifierConfig{recorded.Mesh, recorded.Population, leader, options.Packing})
	if err != nil {
		return nil, err
	}
	configPath := filepath.Join(group.Directory, "verifier.json")
	if err := os.WriteFile(configPath, config, 0o600); err != nil {
		return nil, err
	}
	var addresses []string
	for index := range options.VerifierCount {
		address := harness.FormatLocalAddress(basePort + 2*etcdMemberCount + index)
		server := harness.Server{Arguments: []string{"verifier", configPath, address}, Environment: verifierTuning, Addresses: []string{address}}
		if err := group.StartServer(server); err != nil {
			return nil, err
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

// sendWorkload records the answers and the servers' CPU time in workload.History.
func sendWorkload(ctx context.Context, group *harness.Group, addresses []string, config *loadgen.Config, workload *loadgen.Workload) error {
	clientCtx, closeClients := context.WithCancel(ctx)
	defer closeClients()
	clients := make([]*client, max(config.ClientCount/len(addresses), 1)*len(addresses))
	for index := range clients {
		var err error
		clients[index], err = dialVerifier(clientCtx, addresses[index%len(addresses)])
		if err != nil {
			return err
		}
	}
	submit := func(call *loadgen.Call) { clients[rand.IntN(len(clients))].submitCall(call) }

	runtime.GC()
	timeout := time.AfterFunc(config.WarmUp+config.Duration+config.Timeout, closeClients)
	defer timeout.Stop()
	if err := workload.SendWarmUp(ctx, submit); err != nil {
		return err
	}
	secondsBefore, err := group.ReadCPUSeconds()
	if err != nil {
		return err
	}
	timeout.Reset(config.Duration + config.Timeout)
	if err := workload.SendTimed(ctx, time.Now(), submit); err != nil {
		return err
	}
	secondsAfter, err := group.ReadCPUSeconds()
	for index, seconds := range secondsAfter {
		workload.History.Usage = append(workload.History.Usage, history.NodeUsage{CPUSeconds: seconds - secondsBefore[index]})
	}
	return err
}
