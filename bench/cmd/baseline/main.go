// Command baseline measures plain three-of-five replication with fdatasync.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/bench/internal/baseline"
	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/internal/operations/deployment"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

// defaultBasePort leaves the default ports of a 1,000-node mesh free.
const defaultBasePort = 10000

type options struct {
	layout      baseline.Layout
	servers     harness.ServerOptions
	load        loadgen.Config
	prewriteMiB int
	hostName    string
	historyPath string
}

func main() { harness.ExecuteCommand(newRootCommand()) }

func newRootCommand() *cobra.Command {
	o := &options{load: loadgen.DefaultConfig()}
	root := &cobra.Command{Use: "baseline", Short: "Start local replicas, send them records, and print one JSON object", Args: cobra.NoArgs, RunE: o.runLocally}
	serve := &cobra.Command{Use: "serve", Short: "Run one host's replicas until SIGINT or SIGTERM", Args: cobra.NoArgs, RunE: o.serveHost}
	load := &cobra.Command{Use: "load", Short: "Send records to running replicas, and print one JSON object", Args: cobra.NoArgs}
	load.RunE = func(command *cobra.Command, _ []string) error { return o.sendLoad(command.Context()) }
	merge := &cobra.Command{Use: "merge HISTORY...", Short: "Print the combined result of a run's shards", Args: cobra.MinimumNArgs(1), RunE: mergeShards}
	replica := &cobra.Command{Use: "replica ADDRESS LOG", Short: "Run one replica", Hidden: true, Args: cobra.ExactArgs(2)}
	replica.RunE = func(command *cobra.Command, arguments []string) error {
		return baseline.ServeReplica(command.Context(), arguments[0], arguments[1], o.prewriteMiB)
	}
	root.AddCommand(serve, load, merge, replica)

	for _, command := range []*cobra.Command{root, serve, load} {
		command.Flags().IntVar(&o.layout.NodeCount, "nodes", 5, "number of replica processes, a multiple of 5")
	}
	for _, command := range []*cobra.Command{root, serve, replica} {
		// Overwriting saves each fdatasync a file system journal commit. It is off
		// because the size must be known in advance and the zeros are written outside
		// the timed part. Turn it on to find the disk's lowest latency; see
		// journal/references.md.
		command.Flags().IntVar(&o.prewriteMiB, "prewrite-mib", 0, "fill each log with this many MiB of zeros before the run")
	}
	for _, command := range []*cobra.Command{serve, load} {
		command.Flags().StringVar(&o.layout.HostsPath, "hosts", "", "hosts file, as for qcmesh init (default: only 127.0.0.1)")
		command.Flags().IntVar(&o.layout.BasePort, "base-port", defaultBasePort, "first port on each host")
	}
	o.servers.AddFlags(root.Flags())
	o.servers.AddFlags(serve.Flags())
	serve.Flags().StringVar(&o.hostName, "host", "", "this machine's name in the hosts file")
	serve.MarkFlagsRequiredTogether("hosts", "host")
	harness.AddLoadFlags(root.Flags(), &o.load)
	harness.AddLoadFlags(load.Flags(), &o.load)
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
	ports, err := deployment.ReservePorts(max(o.layout.NodeCount, 1))
	if err != nil {
		return err
	}
	defer ports.Release()
	o.layout.BasePort = ports.BasePort
	return o.runWithReplicas(command.Context(), o.sendLoad)
}

func (o *options) serveHost(command *cobra.Command, _ []string) error {
	return o.runWithReplicas(command.Context(), func(ctx context.Context) error {
		fmt.Fprintln(os.Stderr, "The replicas have started. Stop them with SIGINT or SIGTERM.")
		if <-ctx.Done(); command.Context().Err() == nil {
			return context.Cause(ctx)
		}
		return nil
	})
}

// runWithReplicas calls task with a context that ends if a replica exits.
func (o *options) runWithReplicas(ctx context.Context, task func(context.Context) error) error {
	addresses, err := o.layout.ListAddresses(o.hostName)
	if err != nil {
		return err
	}
	group, ctx, err := harness.NewGroup(ctx, o.servers)
	if err != nil {
		return err
	}
	defer group.Close()
	if err := baseline.StartReplicas(group, addresses, o.prewriteMiB); err != nil {
		return err
	}
	return task(ctx)
}

func (o *options) sendLoad(ctx context.Context) error {
	addresses, err := o.layout.ListAddresses("")
	if err != nil {
		return err
	}
	recorded, err := baseline.SendLoad(ctx, addresses, o.load)
	if err == nil && o.historyPath != "" {
		err = recorded.WriteFile(o.historyPath)
	}
	if err != nil {
		return err
	}
	return harness.SummarizeHistories(recorded).PrintJSON()
}

func mergeShards(_ *cobra.Command, paths []string) error {
	var shards []*history.History
	seenIndexes := make(map[int]bool)
	for _, path := range paths {
		shard, err := history.ReadFile(path)
		if err != nil {
			return err
		}
		if shards = append(shards, shard); shard.RunID != shards[0].RunID || seenIndexes[shard.ShardIndex] {
			return fmt.Errorf("%s is shard %d of run %s, expected distinct shards of run %s", path, shard.ShardIndex, shard.RunID, shards[0].RunID)
		}
		seenIndexes[shard.ShardIndex] = true
	}
	return harness.SummarizeHistories(shards...).PrintJSON()
}
