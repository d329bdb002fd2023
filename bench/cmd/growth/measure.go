package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

const (
	// settleDelay precedes each reading of RSS.
	settleDelay                  = 10 * time.Second
	measuredNode topology.NodeID = 3
	verdictCount                 = 21
)

// recordFigure adds one sample of a named figure.
type recordFigure func(name string, value float64)

type measurement func(*mesh, context.Context, recordFigure) error

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

func (u commandUsage) record(name string, record recordFigure) {
	record(name+", ms", toMilliseconds(u.elapsed))
	record(name+", CPU ms", toMilliseconds(u.cpuTime))
	record(name+", MiB", u.peakMiB)
}

func (m *mesh) readNodeUsage() (procfs.ProcStat, error) {
	process, err := procfs.NewProc(m.GetProcess(measuredNode).PID())
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

func (m *mesh) recordSettledMemory(event string, record recordFigure) error {
	time.Sleep(settleDelay)
	usage, err := m.readNodeUsage()
	record("RSS after "+event+", MiB", float64(usage.ResidentMemory())/(1<<20))
	return err
}

func (m *mesh) measureRollover(ctx context.Context, record recordFigure) error {
	usage, err := m.applyUpdates(ctx, 1, m.buildNextDay)
	if err != nil {
		return err
	}
	usage.record("a day's registry apply", record)
	return m.recordSettledMemory("a rollover", record)
}

func (m *mesh) measureCommands(ctx context.Context, record recordFigure) error {
	for _, arguments := range [][]string{
		{"status"}, {"topology"}, {"committee"}, {"committee", "--json"}, {"committee", formatCommitteeName(1)},
		{"lineage", formatSignerID(0), formatSignerID(1)}, {"evidence", "list"}, {"evidence", "exposure", "--signer", formatSignerID(0)},
		{"record", "--committee", formatCommitteeName(1), "--epoch", "1", "--round", "1"},
		{"identity", "issue", fmt.Sprint("bank-", m.day), "--output", fmt.Sprint(m.Directory, "/bank-", m.day)},
		{"identity", "revoke", fmt.Sprint("bank-", m.day)},
	} {
		usage, err := m.runCommand(ctx, arguments...)
		if err != nil {
			return err
		}
		usage.record(fmt.Sprint(arguments[:min(len(arguments), 2)]), record)
	}
	return nil
}

// measureFirstVerdict times new Go clients from their creation to an acceptance.
func (m *mesh) measureFirstVerdict(ctx context.Context, record recordFigure) error {
	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(m.Directory))
	if err != nil {
		return err
	}
	for index := range verdictCount {
		signed := &certificate.Certificate{Key: certificate.Key{Committee: formatCommitteeName(index), Epoch: m.day}}
		for _, id := range m.listMembers(index)[:threshold] {
			signed.Sign("local", deriveKey(id))
		}
		start := time.Now()
		verifier, err := client.New(config)
		if err != nil {
			return err
		}
		result, err := verifier.Verify(ctx, signed)
		record("a client's first verdict, ms", toMilliseconds(time.Since(start)))
		verifier.Close()
		if err != nil || result.Verdict != certificate.VerdictAccept {
			return fmt.Errorf("%s has result %+v and error %w, expected an acceptance", signed.Key, result, err)
		}
	}
	return nil
}

func (m *mesh) restartNode(ctx context.Context, event string, whileStopped func() error, record recordFigure) error {
	m.GetProcess(measuredNode).Kill()
	if err := whileStopped(); err != nil {
		return err
	}
	start := time.Now()
	if err := m.Start(measuredNode); err != nil {
		return err
	}
	if err := m.WaitUntilReady(ctx, measuredNode); err != nil {
		return err
	}
	record(event+", ms", toMilliseconds(time.Since(start)))
	usage, err := m.readNodeUsage()
	if err != nil {
		return err
	}
	record(event+", CPU ms", usage.CPUTime()*1000)
	return m.recordSettledMemory(event, record)
}

func (m *mesh) measureRestart(ctx context.Context, record recordFigure) error {
	return m.restartNode(ctx, "a restart", func() error { return nil }, record)
}

func (m *mesh) measureRefill(ctx context.Context, record recordFigure) error {
	eraseDisk := func() error { return os.RemoveAll(config.GetDataDirectory(m.Directory, measuredNode)) }
	return m.restartNode(ctx, "a refill", eraseDisk, record)
}

// measureLoad fails if the run's history has a violation.
func (m *mesh) measureLoad(ctx context.Context, record recordFigure) error {
	var output bytes.Buffer
	_, err := m.runCommandWithOutput(ctx, &output, "load", "--json", "--rate", "2000", "--committees", "100", "--signers", "1100")
	if err != nil {
		return err
	}
	var report history.Report
	if err := json.Unmarshal(output.Bytes(), &report); err != nil {
		return err
	}
	record("p50 at 2,000/s, ms", report.P50Ms)
	record("p99 at 2,000/s, ms", report.P99Ms)
	record("CPU per certificate, µs", report.Usage.CPUMicrosecondsPerCertificate)
	return m.recordSettledMemory("the load", record)
}
