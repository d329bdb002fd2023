package main

import (
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/chaos"
)

const defaultChaosGroupCount = 3

func newChaosCommand(global *globalOptions) *cobra.Command {
	config := chaos.Config{Progress: os.Stderr}
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Inject faults into a temporary mesh under load and check the history",
		Long: "Start a temporary mesh, and under load kill, pause, partition and duplicate its nodes and damage or swap their disks.\n" +
			"Also seal, prune, revoke and replace, and roll back and restore groups or the whole mesh.\n" +
			"It never uses the mesh of --directory. Exit status 1 means a violation; the temporary directory is then kept.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			config.Executable, err = os.Executable()
			if err != nil {
				return err
			}
			if !command.Flags().Changed("nodes") {
				config.NodeCount = defaultChaosGroupCount * config.Replicas
			} else if !command.Flags().Changed("replicas") {
				if config.Replicas, err = meshdirectory.ChooseReplicas(config.NodeCount, false); err != nil {
					return err
				}
			}
			chaos.UseClientProxies()
			report, err := chaos.Run(command.Context(), config)
			if err != nil {
				return err
			}
			return global.printFindings(report, &report.Findings)
		},
	}
	command.Flags().IntVar(&config.NodeCount, "nodes", 0, "number of verifiers (default three groups)")
	command.Flags().IntVar(&config.Replicas, "replicas", meshdirectory.DefaultReplicas, "owners per group; it is 5 if only 5 divides --nodes")
	command.Flags().BoolVar(&config.HasUndeclaredAnchors, "undeclared-anchors", false, "leave the anchors undeclared, and run \"resume\" whenever its statement is true")
	command.Flags().Float64Var(&config.Rate, "rate", 300, "new valid certificates per second")
	command.Flags().DurationVar(&config.Duration, "duration", 20*time.Second, "how long to inject faults")
	command.Flags().Uint64Var(&config.Seed, "seed", 1, "seed of the load and the faults")
	command.AddCommand(newChaosAdminCommand())
	return command
}

func newChaosAdminCommand() *cobra.Command {
	return &cobra.Command{
		Use:                chaos.AdminCommand + " ARGUMENT...",
		Short:              "Run a qcmesh command on the mesh of a chaos run",
		Hidden:             true,
		DisableFlagParsing: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			chaos.UseAdminProxies()
			root := newRootCommand()
			root.SetArgs(arguments)
			return root.ExecuteContext(command.Context())
		},
	}
}

func newChaosNodeCommand() *cobra.Command {
	return &cobra.Command{
		Use:    chaos.NodeCommand + " DIRECTORY",
		Short:  "Run one verifier of a chaos run",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return chaos.RunNode(command.Context(), arguments[0], slog.New(slog.NewJSONHandler(os.Stderr, nil)))
		},
	}
}
