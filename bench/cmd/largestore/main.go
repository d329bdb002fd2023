// Largestore measures maintenance and recovery in one group whose stores hold millions of
// decisions, while the group decides new keys.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
)

const (
	meshName    = "local"
	stepTimeout = 15 * time.Minute
	// warmUpDuration of load precedes the first step.
	warmUpDuration = 3 * time.Second
)

var defaultSteps = []string{"disk", "baseline", "exposure", "acceptances", "old-day", "check", "prune", "idle", "damage", "refill", "restart", "refill-restart", "export", "audit"}

type options struct {
	history
	directory, targetDirectory, executable string
	meshDirectory                          string
	replicaCount                           int
	rate                                   float64
	stepNames                              []string
}

func main() {
	var o options
	root := &cobra.Command{Use: "largestore", Short: "Measure one group with large stores on this machine", Args: cobra.NoArgs}
	root.PreRunE = func(*cobra.Command, []string) error {
		if o.replicaCount < 3 || o.rate < 1 {
			return fmt.Errorf("--replicas is %d and --rate is %g, expected at least 3 and 1", o.replicaCount, o.rate)
		}
		return o.prepareSigners()
	}
	root.RunE = func(command *cobra.Command, _ []string) error { return runBenchmark(command.Context(), &o) }
	root.Flags().IntVar(&o.decisionCount, "decisions", 1_000_000, "approximate number of decisions in each store")
	root.Flags().IntVar(&o.dayCount, "days", 12, "days of history, each with 2,000 epochs")
	root.Flags().IntVar(&o.signatureCount, "signatures", fullSignatureCount, "signatures per stored decision; new decisions always have 10")
	root.Flags().StringVar(&o.directory, "directory", os.TempDir(), "parent of the temporary mesh directory; must be on the disk to measure")
	root.Flags().StringVar(&o.targetDirectory, "target-directory", "", "the same for the refilled store and the export, if they get a disk of their own")
	root.Flags().StringVar(&o.meshDirectory, "mesh-directory", "", "path at which to keep the mesh; an existing one is used as it is, and needs the same sizes")
	root.Flags().StringVar(&o.executable, "qcmesh", "", "path of the qcmesh binary; the default builds this checkout's")
	root.Flags().Float64Var(&o.rate, "rate", 570, "new decisions per second; the default is a group's mean, and 3000 its peak")
	root.Flags().IntVar(&o.replicaCount, "replicas", 6, "group size")
	root.Flags().StringSliceVar(&o.stepNames, "steps", defaultSteps, "steps to run; exposure, acceptances, old-day and check must precede prune, and prune must precede export")
	root.AddCommand(newAccountCommand())
	harness.ExecuteCommand(root)
}

func runBenchmark(ctx context.Context, o *options) (err error) {
	for _, name := range o.stepNames {
		if steps[name].run == nil {
			return fmt.Errorf("--steps has %q, expected some of %q", name, slices.Sorted(maps.Keys(steps)))
		}
	}
	ports, err := supervisor.ReservePorts(o.replicaCount)
	if err != nil {
		return err
	}
	defer ports.Release()
	b := &benchmark{hasTargetDisk: o.targetDirectory != ""}
	temporaryDirectory, err := os.MkdirTemp(o.directory, "qcmesh-largestore-")
	if err != nil {
		return err
	}
	b.Directory = cmp.Or(o.meshDirectory, filepath.Join(temporaryDirectory, "mesh"))
	defer func() {
		b.StopAll()
		if err != nil {
			log, _ := os.ReadFile(supervisor.GetLogPath(b.Directory, measuredNode))
			fmt.Fprintf(os.Stderr, "The log of %s ends with:\n%s", measuredNode, log[max(0, len(log)-1024):])
		}
		err = errors.Join(err, os.RemoveAll(temporaryDirectory), os.RemoveAll(b.targetDirectory))
	}()
	if b.targetDirectory, err = os.MkdirTemp(cmp.Or(o.targetDirectory, o.directory), "qcmesh-largestore-"); err != nil {
		return err
	}
	if b.targetDirectory, err = filepath.Abs(b.targetDirectory); err != nil { // It becomes the target of a symbolic link.
		return err
	}
	if b.Executable = o.executable; b.Executable == "" {
		b.Executable = filepath.Join(temporaryDirectory, "qcmesh")
		if err := harness.BuildCommands(ctx, temporaryDirectory, ".", "./cmd/qcmesh"); err != nil {
			return err
		}
	}
	if err := b.startFilledMesh(ctx, o, ports.BasePort); err != nil {
		return err
	}
	if b.generator, err = newGenerator(ctx, &o.history, meshdirectory.GetClientDirectory(b.Directory), o.rate); err != nil {
		return err
	}
	defer b.client.Close()
	return b.runSteps(ctx, o.stepNames)
}

