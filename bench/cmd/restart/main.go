// Command restart measures how one group recovers from a crash of all its nodes under
// the load of many clients.
package main

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
)

type options struct {
	executable, parentDirectory  string
	clientCount, rate            int
	nodeCount, deadNodeCount     int
	nodeCPUCount                 int
	loadArguments                []string
	isPowerLoss                  bool
	preparation, outage, measure time.Duration
}

func main() {
	var o options
	root := &cobra.Command{
		Use:   "restart [-- FLAGS OF QCMESH LOAD]",
		Short: "Kill and restart a group under load, and print the figures of each second",
		RunE: func(command *cobra.Command, arguments []string) error {
			o.loadArguments = arguments
			return runInNewDirectory(command, o)
		},
	}
	flags := root.Flags()
	flags.StringVar(&o.executable, "qcmesh", "", "binary for the nodes and the load (default: built from this checkout)")
	flags.StringVar(&o.parentDirectory, "directory", os.TempDir(), "parent of the temporary data directory; must be on the disk to measure, not on tmpfs")
	flags.IntVar(&o.clientCount, "clients", 10000, "clients, each with its own identity and connections")
	flags.IntVar(&o.rate, "rate", 3000, "new certificates per second")
	flags.IntVar(&o.nodeCount, "nodes", 6, "size of the group; 1 gives a small machine the load of one owner")
	flags.IntVar(&o.deadNodeCount, "dead-nodes", 0, "nodes that do not start again; 2 is a dead site")
	flags.IntVar(&o.nodeCPUCount, "node-cpus", 12, "CPUs of all nodes, which share them unless --nodes divides the number; the load gets the others")
	flags.BoolVar(&o.isPowerLoss, "power-loss", false, "drop the packets of stopped nodes, so that no client learns of the crash; needs root, nft, ss and a network namespace with only the loopback interface")
	flags.DurationVar(&o.preparation, "preparation", 20*time.Second, "time for the load to sign its certificates and connect")
	flags.DurationVar(&o.outage, "outage", 3*time.Second, "time from the kill to the restart, in whole seconds")
	flags.DurationVar(&o.measure, "duration", 12*time.Second, "length of the load after the restart, in whole seconds")
	harness.ExecuteCommand(root)
}

func runInNewDirectory(command *cobra.Command, o options) error {
	if maxCount := (o.nodeCount - 1) / 2; o.deadNodeCount < 0 || o.deadNodeCount > maxCount {
		return fmt.Errorf("--dead-nodes is %d, expected 0 to %d", o.deadNodeCount, maxCount)
	}
	if o.isPowerLoss {
		if err := checkPrivateNetwork(); err != nil {
			return err
		}
	}
	directory, err := os.MkdirTemp(o.parentDirectory, "qcmesh-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if o.executable == "" {
		o.executable = filepath.Join(directory, "qcmesh")
		if err := harness.BuildCommands(command.Context(), directory, ".", "./cmd/qcmesh"); err != nil {
			return err
		}
	}
	result, err := runScenario(command.Context(), o, directory)
	if err != nil {
		return err
	}
	return result.print(os.Stdout)
}
