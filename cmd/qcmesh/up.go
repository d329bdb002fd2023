package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
)

// The delay between two polls for groups that wait for `qcmesh resume` doubles, because each asks every node.
const (
	minResumePollDelay = 250 * time.Millisecond
	maxResumePollDelay = 4 * time.Second
	// resumePollDelayPerNode raises that maximum in a large mesh.
	resumePollDelayPerNode = 50 * time.Millisecond
)

type upOptions struct {
	*globalOptions
	init        initFlags
	hostName    string
	idTexts     []string
	withExample bool
	// hasCreatedMesh means that this process has written the mesh directory, so no node has run before.
	hasCreatedMesh bool
	// isAsking keeps the reports of a slow start from displacing a question.
	isAsking atomic.Bool
}

func newUpCommand(global *globalOptions) *cobra.Command {
	options := upOptions{globalOptions: global}
	command := &cobra.Command{
		Use:   "up",
		Short: "Create a mesh if needed, and run its nodes until interrupted",
		Long: "Create a mesh if needed, and run each node as its own process until SIGINT or SIGTERM.\n" +
			"A node that exits is reported and is not restarted. If the nodes wait for `qcmesh resume`, its question is asked on a terminal.",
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
		o.hasCreatedMesh = true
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
	slices.Sort(ids)
	return slices.Compact(ids), nil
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
	vouchingCtx, stopVouching := context.WithCancel(ctx)
	defer stopVouching()
	defer o.startStatements(ctx, vouchingCtx.Done())()
	report := func(err error) {
		if !o.isAsking.Load() || !errors.Is(err, supervisor.ErrStillWaiting) {
			printProgress("%v", err)
		}
	}
	return nodes.Monitor(ctx, report, func(readyCount int) error {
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

// startStatements vouches for the first start of a mesh that this process has created, until hasStarted is closed, and leaves every
// other statement to the operator. It does nothing without the authority's key, as on a verifier's host.
func (o *upOptions) startStatements(ctx context.Context, hasStarted <-chan struct{}) (stop func()) {
	mesh, err := admin.Open(o.directory)
	if err != nil {
		return func() {}
	}
	mesh.ReportProgress = func(string, ...any) {} // The supervisor reports what the nodes wait for.
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	if o.hasCreatedMesh {
		stopVouching := mesh.StartVouching(ctx)
		group.Go(func() {
			select {
			case <-hasStarted:
			case <-ctx.Done():
			}
			stopVouching()
		})
	}
	group.Go(func() { o.offerResume(ctx, mesh.WithVolatileAddressBook()) })
	return func() {
		cancel()
		group.Wait()
		_ = mesh.Close()
	}
}

// offerResume asks the question of `qcmesh resume` whenever a group begins to wait for it. Without a terminal or a yes, it names that command.
func (o *upOptions) offerResume(ctx context.Context, mesh *admin.Admin) {
	hasNamedCommand, maxDelay := false, max(maxResumePollDelay, time.Duration(len(mesh.ListNodes()))*resumePollDelayPerNode)
	for delay := minResumePollDelay; ; delay = min(2*delay, maxDelay) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		var waiting []topology.GroupID
		for owners := range slices.Chunk(mesh.FetchStatuses(ctx, mesh.ListNodes()), mesh.Layout.Replicas) {
			if group := mesh.SummarizeGroup(owners); group.NeedsResume {
				waiting = append(waiting, group.ID)
			}
		}
		if hasNamedCommand = hasNamedCommand && len(waiting) > 0; hasNamedCommand || len(waiting) == 0 {
			continue
		}
		// Resume waits for the groups that it is given, and `up` may run only some.
		var groups []topology.GroupID
		if o.hostName != "" || len(o.idTexts) > 0 {
			groups = waiting
		}
		_, err := restore.New(membership.New(mesh)).Resume(ctx, groups, func(plan *restore.Resumption) error {
			o.isAsking.Store(true)
			defer o.isAsking.Store(false)
			return confirmResumption(ctx, plan, false)
		})
		if err == nil || ctx.Err() != nil {
			continue
		}
		if !errors.Is(err, errNoTerminal) && !errors.Is(err, errNotConfirmed) {
			printProgress("%v", err)
		}
		printProgress("The nodes keep waiting. If no machine was rolled back or copied, run in another terminal: %s", formatCommand(o.directory, "resume"))
		hasNamedCommand = true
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