// startFilledMesh creates and fills the mesh, unless its directory exists.
func (b *benchmark) startFilledMesh(ctx context.Context, o *options, basePort int) (err error) {
	setUpStart := time.Now()
	_, err = os.Stat(b.Directory)
	isNew := errors.Is(err, os.ErrNotExist)
	if isNew {
		err = meshdirectory.Init(meshdirectory.Options{Directory: b.Directory, NodeCount: o.replicaCount, Replicas: o.replicaCount, Mesh: meshName, BasePort: basePort})
	}
	b.nodes = make([]*config.Node, o.replicaCount)
	for id := 0; id < len(b.nodes) && err == nil; id++ {
		b.nodes[id], err = config.Load(b.Directory, topology.NodeID(id))
	}
	if isNew && err == nil {
		err = o.fillStores(ctx, b.nodes)
	}
	if err != nil {
		return err
	}
	b.initialRuns = b.listFiles("*.run")
	b.evictStores()
	start := time.Now()
	if err := errors.Join(b.StartAll(""), b.resumeAndWait(ctx)); err != nil {
		return err
	}
	b.startedAt = start
	startDuration := time.Since(start)
	if isNew {
		if err := o.registerEpochs(ctx, b.Directory); err != nil {
			return err
		}
	}
	fmt.Printf("%d decisions of %d signatures, %d days, %d stores of %.0f MB in %d files, set up in %.0f s, of which %.2f s to start\n",
		o.decisionCount, o.signatureCount, o.dayCount, o.replicaCount, readStoreSize(ctx, b.nodes[0]), len(b.listFiles("*"))/len(b.nodes),
		time.Since(setUpStart).Seconds(), startDuration.Seconds())
	return nil
}

// resumeAndWait signs the statement that filled stores need at their first start.
func (b *benchmark) resumeAndWait(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	go waitUntil(ctx, func() bool { //nolint:errcheck // WaitUntilReady reports a failure.
		_, err := b.runCommand(ctx, "resume", "--yes")
		return err == nil && b.GetProcess(measuredNode).CheckReady(ctx) == nil
	})
	return b.WaitUntilReady(ctx)
}

// runSteps prints one line per step, with the latencies of the load during it.
func (b *benchmark) runSteps(ctx context.Context, names []string) error {
	warmUp, err := b.runUnderLoad(ctx, func(ctx context.Context) error { return sleepFor(ctx, warmUpDuration) })
	if err != nil {
		return err
	}
	baselineP99 := warmUp.newKeys.computePercentile(0.99)
	for _, name := range names {
		if prepare := steps[name].prepare; prepare != nil {
			if err := prepare(b, ctx); err != nil {
				return fmt.Errorf("prepare %s: %w", name, err)
			}
		}
		var figures string
		action := func(ctx context.Context) (err error) {
			ctx, cancel := context.WithTimeout(ctx, stepTimeout)
			defer cancel()
			figures, err = steps[name].run(b, ctx)
			return err
		}
		b.evictStores()
		if steps[name].isWithoutLoad {
			err = action(ctx)
		} else {
			var result loadResult
			if result, err = b.runUnderLoad(ctx, action); name == "baseline" {
				baselineP99 = result.newKeys.computePercentile(0.99)
			}
			figures += "; " + result.formatLatencies(baselineP99)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		fmt.Printf("%s: %s\n", name, figures)
	}
	return nil
}
