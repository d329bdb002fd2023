// Command reference measures the least latency and CPU that a verdict can cost.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/signal"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/bench/internal/reference"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

type options struct {
	servers       harness.ServerOptions
	load          reference.Load
	nodeCount     int
	groupsPath    string
	historyPath   string
	affectedNodes []uint
}

func main() { harness.ExecuteCommand(newRootCommand()) }

func newRootCommand() *cobra.Command {
	o := &options{load: reference.Load{Config: loadgen.DefaultConfig()}}
	root := &cobra.Command{Use: "reference", Short: "Start local replicas, send them records, and print one JSON object", Args: cobra.NoArgs, RunE: o.runLocally}
	serve := &cobra.Command{Use: "serve ADDRESS...", Short: "Run a replica process on each address until SIGINT or SIGTERM", Args: cobra.MinimumNArgs(1), RunE: o.serveReplicas}
	load := &cobra.Command{Use: "load", Short: "Send records to running replicas, and print one JSON object", Args: cobra.NoArgs, RunE: o.loadGroups}
	merge := &cobra.Command{Use: "merge HISTORY...", Short: "Print the combined result of a run's shards", Args: cobra.MinimumNArgs(1), RunE: o.mergeShards}
	replica := &cobra.Command{Use: "replica ADDRESS LOG", Short: "Run one replica", Hidden: true, Args: cobra.ExactArgs(2)}
	replica.RunE = func(_ *cobra.Command, arguments []string) error {
		signal.Reset() // no goroutine could handle a signal
		return reference.ServeReplica(arguments[0], arguments[1])
	}
	root.AddCommand(serve, load, merge, replica)

	root.Flags().IntVar(&o.nodeCount, "nodes", reference.ReplicaCount, "number of replica processes, a multiple of 5")
	o.servers.AddFlags(root.Flags())
	o.servers.AddFlags(serve.Flags())
	serve.Flags().Lookup("directory").Usage = "data directory, on the disk to measure"
	for _, command := range []*cobra.Command{root, load} {
		harness.AddLoadFlags(command.Flags(), &o.load.Config)
		command.Flags().BoolVar(&o.load.ViaCoordinator, "coordinated", false, "send each record to one replica, which replicates it")
	}
	for _, command := range []*cobra.Command{load, merge} {
		command.Flags().UintSliceVar(&o.affectedNodes, "affected", []uint{}, "also report the groups of these replicas, numbered from 0 in file order")
	}
	load.Flags().StringVar(&o.groupsPath, "groups", "groups.txt", "file with one group per line: five of HOST:PORT or HOST:PORT@SITE")
	load.Flags().StringVar(&o.load.CoordinatorSite, "site", "", "with --coordinated, prefer coordinators in this site")
	load.Flags().Func("shard", "send part `i/n` of the load, with i from 0", func(text string) error {
		_, err := fmt.Sscanf(text+"\n", "%d/%d\n", &o.load.ShardIndex, &o.load.ShardCount)
		return err
	})
	load.Flags().Func("start-at", "start the timed part at this `time`, in Unix seconds", func(text string) error {
		seconds, err := strconv.ParseInt(text, 10, 64)
		o.load.StartAt = time.Unix(seconds, 0)
		return err
	})
	load.Flags().StringVar(&o.historyPath, "history", "", "write every record's latency to this file, for merge")
	return root
}

func (o *options) runLocally(command *cobra.Command, _ []string) error {
	if o.nodeCount <= 0 || o.nodeCount%reference.ReplicaCount != 0 {
		return fmt.Errorf("--nodes is %d, expected a positive multiple of %d", o.nodeCount, reference.ReplicaCount)
	}
	ports, err := supervisor.ReservePorts(o.nodeCount)
	if err != nil {
		return err
	}
	defer ports.Release()
	o.servers.Directory, err = os.MkdirTemp(o.servers.Directory, "qcmesh-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(o.servers.Directory)
	var addresses []string
	var replicas []reference.Replica
	for node := range o.nodeCount {
		addresses = append(addresses, harness.FormatLocalAddress(ports.BasePort+node))
		replicas = append(replicas, reference.Replica{Address: netip.MustParseAddrPort(addresses[node])})
	}
	ctx, cancel := context.WithCancel(command.Context())
	exited := make(chan error)
	go func() {
		err := reference.RunReplicas(ctx, addresses, o.servers, io.Discard)
		cancel()
		exited <- err
	}()
	err = o.sendLoad(ctx, replicas)
	cancel()
	return errors.Join(<-exited, err)
}

func (o *options) serveReplicas(command *cobra.Command, addresses []string) error {
	return reference.RunReplicas(command.Context(), addresses, o.servers, os.Stdout)
}

func (o *options) loadGroups(command *cobra.Command, _ []string) error {
	replicas, err := reference.ReadGroups(o.groupsPath)
	if err != nil {
		return err
	}
	return o.sendLoad(command.Context(), replicas)
}

func (o *options) sendLoad(ctx context.Context, replicas []reference.Replica) error {
	recorded, err := reference.SendLoad(ctx, replicas, o.load)
	if err == nil && o.historyPath != "" {
		err = recorded.WriteFile(o.historyPath)
	}
	if err != nil {
		return err
	}
	return o.printResult(recorded)
}

func (o *options) mergeShards(_ *cobra.Command, paths []string) error {
	var shards []*history.History
	seenIndexes := make(map[int]bool)
	for _, path := range paths {
		shard, err := history.ReadFile(path)
		if err != nil {
			return err
		}
		shards = append(shards, shard)
		if shard.RunID != shards[0].RunID || seenIndexes[shard.ShardIndex] {
			return fmt.Errorf("%s is shard %d of run %s, expected distinct shards of run %s", path, shard.ShardIndex, shard.RunID, shards[0].RunID)
		}
		seenIndexes[shard.ShardIndex] = true
	}
	return o.printResult(shards...)
}

func (o *options) printResult(shards ...*history.History) error {
	var affectedNodes []topology.NodeID
	for _, node := range o.affectedNodes {
		affectedNodes = append(affectedNodes, topology.NodeID(node))
	}
	return harness.ConvertReport(history.Summarize(shards, affectedNodes)).PrintJSON()
}
