package main

import (
	"cmp"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/gateway"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

func newGatewayCommand(global *globalOptions) *cobra.Command {
	var clientDirectory, address string
	command := &cobra.Command{
		Use:   "gateway --listen unix:PATH",
		Short: "Serve the API to local programs, without TLS, through the Go client",
		Long: "Serve qcmesh.v1.VerifierService as gRPC and JSON, without TLS, through the Go client,\n" +
			"until SIGINT or SIGTERM. Whoever can connect acts with the client identity: only this\n" +
			"user on a Unix socket, but every user of this machine on a loopback port.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := client.LoadConfig(cmp.Or(clientDirectory, meshdirectory.GetClientDirectory(global.directory)))
			if err != nil {
				return err
			}
			listener, err := gateway.Listen(address)
			if err != nil {
				return err
			}
			return gateway.Serve(command.Context(), listener, config, newServerLogger(command, slog.LevelInfo))
		},
	}
	command.Flags().StringVar(&clientDirectory, "client-directory", "", "`directory` of the client identity (default DIRECTORY/client)")
	command.Flags().StringVar(&address, "listen", "", "`address` to listen on: unix:PATH or a loopback HOST:PORT")
	requireFlags(command, "listen")
	return command
}
