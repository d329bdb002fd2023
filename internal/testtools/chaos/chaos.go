// Package chaos runs a temporary mesh of real processes under load, injects
// overlapping faults, and checks the clients' history against the fault log.
//
// It needs no root, and the server has no fault hooks: partitions happen in TCP
// proxies (network.go), and disk faults in a wrapper around the storage file
// system (node.go) or in the files of a stopped node (faults.go). An operator's
// actions are the real commands (operator.go).
//
// A run has stages (stage.go). Each is a load with faults inside the fault model,
// and an audit. Between two stages, a majority of a group's disks or more is
// rolled back and restored (rollback.go). With undeclared anchors, the operator also
// runs `qcmesh resume` whenever its statement is true (resume.go).
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

const (
	// MaxNodeCount bounds the proxies' ports, of which each pair of nodes needs four.
	MaxNodeCount = 60
	// progressTimeout is how long a mesh without faults may take for any step.
	progressTimeout = time.Minute
	// maxStageDuration gives a default run three stages, and so two restores.
	maxStageDuration = 7 * time.Second
)

// Config describes a run.
type Config struct {
	// Executable is qcmesh, which has the subcommands NodeCommand and AdminCommand.
	Executable string

	NodeCount, Replicas int
	// HasUndeclaredAnchors makes each cold start wait for `qcmesh resume`, which the run then issues.
	HasUndeclaredAnchors bool
	// Rate is the number of new certificates per second.
	Rate     float64
	Duration time.Duration
	// Seed fixes the load and the random choices of faults. Which nodes are
	// eligible depends on timing, so a run is not replayed exactly.
	Seed     uint64
	Progress io.Writer
}

func (c *Config) countStages() int {
	return max(int((c.Duration+maxStageDuration-1)/maxStageDuration), 1)
}

// getLoadConfig returns a load with few committees and many conflicts, whose two
// certificates are far enough apart for a fault to fall between them.
func (c *Config) getLoadConfig(stageIndex int) loadgen.Config {
	load := loadgen.DefaultConfig()
	load.Rate, load.Duration, load.Seed = c.Rate, c.Duration/time.Duration(c.countStages()), c.Seed+uint64(stageIndex)<<32
	load.WarmUp, load.Timeout = 0, load.Duration+progressTimeout
	load.ClientCount, load.CommitteeCount, load.SignerCount, load.StripeCount = 10, 100, 1000, 2
	load.ConflictRate, load.MaxConflictGap, load.EquivocatorCommitteeCount = 8, 3*time.Second, 2
	load.RecheckShare, load.DirectShare = 0.1, 0.5
	// One stage in three has its certificates coordinated by an owner.
	load.Coordinated = (c.Seed+uint64(stageIndex))%3 == 0
	load.DisablePrecheck = (c.Seed+uint64(stageIndex))%3 != 1
	return load
}

// Run returns an error only if it could not test the mesh. It deletes its
// directory unless the report has a violation. The process must have called
// UseClientProxies.
func Run(ctx context.Context, config Config) (report *Report, err error) {
	if config.NodeCount < 1 || config.NodeCount > MaxNodeCount {
		return nil, fmt.Errorf("node count is %d, expected 1 to %d", config.NodeCount, MaxNodeCount)
	}
	if config.Replicas < 1 {
		return nil, fmt.Errorf("replica count is %d, expected at least 1", config.Replicas)
	}
	if err := new(config.getLoadConfig(0)).Validate(); err != nil {
		return nil, err
	}
	ports, err := supervisor.ReservePorts(machinesPerNode * config.NodeCount)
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
	fmt.Fprintf(config.Progress, "Starting %d verifiers in %s\n", config.NodeCount, directory)
	foreignMesh, err := createForeignMesh(ctx, config, directory)
	if err != nil {
		return nil, err
	}
	defer foreignMesh.Close()
	mesh, err := newCluster(ctx, config, directory, basePort)
	if err != nil {
		return nil, err
	}
	defer mesh.killAll()
	if err := mesh.startAll(); err != nil {
		return nil, err
	}
	if err := mesh.waitUntilReady(ctx, mesh.nodes); err != nil {
		return nil, err
	}
	i := &injector{
		cluster: mesh, operator: operator{config.Executable, directory}, config: config, report: newReport(config.Seed),
		start: time.Now(), random: rand.New(rand.NewPCG(config.Seed, ^uint64(0))),
		complicationRandom:   rand.New(rand.NewPCG(config.Seed, 0)),
		foreignMeshDirectory: foreignMesh.Directory, replacedNodes: make(map[topology.NodeID]bool),
	}
	stopResuming := i.startResuming(ctx)
	err = i.runStages(ctx)
	stopResuming()
	for _, s := range i.stages {
		_ = s.Close() // The history is complete.
	}
	if _, isStuck := errors.AsType[*progressError](err); isStuck && len(i.stages) > 0 {
		i.report.addViolation(RuleProgress, err)
		err = nil
	}
	if err := errors.Join(err, ctx.Err(), i.inspectProcesses()); err != nil {
		return nil, err
	}
	return i.report, i.completeReport()
}

// completeReport checks the stages' histories, and writes them if there is a violation.
func (i *injector) completeReport() error {
	outages, duration := slices.Concat(i.findOutages(i.failures), i.holds), time.Since(i.start)
	var histories []*history.History
	for index, s := range i.stages {
		// All times in the report count from the start of the run, as in the fault log.
		s.History.Outages, s.History.TimedStart, s.History.Duration = outages, 0, duration
		if !i.config.getLoadConfig(index).Coordinated {
			s.History.Outages = slices.Concat(outages, i.findClientOutages(i.failures))
		}
		for _, seal := range s.seals {
			s.History.Seals = append(s.History.Seals, *seal)
		}
		histories = append(histories, s.History)
	}
	checked := history.CheckStages(histories)
	for _, violation := range i.report.Violations {
		checked.AddViolation(violation.Rule, "%s", violation.Message)
	}
	i.report.Report = *checked
	i.report.recordSituations(i.layout, histories)
	if i.report.ViolationCount == 0 {
		return nil
	}
	var err error
	for index, recorded := range histories {
		err = errors.Join(err, recorded.WriteFile(filepath.Join(i.directory, fmt.Sprintf("stage-%d.history", index))))
	}
	return err
}
