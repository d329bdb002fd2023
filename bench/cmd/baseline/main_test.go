package main

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/bench/internal/harness/harnesstest"
	"github.com/wilhaven/qcmesh/internal/operations/deployment"
)

func TestMain(m *testing.M) { harnesstest.RunMain(m, main) }

func TestLocalRunSyncsAndRemovesItsData(t *testing.T) {
	directory := t.TempDir()
	result := harnesstest.RunLoad(t, 500, "--nodes", "10", "--rate", "1000", "--duration", "500ms", "--prewrite-mib", "1", "--directory", directory)
	if result.Usage.SyncsPerCertificate <= 0 || result.Usage.CPUMicrosecondsPerCertificate <= 0 {
		t.Errorf("usage is %+v, expected syncs and CPU time", result.Usage)
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("directory holds %v (error %v), expected nothing", entries, err)
	}
}

func TestShardsOverTwoHostsMerge(t *testing.T) {
	ports, err := deployment.ReservePorts(10)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	directory := t.TempDir()
	hostsPath := filepath.Join(directory, "hosts")
	if err := os.WriteFile(hostsPath, []byte("127.0.0.1\n127.0.0.2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	layout := []string{"--hosts", hostsPath, "--nodes", "10", "--base-port", strconv.Itoa(ports.BasePort)}
	for _, host := range []string{"127.0.0.1", "127.0.0.2"} {
		serve := harnesstest.NewCommand(t, slices.Concat([]string{"serve", "--host", host, "--directory", directory}, layout)...)
		if err := serve.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() {
			if _ = serve.Wait(); !serve.ProcessState.Success() {
				t.Errorf("serve on %s ended with %s after SIGTERM, expected status 0", host, serve.ProcessState)
			}
		})
	}

	startAt := strconv.FormatInt(time.Now().Unix()+8, 10)
	paths := []string{filepath.Join(directory, "0.history"), filepath.Join(directory, "1.history")}
	var shards sync.WaitGroup
	for index, path := range paths {
		shards.Go(func() {
			harnesstest.RunLoad(t, 250, slices.Concat([]string{
				"load", "--rate", "1000", "--duration", "500ms", "--start-at", startAt,
				"--shard", strconv.Itoa(index) + "/2", "--history", path,
			}, layout)...)
		})
	}
	shards.Wait()
	harnesstest.RunLoad(t, 500, "merge", paths[0], paths[1])
	if harnesstest.NewCommand(t, "merge", paths[0], paths[0]).Run() == nil {
		t.Error("merge counted one shard twice, expected an error")
	}
}
