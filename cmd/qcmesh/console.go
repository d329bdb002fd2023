package main

import (
	"crypto/rand"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/console"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
)

func newConsoleCommand(global *globalOptions) *cobra.Command {
	var address string
	command := &cobra.Command{
		Use:   "console",
		Short: "Serve read-only web pages: groups, rates, committees, evidence and lineage",
		Long: "Serve read-only web pages on a loopback port, until SIGINT or SIGTERM, and print their URL. The URL has\n" +
			"a secret token that changes at each start.",
		Args: cobra.NoArgs,
	}
	command.Flags().StringVar(&address, "listen", "localhost:0", "loopback `address` to listen on, as HOST:PORT; port 0 selects a free one")
	options := addTimeoutFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		listener, err := console.Listen(address)
		if err != nil {
			return err
		}
		defer listener.Close()
		monitor, err := reports.OpenMonitor(command.Context(), global.directory, *options)
		if err != nil {
			return err
		}
		token := rand.Text()
		url := console.FormatURL(listener.Addr(), token)
		if err := global.printResult(map[string]string{"url": url}, func(w io.Writer) { fmt.Fprintln(w, url) }); err != nil {
			return err
		}
		printProgress("Open that URL in a browser. Anyone on this machine who has it can read the pages. Press Ctrl-C to stop.")
		pages := console.New(monitor)
		go pages.Poll(command.Context(), console.PollInterval)
		return pages.Serve(command.Context(), listener, token)
	}
	return command
}
