// Command compare measures qcmesh against the etcd peer and the direct reference.
package main

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/bench/internal/compare"
	"github.com/wilhaven/qcmesh/bench/internal/harness"
)

func main() {
	options := compare.Options{Progress: os.Stderr, RunLog: io.Discard}
	var runLogPath string
	root := &cobra.Command{
		Use:   "compare",
		Short: "Alternate qcmesh and its references on the same CPUs, and print their ratios",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cpuCount := runtime.NumCPU()
			if options.LoadCPUs == "" {
				options.Servers.CPUs = fmt.Sprintf("0-%d", max(cpuCount/2-1, 0))
				options.LoadCPUs = fmt.Sprintf("%d-%d", cpuCount/2, cpuCount-1)
			}
			if runLogPath != "" {
				file, err := os.Create(runLogPath)
				if err != nil {
					return err
				}
				defer file.Close()
				options.RunLog = file
			}
			return compare.RunComparison(command.Context(), options, os.Stdout)
		},
	}
	flags := root.Flags()
	options.Servers.AddFlags(flags)
	flags.StringVar(&options.LoadCPUs, "load-cpus", "", "pin the load generators to this CPU list (default: the upper half, with the servers on the lower half)")
	root.MarkFlagsRequiredTogether("server-cpus", "load-cpus")
	flags.StringSliceVar(&options.Systems, "systems", compare.Systems, "systems to run")
	flags.StringSliceVar(&options.Parts, "parts", compare.Parts, "measurements to make")
	flags.IntVar(&options.RoundCount, "rounds", 3, "number of rounds; publish no figure from fewer than 3")
	flags.DurationVar(&options.Duration, "duration", 4*time.Second, "length of each run's timed part")
	flags.DurationVar(&options.WarmUp, "warm-up", 3*time.Second, "length of the untimed load before it, during which verifiers and clients build their key tables")
	flags.StringVar(&runLogPath, "run-log", "", "write every run's result to this file as JSON Lines")
	harness.ExecuteCommand(root)
}
