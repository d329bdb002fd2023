// Package interfaces times each API protocol and each kind of request with
// closed-loop load, and checks every answer.
//
// The mesh has two groups of six. Group 1 is drained, so group 0 owns every key
// and a request to a node of group 1 is forwarded.
package interfaces

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
)

const (
	nodeCount      = 2 * meshdirectory.DefaultReplicas
	ownerNode      = 1
	forwardingNode = meshdirectory.DefaultReplicas
)

// Parts lists the tables. The registry part is last, since it enlarges every heap.
var Parts = []string{"protocols", "overload", "requests", "registry"}

var partFunctions = map[string]func(*benchmark, context.Context) error{
	"protocols": (*benchmark).measureProtocols,
	"overload":  (*benchmark).measureOverload,
	"requests":  (*benchmark).measureRequests,
	"registry":  (*benchmark).measureRegistry,
}

// Options holds the flags of the command.
type Options struct {
	Directory, Executable     string
	Parts                     []string
	Rows                      *regexp.Regexp
	RequestCount, SignerCount int
	Duration                  time.Duration
}

func (o *Options) validate() error {
	for _, part := range o.Parts {
		if partFunctions[part] == nil {
			return fmt.Errorf("--parts has %q, expected one of %v", part, Parts)
		}
	}
	if o.SignerCount < 1100 || o.SignerCount%100 != 0 {
		return fmt.Errorf("--signers is %d, expected a multiple of 100 that is at least 1100", o.SignerCount)
	}
	if o.RequestCount <= 0 || o.Duration <= 0 {
		return fmt.Errorf("--requests is %d and --duration is %s, expected positive values", o.RequestCount, o.Duration)
	}
	return nil
}

type benchmark struct {
	Options
	output       io.Writer
	mesh         *supervisor.TemporaryMesh
	admin        *admin.Admin
	clientConfig client.Config
	// gateway is nil until a row needs it.
	gateway *exec.Cmd
	// committeeCount and roundCount make names and decision keys unique.
	committeeCount, roundCount int
	// proofCount is the number of signers that have equivocated.
	proofCount atomic.Int64
}

// RunBenchmark writes one Markdown table per part. A wrong answer is an error.
func RunBenchmark(ctx context.Context, options Options, output io.Writer) (err error) {
	if err := options.validate(); err != nil {
		return err
	}
	if options.Executable == "" {
		directory, err := os.MkdirTemp("", "qcmesh-build-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		if err := harness.BuildCommands(ctx, directory, ".", "./cmd/qcmesh"); err != nil {
			return err
		}
		options.Executable = filepath.Join(directory, "qcmesh")
	}
	mesh, err := supervisor.StartTemporaryMesh(ctx, options.Executable, meshdirectory.Options{IsTestMesh: true, Directory: options.Directory, NodeCount: nodeCount})
	if err != nil {
		return err
	}
	b := &benchmark{Options: options, output: output, mesh: mesh}
	return errors.Join(b.runParts(ctx), mesh.Close())
}

func (b *benchmark) runParts(ctx context.Context) (err error) {
	b.clientConfig, err = client.LoadConfig(meshdirectory.GetClientDirectory(b.mesh.Directory))
	if err != nil {
		return err
	}
	b.admin, err = admin.Open(b.mesh.Directory)
	if err != nil {
		return err
	}
	defer b.admin.Close()
	defer func() { stopProcess(b.gateway) }()
	if _, err := b.admin.Apply(ctx, &registry.Update{Drains: []topology.GroupID{1}}); err != nil {
		return err
	}
	for _, part := range b.Parts {
		if err := partFunctions[part](b, ctx); err != nil {
			return fmt.Errorf("part %s: %w", part, err)
		}
	}
	return nil
}

func (b *benchmark) printHeader(name string, figureNames ...string) {
	fmt.Fprintf(b.output, "\n| %s | %s |\n|---|%s\n", name, strings.Join(figureNames, " | "), strings.Repeat("--:|", len(figureNames)))
}

// measureRow prints the figures of measure, if --rows selects name. Connections
// that measure opens with its context are closed when it returns.
func (b *benchmark) measureRow(ctx context.Context, name string, measure func(context.Context) ([]float64, error)) error {
	if !b.Rows.MatchString(name) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	figures, err := measure(ctx)
	if err != nil {
		return fmt.Errorf("row %q: %w", name, err)
	}
	row := "| " + name
	for _, figure := range figures {
		if figure < 100 {
			row += fmt.Sprintf(" | %.3g", figure)
		} else {
			row += fmt.Sprintf(" | %.0f", figure)
		}
	}
	_, err = fmt.Fprintln(b.output, row+" |")
	return err
}
