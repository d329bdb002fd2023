package main

import (
	"testing"

	"github.com/wilhaven/qcmesh/bench/internal/harness/harnesstest"
)

func TestMain(m *testing.M) { harnesstest.RunMain(m, main) }

// The command itself fails on a wrong verdict for a re-check, forgery or conflict.
func TestBothVariantsDecideTheWorkload(t *testing.T) {
	for _, packingSize := range []string{"1", "64"} {
		result := harnesstest.RunLoad(t, 1000, "--pack", packingSize, "--verifiers", "2", "--rate", "1000", "--duration", "1s", "--directory", t.TempDir())
		if usage := result.Usage; usage.EtcdCPUMicrosecondsPerCertificate <= 0 || usage.CPUMicrosecondsPerCertificate <= usage.EtcdCPUMicrosecondsPerCertificate {
			t.Errorf("--pack %s: usage is %+v, expected CPU time of both etcd and the verifiers", packingSize, usage)
		}
	}
}
