package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/gateway"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

func newGatewayCommand(global *globalOptions) *cobra.Command {
	var clientDirectory, address, metricsAddress string
	var trustsLocalUsers bool
	command := &cobra.Command{
		Use:   "gateway --listen unix:PATH",
		Short: "Serve the API to local programs, without TLS, through the Go client",
		Long: "Serve qcmesh.v1.VerifierService as gRPC and JSON, without TLS, through the Go client,\n" +
			"until SIGINT or SIGTERM. Only this user can connect to the socket, or replace it.\n" +
			"With --trust-local-users it may listen on a loopback port, where every user of this\n" +
			"machine can act with the client identity, or answer while the gateway is down.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := client.LoadConfig(cmp.Or(clientDirectory, meshdirectory.GetClientDirectory(global.directory)))
			if err != nil {
				return err
			}
			listener, err := gateway.Listen(address, trustsLocalUsers)
			if errors.Is(err, gateway.ErrOpenToLocalUsers) {
				return fmt.Errorf("%w; use unix:PATH in a directory that only this user can change, or pass --trust-local-users", err)
			} else if err != nil {
				return err
			}
			var metricsListener net.Listener
			if metricsAddress != "" {
				if metricsListener, err = net.Listen("tcp", metricsAddress); err != nil {
					listener.Close()
					return fmt.Errorf("--metrics-listen is %q, expected a free HOST:PORT: %w", metricsAddress, err)
				}
			}
			return gateway.Serve(command.Context(), listener, metricsListener, config, newServerLogger(command, slog.LevelInfo))
		},
	}
	command.Flags().StringVar(&clientDirectory, "client-directory", "", "`directory` of the client identity (default DIRECTORY/client)")
	command.Flags().StringVar(&address, "listen", "", "`address` to listen on: unix:PATH or a loopback HOST:PORT")
	command.Flags().StringVar(&metricsAddress, "metrics-listen", "", "`HOST:PORT` for /metrics, /healthz and /readyz, without authentication (default none)")
	command.Flags().BoolVar(&trustsLocalUsers, "trust-local-users", false, "allow a port, or a socket in a directory that other users can change")
	requireFlags(command, "listen")
	return command
}
