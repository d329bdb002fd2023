package client_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func countDescriptors(t *testing.T) int {
	entries, err := os.ReadDir("/proc/self/fd")
	meshtest.RequireNoError(t, err)
	return len(entries)
}

// The clients close before, during and after their background dials and the restart.
func TestCloseAtAnyTimeEndsEveryCallAndLeaksNothing(t *testing.T) {
	const clientCount, maxLifetime = 40, time.Second
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("payments")
	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
	meshtest.RequireNoError(t, err)
	descriptorCount, goroutineCount := countDescriptors(t), runtime.NumGoroutine()

	var pending sync.WaitGroup
	for index := range uint64(clientCount) {
		config.Coordinated = index%4 == 0
		opened, err := client.New(config)
		meshtest.RequireNoError(t, err)
		pending.Go(func() {
			defer opened.Close()
			for end := time.Now().Add(rand.N(maxLifetime)); time.Now().Before(end); time.Sleep(rand.N(maxLifetime / 4)) {
				pending.Add(1)
				opened.Submit(meshtest.SignFirst(committee, index), time.Now().Add(time.Hour), func(result *certificate.Result, err error) {
					defer pending.Done()
					if err == nil && result.Verdict == certificate.VerdictRefuse {
						t.Errorf("result is %+v, expected an acceptance or a hold", result)
					}
				})
			}
		})
	}
	time.Sleep(maxLifetime / 4)
	mesh.KillNodes(0, 1, 2)
	mesh.StartNodes(0, 1, 2)
	pending.Wait()
	meshtest.WaitUntil(t, func() error {
		if descriptors, goroutines := countDescriptors(t), runtime.NumGoroutine(); descriptors > descriptorCount || goroutines > goroutineCount {
			return fmt.Errorf("%d descriptors and %d goroutines remain, expected at most %d and %d", descriptors, goroutines, descriptorCount, goroutineCount)
		}
		return nil
	})
}
