package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
)

const (
	nodeCount      = 6
	committeeCount = 2000
	signerCount    = 20_000
	memberCount    = 11
	threshold      = 7
	// exitIncomplete is the status of an exposure that includes pruned epochs.
	exitIncomplete = 3
)

// mesh is one group of local nodes whose committees all rotate daily.
type mesh struct {
	supervisor.Supervisor
	options *options
	// day is the number of the live epochs.
	day uint64
}

// commandUsage is the cost of one run of the qcmesh binary.
type commandUsage struct {
	elapsed, cpuTime time.Duration
	// peakMiB is at least this program's own peak, which a child inherits.
	peakMiB float64
}

func (m *mesh) runCommand(ctx context.Context, arguments ...string) (commandUsage, error) {
	return m.runCommandWithOutput(ctx, io.Discard, arguments...)
}

func (m *mesh) runCommandWithOutput(ctx context.Context, output io.Writer, arguments ...string) (commandUsage, error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, m.Executable, append(arguments, "--directory", m.Directory)...)
	command.Stdout, command.Stderr = output, &stderr
	start := time.Now()
	err := command.Run()
	if err != nil && command.ProcessState.ExitCode() != exitIncomplete {
		return commandUsage{}, fmt.Errorf("qcmesh %s: %w: %s", strings.Join(arguments, " "), err, &stderr)
	}
	state := command.ProcessState
	peakMiB := float64(state.SysUsage().(*syscall.Rusage).Maxrss) / 1024
	return commandUsage{time.Since(start), state.UserTime() + state.SystemTime(), peakMiB}, nil
}

func formatSignerID(index int) string { return fmt.Sprintf("bank-%03d/signer-%d", index%400, index) }

func formatCommitteeName(index int) string { return fmt.Sprint("committee-", index) }

func deriveKey(signerID string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(signerID))
	return ed25519.NewKeyFromSeed(seed[:])
}

func (m *mesh) listMembers(committeeIndex int) []string {
	first := committeeIndex * memberCount
	if m.options.changesMembers {
		first += int(m.day)
	}
	members := make([]string, memberCount)
	for offset := range members {
		members[offset] = formatSignerID((first + offset) % signerCount)
	}
	return members
}

// buildNextDay registers the next epochs, and seals or prunes the previous ones.
func (m *mesh) buildNextDay() *registry.Update {
	m.day++
	update := new(registry.Update)
	for index := range committeeCount {
		name := formatCommitteeName(index)
		update.Committees = append(update.Committees, registry.Committee{Name: name, Epoch: m.day, Threshold: threshold, Members: m.listMembers(index)})
		if m.day > 1 && m.options.retention != "none" {
			update.Seals = append(update.Seals, registry.Range{Committee: name, Epoch: m.day - 1, ThroughRound: registry.AllRounds})
		}
	}
	if m.options.retention == "prune" {
		update.Prunes = update.Seals
	}
	return update
}

func (m *mesh) applyUpdates(ctx context.Context, count int, buildUpdate func() *registry.Update) (commandUsage, error) {
	path := filepath.Join(m.Directory, "registry.jsonl")
	file, err := os.Create(path)
	if err != nil {
		return commandUsage{}, err
	}
	defer file.Close()
	for range count {
		if err := registryfile.Write(file, buildUpdate()); err != nil {
			return commandUsage{}, err
		}
	}
	return m.runCommand(ctx, "registry", "apply", path)
}

func buildSignerUpdate() *registry.Update {
	update := new(registry.Update)
	for index := range signerCount {
		id := formatSignerID(index)
		update.Lineage = append(update.Lineage, registry.Declaration{ID: id, PublicKey: certificate.PublicKey(deriveKey(id)[ed25519.SeedSize:])})
	}
	return update
}

// startAged creates and starts the mesh, and gives it dayCount days of history.
func (m *mesh) startAged(ctx context.Context, basePort, dayCount int) error {
	const daysPerFile = 10
	if _, err := m.runCommand(ctx, "init", "--anchor-directory", filepath.Join(m.Directory, "anchors"), "--nodes", fmt.Sprint(nodeCount), "--replicas", fmt.Sprint(nodeCount), "--base-port", fmt.Sprint(basePort)); err != nil {
		return err
	}
	if err := m.StartAll(""); err != nil {
		return err
	}
	if err := m.WaitUntilReady(ctx); err != nil {
		return err
	}
	_, err := m.applyUpdates(ctx, 1, buildSignerUpdate)
	for ; err == nil && dayCount > 0; dayCount -= daysPerFile {
		_, err = m.applyUpdates(ctx, min(dayCount, daysPerFile), m.buildNextDay)
	}
	return err
}
