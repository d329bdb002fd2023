package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/bench/internal/harness/harnesstest"
	"github.com/wilhaven/qcmesh/bench/internal/reference"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestMain(m *testing.M) { harnesstest.RunMain(m, main) }

func TestLocalRunSyncsAndRemovesItsData(t *testing.T) {
	for _, mode := range []string{"--coordinated=false", "--coordinated"} {
		directory := t.TempDir()
		result := harnesstest.RunLoad(t, 500, mode, "--nodes", "10", "--rate", "1000", "--duration", "500ms", "--warm-up", "0s", "--directory", directory)
		if result.Usage.SyncsPerCertificate <= 0 || result.Usage.CPUMicrosecondsPerCertificate < 25 || len(result.Timeline) == 0 {
			t.Errorf("result with %s is %+v, expected syncs, CPU time and a timeline", mode, result)
		}
		if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
			t.Errorf("directory holds %v (error %v), expected nothing", entries, err)
		}
	}
}

// reserveGroup returns the addresses of one group, and a groups file with them.
func reserveGroup(t *testing.T) (addresses []string, groupsPath string) {
	ports, err := supervisor.ReservePorts(reference.ReplicaCount)
	meshtest.RequireNoError(t, err)
	t.Cleanup(ports.Release)
	for node := range reference.ReplicaCount {
		addresses = append(addresses, harness.FormatLocalAddress(ports.BasePort+node))
	}
	return addresses, meshtest.WriteFile(t, "groups.txt", "# one group\r\n"+strings.Join(addresses, "@east ")+"@west")
}

func startReplicas(t *testing.T, addresses ...string) (pids []int) {
	serve := harnesstest.NewCommand(t, append([]string{"serve", "--directory", t.TempDir()}, addresses...)...)
	output, err := serve.StdoutPipe()
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, serve.Start())
	t.Cleanup(func() { _ = serve.Wait() })
	lines, pids := bufio.NewReader(output), make([]int, len(addresses))
	for index := range pids {
		_, err := fmt.Fscanln(lines, new(string), &pids[index])
		meshtest.RequireNoError(t, err)
	}
	return pids
}

func TestShardsMerge(t *testing.T) {
	t.Parallel()
	addresses, groupsPath := reserveGroup(t)
	startReplicas(t, addresses...)
	startAt := strconv.FormatInt(time.Now().Unix()+8, 10)
	paths := []string{filepath.Join(t.TempDir(), "0.history"), filepath.Join(t.TempDir(), "1.history")}
	var shards sync.WaitGroup
	for index, path := range paths {
		shards.Go(func() {
			harnesstest.RunLoad(t, 250, "load", "--groups", groupsPath, "--rate", "1000", "--duration", "500ms",
				"--start-at", startAt, "--shard", strconv.Itoa(index)+"/2", "--history", path)
		})
	}
	shards.Wait()
	if merged := harnesstest.RunLoad(t, 500, "merge", "--affected", "3", paths[0], paths[1]); merged.Affected == nil || merged.Affected.Count != 500 {
		t.Errorf("affected is %+v, expected the 500 records of the only group", merged.Affected)
	}
	if harnesstest.NewCommand(t, "merge", paths[0], paths[0]).Run() == nil {
		t.Error("merge counted one shard twice, expected an error")
	}
}

// startLoad returns once the replica with pid has stored records of the load.
func startLoad(t *testing.T, pid int, arguments ...string) (waitForResult func() harness.Result) {
	load := harnesstest.NewCommand(t, append([]string{"load", "--rate", "500", "--duration", "2s", "--warm-up", "0s"}, arguments...)...)
	var output strings.Builder
	load.Stdout = &output
	meshtest.RequireNoError(t, load.Start())
	process, err := procfs.NewProc(pid)
	meshtest.RequireNoError(t, err)
	meshtest.WaitUntil(t, func() error {
		const minReadBytes = 50 << 10 // more than the process reads before the first record
		counters, err := process.IO()
		if err == nil && counters.RChar < minReadBytes {
			err = fmt.Errorf("the replica has read %d bytes, expected %d", counters.RChar, minReadBytes)
		}
		return err
	})
	return func() (result harness.Result) {
		meshtest.RequireNoError(t, load.Wait())
		meshtest.RequireNoError(t, json.Unmarshal([]byte(output.String()), &result))
		return result
	}
}

func TestRecordsNeedThreeReplicasAndSurviveFailures(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"--coordinated=false", "--coordinated"} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,restarted=%t", mode, isRestarted), func(t *testing.T) {
				t.Parallel()
				addresses, groupsPath := reserveGroup(t)
				pids, timeout := startReplicas(t, addresses...), "1s"
				if isRestarted {
					timeout = "1m"
				}
				waitForResult := startLoad(t, pids[0], mode, "--groups", groupsPath, "--site", "east", "--timeout", timeout)
				for index, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL, syscall.SIGTERM} {
					meshtest.RequireNoError(t, syscall.Kill(pids[index], signal))
				}
				if isRestarted {
					meshtest.WaitUntil(t, func() error {
						if syscall.Kill(pids[1], 0) == nil {
							return fmt.Errorf("process %d still exists", pids[1])
						}
						return nil
					})
					startReplicas(t, addresses[1])
				}
				if result := waitForResult(); (result.UnresolvedCount == 0) != isRestarted || result.AcceptedCount+result.UnresolvedCount != 1000 {
					t.Errorf("%d records accepted and %d unresolved, expected 1,000 in all, and unresolved ones only with two replicas", result.AcceptedCount, result.UnresolvedCount)
				}
			})
		}
	}
}
