package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
)

type upOptions struct {
	*globalOptions
	init        initFlags
	hostName    string
	idTexts     []string
	withExample bool
}

func newUpCommand(global *globalOptions) *cobra.Command {
	options := upOptions{globalOptions: global}
	command := &cobra.Command{
		Use:   "up",
		Short: "Create a mesh if needed, and run its nodes until interrupted",
		Long: "Create a mesh if needed, and run each node as its own process until SIGINT or SIGTERM.\n" +
			"A node that exits is reported and is not restarted.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ids, err := options.prepareNodes(command)
			if err != nil {
				return err
			}
			err = options.runNodes(command.Context(), ids)
			if command.Context().Err() == nil {
				return err
			}
			return nil // A signal is the normal way to stop.
		},
	}
	options.init.register(command)
	command.Flags().StringVar(&options.hostName, "host", "", "start only the nodes of this host")
	command.Flags().StringSliceVar(&options.idTexts, "id", nil, "start only these `nodes`, such as node-5,node-6")
	command.Flags().BoolVar(&options.withExample, "example", false, "register an example committee, and write its keys and a certificate")
	command.MarkFlagsMutuallyExclusive("host", "id")
	return command
}

// prepareNodes creates the mesh if needed, and returns the nodes to start.
func (o *upOptions) prepareNodes(command *cobra.Command) ([]topology.NodeID, error) {
	ids, err := parseEach(o.idTexts, topology.ParseNodeID)
	if err != nil {
		return nil, err
	}
	if !meshdirectory.HasMesh(o.directory) {
		if (o.hostName != "" || len(ids) > 0) && !command.Flags().Changed("nodes") {
			return nil, fmt.Errorf("directory %s holds no mesh; copy the node directories there, or pass --nodes to create one", o.directory)
		}
		if err := o.init.initMesh(command, o.directory); err != nil {
			return nil, err
		}
	}
	if len(ids) == 0 {
		ids, err = meshdirectory.ListNodes(o.directory, o.hostName)
		if err != nil {
			return nil, err
		}
	}
	config, err := config.Load(o.directory, ids[0])
	if err != nil {
		return nil, err
	}
	for name, actual := range map[string]any{
		"nodes": len(config.AddressBook.ListMembers()), "replicas": config.AddressBook.GetLayout(config.Genesis.Replicas).Replicas, "mesh": config.Genesis.Anchor.Mesh, "base-port": config.BasePort,
	} {
		if flag := command.Flag(name); flag.Changed && flag.Value.String() != fmt.Sprint(actual) {
			return nil, fmt.Errorf("--%s is %s, but the mesh in %s has %v; omit the flag or choose another --directory", name, flag.Value, o.directory, actual)
		}
	}
	if flag := command.Flag("anchor-directory"); flag.Changed {
		expected, expectedErr := filepath.Abs(flag.Value.String())
		actual, actualErr := filepath.Abs(config.DeclaredDirectory)
		if err := errors.Join(expectedErr, actualErr); err != nil {
			return nil, err
		}
		if !config.IsAnchorDeclared() || actual != expected {
			return nil, fmt.Errorf("--anchor-directory is %s, but the mesh in %s has %q; omit the flag, or set anchorDirectory in each node's config.json",
				flag.Value, o.directory, config.DeclaredDirectory)
		}
	}
	isDeclared, err := meshdirectory.DeclareLoopbackAnchors(o.directory)
	if isDeclared {
		printProgress("Declared the anchors in %s. Never restore that directory from a backup.", filepath.Join(o.directory, "anchors"))
	}
	slices.Sort(ids)
	return slices.Compact(ids), err
}

func (o *upOptions) runNodes(ctx context.Context, ids []topology.NodeID) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	startTime := time.Now()
	nodes := &supervisor.Supervisor{Executable: executable, Directory: o.directory}
	defer nodes.StopAll()
	if err := nodes.StartIfPortsFree(ids); err != nil {
		return err
	}
	logDirectory := filepath.Dir(supervisor.GetLogPath(o.directory, ids[0]))
	printProgress("Started %d nodes. Logs are in %s.", len(ids), logDirectory)
	stopVouching := o.startVouching(ctx)
	defer stopVouching()
	return nodes.Monitor(ctx, printProgress, func(readyCount int) error {
		stopVouching()
		result := struct {
			NodeCount  int            `json:"nodeCount"`
			ReadyCount int            `json:"readyCount"`
			PIDs       map[string]int `json:"pids"`
			Example    *demo.Example  `json:"example,omitempty"`
		}{NodeCount: len(ids), ReadyCount: readyCount, PIDs: map[string]int{}}
		for _, process := range nodes.ListProcesses() {
			result.PIDs[process.ID.String()] = process.PID()
		}
		if o.withExample {
			result.Example, err = demo.InstallExample(ctx, o.directory)
			if err != nil {
				return fmt.Errorf("install the example: %w", err)
			}
		}
		return o.printResult(result, func(w io.Writer) {
			fmt.Fprintf(w, "%d of %d nodes are ready after %.1f s. Press Ctrl-C to stop them.\n", readyCount, len(ids), time.Since(startTime).Seconds())
			if o.withExample {
				printExampleCommands(w, o.directory, result.Example)
			}
		})
	})
}

// startVouching does nothing without the authority's key, as on a verifier's host.
func (o *upOptions) startVouching(ctx context.Context) (stop func()) {
	mesh, err := admin.Open(o.directory)
	if err != nil {
		return func() {}
	}
	mesh.ReportProgress = printProgress
	stopVouching := mesh.StartVouchingForUpgrade(ctx)
	return func() {
		stopVouching()
		_ = mesh.Close()
	}
}

// formatCommand returns the shell command that runs this program on the mesh in meshDirectory.
func formatCommand(meshDirectory string, arguments ...string) string {
	program := []string{os.Args[0]}
	if meshDirectory != defaultDirectory {
		program = append(program, "--directory", meshDirectory)
	}
	return shellescape.QuoteCommand(append(program, arguments...))
}

func printExampleCommands(w io.Writer, meshDirectory string, example *demo.Example) {
	fmt.Fprintf(w, `
In another terminal, verify the example certificate, then sign and verify your own:

  %[1]s verify %[2]s
  %[1]s sign --committee %[3]s --epoch %[4]d --round 1 --message 'release 1: pay 100 EUR' --output release.json %[5]s/signer-*.pem
  %[1]s verify release.json

Use a new round for each release: sign refuses a second message for one round, which would quarantine the signers.
`, formatCommand(meshDirectory), shellescape.Quote(example.CertificatePath), example.Committee, example.Epoch, shellescape.Quote(example.Directory))
}
