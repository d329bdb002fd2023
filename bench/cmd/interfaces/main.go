// Command interfaces times each API protocol and each kind of request.
package main

import (
	"os"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/bench/internal/interfaces"
)

func main() {
	var options interfaces.Options
	var rowPattern string
	root := &cobra.Command{
		Use:   "interfaces",
		Short: "Time each API protocol and each kind of request on a temporary mesh, and check every answer",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Rows, err = regexp.Compile(rowPattern)
			if err != nil {
				return err
			}
			return interfaces.RunBenchmark(command.Context(), options, os.Stdout)
		},
	}
	flags := root.Flags()
	flags.StringVar(&options.Directory, "directory", os.TempDir(), "parent of the mesh directory; must be on the disk to measure, not on tmpfs")
	flags.StringVar(&options.Executable, "executable", "", "qcmesh binary to measure (default: built from the checkout)")
	flags.StringSliceVar(&options.Parts, "parts", interfaces.Parts, "tables to print")
	flags.StringVar(&rowPattern, "rows", "", "measure only the rows that match this regular expression")
	flags.IntVar(&options.RequestCount, "requests", 20_000, "maximum number of 7-signature requests in a measurement; fewer of larger ones")
	flags.DurationVar(&options.Duration, "duration", 400*time.Millisecond, "time after which a measurement starts no more requests")
	flags.IntVar(&options.SignerCount, "signers", 200_000, "signers in the large registry file; a multiple of 100, at least 1100")
	harness.ExecuteCommand(root)
}
