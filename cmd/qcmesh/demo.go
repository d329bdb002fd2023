package main

import (
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/demo"
)

func newDemoCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Show an acceptance, clones, an equivocation and an old disk on a temporary mesh",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			signal.Ignore(syscall.SIGPIPE) // `qcmesh demo | head` must still remove the mesh.
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			var output io.Writer = os.Stdout
			if global.json {
				output = io.Discard
			}
			steps, err := demo.Run(command.Context(), executable, output)
			if err != nil {
				return err
			}
			return global.printResult(map[string]any{"steps": steps}, func(io.Writer) {})
		},
	}
}
