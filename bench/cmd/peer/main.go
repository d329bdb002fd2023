// Command peer measures stateless verifiers on a five-member etcd.
package main

import (
	"github.com/spf13/cobra"
	"go.etcd.io/etcd/server/v3/etcdmain"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/bench/internal/peer"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

// The defaults are the best settings found; see journal/decisions/references.md.
const (
	packedConcurrency = 4
	plainConcurrency  = 2048
)

func main() { harness.ExecuteCommand(newRootCommand()) }

func newRootCommand() *cobra.Command {
	options := peer.Options{Load: loadgen.DefaultConfig()}
	root := &cobra.Command{
		Use:   "peer",
		Short: "Start verifiers and a five-member etcd, send them the workload of qcmesh load, and print one JSON object",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Packing.Size == 1 && !command.Flags().Changed("concurrency") {
				options.Packing.Concurrency = plainConcurrency
			}
			result, err := peer.RunBenchmark(command.Context(), options)
			if err != nil {
				return err
			}
			return result.PrintJSON()
		},
	}
	flags := root.Flags()
	options.Servers.AddFlags(flags)
	harness.AddLoadFlags(flags, &options.Load)
	flags.IntVar(&options.VerifierCount, "verifiers", 1, "number of verifier processes")
	flags.IntVar(&options.Packing.Size, "pack", 512, "maximum certificates per transaction; 1 is the plain variant")
	flags.IntVar(&options.Packing.Concurrency, "concurrency", packedConcurrency, "open transactions per verifier; --pack 1 raises the default")

	root.AddCommand(&cobra.Command{
		Use: "etcd", Short: "Run the unmodified etcd server", Hidden: true, DisableFlagParsing: true,
		Run: func(_ *cobra.Command, arguments []string) { etcdmain.Main(append([]string{"etcd"}, arguments...)) },
	}, &cobra.Command{
		Use: "verifier CONFIG ADDRESS", Short: "Run one verifier", Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return peer.ServeVerifier(command.Context(), arguments[0], arguments[1])
		},
	})
	return root
}
