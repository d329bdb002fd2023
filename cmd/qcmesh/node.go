package main

import (
	"log/slog"
	"os"
	"runtime"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

func newNodeCommand(global *globalOptions) *cobra.Command {
	var (
		idText   string
		logLevel slog.Level
	)
	command := &cobra.Command{
		Use:   "node --id NODE",
		Short: "Run one verifier in the foreground",
		Long: "Run one verifier in the foreground, with JSON logs on standard error.\n" +
			"Exit status 78 means that another copy has superseded it: do not restart it automatically.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			id, err := topology.ParseNodeID(idText)
			if err != nil {
				return err
			}
			config, err := config.Load(global.directory, id)
			if err != nil {
				return err
			}
			shareHostCPUs(config)
			logger := newServerLogger(command, logLevel)
			return node.Run(command.Context(), config, logger)
		},
	}
	command.Flags().StringVar(&idText, "id", "", "node ID, such as node-3")
	command.Flags().TextVar(&logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	requireFlags(command, "id")
	return command
}

// shareHostCPUs sets the node's thread count. GOMAXPROCS in the environment overrides its share of the host.
func shareHostCPUs(nodeConfig *config.Node) {
	if os.Getenv("GOMAXPROCS") != "" {
		nodeConfig.SetThreadCount(runtime.GOMAXPROCS(0), runtime.NumCPU())
		return
	}
	// Without /proc the host's size is unknown, and the node keeps all CPUs that it is allowed.
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := proc.Stat(); err == nil {
			nodeConfig.SetThreadCount(nodeConfig.ChooseThreadCount(runtime.GOMAXPROCS(0), len(stat.CPU)), runtime.NumCPU())
		}
	}
}
