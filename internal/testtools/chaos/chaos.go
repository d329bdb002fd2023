// Package chaos runs a temporary mesh of real processes under load, injects
// overlapping faults, and checks the clients' history against the fault log.
//
// It needs no root, and the server has no fault hooks: partitions happen in TCP
// relays (network.go), and disk faults in a wrapper around the storage file
// system (node.go) or in the files of a stopped node (faults.go).
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/deployment"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

const (
	// MaxNodeCount bounds the relays' ports, of which each pair of nodes needs four.
	MaxNodeCount = 60
	// progressTimeout is how long a mesh without faults may take for any step.
	progressTimeout = time.Minute
	listingInterval = 250 * time.Millisecond
)

// Config describes a run.
type Config struct {
	// Executable is a program with the subcommand NodeCommand, which exits with
	// SupersededExitStatus on server.ErrSuperseded.
	Executable           string
	SupersededExitStatus int

	NodeCount, Replicas int
	// Rate is the number of new certificates per second.
	Rate     float64
	Duration time.Duration
	// Seed fixes the load and the random choices of faults. Which nodes are
	// eligible depends on timing, so a run is not replayed exactly.
	Seed     uint64
	Progress io.Writer
}

// getLoadConfig returns a load with few committees and many conflicts, whose two
// certificates are far enough apart for a fault to fall between them.
func (c *Config) getLoadConfig() loadgen.Config {
	load := loadgen.DefaultConfig()
	load.Rate, load.Duration, load.Seed = c.Rate, c.Duration, c.Seed
	load.WarmUp, load.Timeout = 0, c.Duration+progressTimeout
	load.ClientCount, load.CommitteeCount, load.SignerCount, load.StripeCount = 10, 100, 100, 2
	load.ConflictRate, load.MaxConflictGap, load.EquivocatorCommitteeCount = 8, 3*time.Second, 2
	load.RecheckShare, load.DirectShare = 0.1, 0.5
	return load
}

// Run returns an error only if it could not test the mesh. It deletes its
// directory unless the report has a violation.
func Run(ctx context.Context, config Config) (report *Report, err error) {
	if config.NodeCount < 1 || config.NodeCount > MaxNodeCount {
		return nil, fmt.Errorf("node count is %d, expected 1 to %d", config.NodeCount, MaxNodeCount)
	}
	if config.Replicas < 1 {
		return nil, fmt.Errorf("replica count is %d, expected at least 1", config.Replicas)
	}
	if err := new(config.getLoadConfig()).Validate(); err != nil {
		return nil, err
	}
	ports, err := deployment.ReservePorts(machinesPerNode * config.NodeCount)
	if err != nil {
		return nil, err
	}
	defer ports.Release()
	directory, err := os.MkdirTemp("", "qcmesh-chaos-")
	if err != nil {
		return nil, err
	}
	report, err = runInDirectory(ctx, &config, directory, ports.BasePort)
	if err == nil && report.ViolationCount > 0 {
		report.Directory = directory
		return report, nil
	}
	return report, errors.Join(err, os.RemoveAll(directory))
}

func runInDirectory(ctx context.Context, config *Config, directory string, basePort int) (*Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	mesh, err := newCluster(ctx, config, directory, basePort)
	if err != nil {
		return nil, err
	}
	defer mesh.killAll()
	fmt.Fprintf(config.Progress, "Starting %d verifiers in %s\n", config.NodeCount, directory)
	if err := mesh.startAll(); err != nil {
		return nil, err
	}
	if err := mesh.waitUntilReady(ctx); err != nil {
		return nil, err
	}
	load, err := loadgen.Prepare(ctx, directory, config.getLoadConfig(), config.Progress)
	if err != nil {
		return nil, err
	}
	defer load.Close()

	i := &injector{
		cluster: mesh, config: config, load: load, report: newReport(config.Seed), start: time.Now(),
		random: rand.New(rand.NewPCG(config.Seed, ^uint64(0))),
	}
	if err := i.runFaultsUnderLoad(ctx); err != nil {
		return nil, err
	}
	fmt.Fprintln(config.Progress, "Faults ended; re-checking every certificate and all evidence")
	i.report.addViolation(RuleProgress, i.auditMesh(ctx))
	if err := errors.Join(ctx.Err(), i.inspectProcesses()); err != nil {
		return nil, err
	}
	load.History.Outages = i.findOutages(i.failures)
	return i.report, completeReport(i.report, load.History, filepath.Join(directory, "history"))
}

func (i *injector) runFaultsUnderLoad(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return i.load.SendTimed(ctx, i.start, i.load.Submit) })
	tasks.Go(func() error { return i.injectFaults(ctx) })
	for time.Since(i.start) < i.config.Duration && loadgen.SleepUntil(ctx, time.Now().Add(listingInterval)) == nil {
		tasks.Go(func() error {
			// A listing may fail under faults. One that succeeds must be complete.
			_ = i.load.RecordListing(ctx, i.nodes[rand.IntN(len(i.nodes))].chooseMachine().listen.API)
			return nil
		})
	}
	return tasks.Wait()
}

// auditMesh asks the healed mesh about everything again, and returns the first
// breach of RuleProgress.
func (i *injector) auditMesh(ctx context.Context) error {
	if err := i.waitUntilReady(ctx); err != nil {
		return err
	}
	if err := i.load.SendAudit(ctx); err != nil {
		return err
	}
	recorded := i.load.History
	for index := range recorded.Operations {
		if o := &recorded.Operations[index]; !o.IsDecided() && !o.IsSingleAttempt() {
			return fmt.Errorf("a request for %s in group %d was never decided (last reason: %s)", recorded.GetKey(o.Committee, o.Round), o.Group, o.Reason)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	for _, id := range i.mesh.ListNodes() {
		for err := i.checkEvidenceIsStored(ctx, id); err != nil; err = i.checkEvidenceIsStored(ctx, id) {
			if loadgen.SleepUntil(ctx, time.Now().Add(listingInterval)) != nil {
				return fmt.Errorf("list the evidence at %s: %w", id, err)
			}
		}
	}
	return nil
}

func (i *injector) checkEvidenceIsStored(ctx context.Context, id topology.NodeID) error {
	if err := i.load.RecordListing(ctx, i.nodes[id].getMachine().listen.API); err != nil {
		return err
	}
	recorded := i.load.History
	stored := recorded.Listings[len(recorded.Listings)-1].IndexStored()
	for _, signer := range recorded.Lineage {
		if signer.Equivocator && !stored[string(signer.PublicKey)] {
			return fmt.Errorf("no evidence against %q is stored", signer.ID)
		}
	}
	return nil
}

// completeReport checks recorded, and writes it to path if there is a violation.
func completeReport(report *Report, recorded *history.History, path string) error {
	checked, err := history.Check([]*history.History{recorded}, history.Options{})
	if err != nil {
		return err
	}
	for _, violation := range report.Violations {
		checked.AddViolation(violation.Rule, "%s", violation.Message)
	}
	report.Report = *checked
	report.countSituations(recorded)
	if report.ViolationCount == 0 {
		return nil
	}
	return recorded.WriteFile(path)
}
