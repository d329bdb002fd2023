package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// initFlags are the flags that init and up share.
type initFlags struct {
	options   meshdirectory.Options
	hostsPath string
}

func (f *initFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.IntVar(&f.options.NodeCount, "nodes", 0, "number of verifiers, a multiple of --replicas (default one group)")
	flags.IntVar(&f.options.Replicas, "replicas", meshdirectory.DefaultReplicas, "number of owners in a group; without --hosts it is 5 if only 5 divides --nodes")
	flags.StringVar(&f.options.Mesh, "mesh", meshdirectory.DefaultMesh, "mesh name, which every statement's signature covers")
	flags.IntVar(&f.options.BasePort, "base-port", meshdirectory.DefaultBasePort, "first port on each host; a node uses three")
	flags.StringVar(&f.hostsPath, "hosts", "", "`file` with one \"host [site]\" per line (default 127.0.0.1)")
	flags.StringVar(&f.options.AnchorDirectory, "anchor-directory", "",
		"declare that this `directory` of every host is never snapshotted, backed up or restored, and keep the anchors there")
}

func (f *initFlags) initMesh(command *cobra.Command, directory string) (err error) {
	options := &f.options
	options.Directory = directory
	// Init would read these values as requests for the defaults.
	if options.Replicas == 0 || options.BasePort == 0 || options.Mesh == "" {
		return errors.New("--replicas and --base-port must not be 0, and --mesh must not be empty")
	}
	if !command.Flags().Changed("nodes") {
		options.NodeCount = options.Replicas
	}
	if !command.Flags().Changed("replicas") {
		if options.Replicas, err = meshdirectory.ChooseReplicas(options.NodeCount, f.hostsPath != ""); err != nil {
			return err
		}
	}
	if command.Flags().Changed("anchor-directory") && options.AnchorDirectory == "" {
		return errors.New("--anchor-directory must not be empty")
	}
	if f.hostsPath != "" {
		options.Hosts, err = meshdirectory.ReadHosts(f.hostsPath)
		if err != nil {
			return err
		}
	}
	if err := meshdirectory.Init(*options); err != nil {
		return err
	}
	mesh, err := meshdirectory.LoadMesh(directory)
	if err != nil {
		return err
	}
	warnings := mesh.ListPlacementWarnings()
	if options.AnchorDirectory == "" {
		warnings = append(warnings, "without --anchor-directory the anchors are undeclared: "+meshclient.UndeclaredAnchorAdvice)
	}
	if f.hostsPath != "" {
		warnings = append(warnings, fmt.Sprintf("move %s to an offline medium; only that key can replace a lost or stolen authority key", meshdirectory.GetInitialRecoveryKeyPath(directory)))
	}
	printWarnings(warnings)
	return nil
}

func newInitCommand(global *globalOptions) *cobra.Command {
	var flags initFlags
	command := &cobra.Command{
		Use:   "init",
		Short: "Write the keys, certificates and configuration of a new mesh",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := flags.initMesh(command, global.directory); err != nil {
				return err
			}
			options := flags.options
			result := map[string]any{"directory": options.Directory, "mesh": options.Mesh, "nodeCount": options.NodeCount, "replicas": options.Replicas}
			return global.printResult(result, func(w io.Writer) {
				fmt.Fprintf(w, "Created mesh %q in %s: %d nodes in groups of %d.\n", options.Mesh, options.Directory, options.NodeCount, options.Replicas)
			})
		},
	}
	flags.register(command)
	return command
}
