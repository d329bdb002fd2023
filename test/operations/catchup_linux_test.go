package operations

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/admin/health"
	"github.com/wilhaven/qcmesh/internal/operations/admin/report"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// A throttled connection carries about 20 kB a second, so these records take over a minute.
const (
	refilledRoundCount = 3000
	throttleBytes      = 1024
	throttleInterval   = 50 * time.Millisecond
)

// proxyPeerPort moves the peer listener of a stopped node to 127.0.0.2, and forwards its address there.
func proxyPeerPort(t *testing.T, mesh *meshtest.Mesh, id topology.NodeID, isThrottled *atomic.Bool) {
	var settings config.NodeSettings
	directory := config.GetNodeDirectory(mesh.Directory, id)
	meshtest.RequireNoError(t, config.ReadSettings(directory, &settings))
	listener, err := net.Listen("tcp", settings.Listen.Peer)
	meshtest.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	settings.Listen.Peer = fmt.Sprint("127.0.0.2:", listener.Addr().(*net.TCPAddr).Port)
	encoded, err := json.Marshal(&settings)
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, os.WriteFile(filepath.Join(directory, config.SettingsFile), encoded, 0o600))

	copyStream := func(to, from net.Conn) {
		for err := error(nil); err == nil; _, err = io.CopyN(to, from, throttleBytes) {
			if isThrottled.Load() {
				time.Sleep(throttleInterval)
			}
		}
		_ = to.Close()
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			outbound, err := net.Dial("tcp", settings.Listen.Peer)
			if err != nil {
				_ = inbound.Close()
				continue
			}
			go copyStream(inbound, outbound)
			go copyStream(outbound, inbound)
		}
	}()
}

// startSlowRefill erases the disks of some nodes, whose refill is slow until endThrottling is called.
func startSlowRefill(t *testing.T, erased ...topology.NodeID) (mesh *meshtest.Mesh, committee *demo.Committee, endThrottling func()) {
	mesh, owners, isThrottled := meshtest.StartMesh(t, 5), meshtest.ListOwners(0), new(atomic.Bool)
	mesh.KillNodes(owners...)
	for _, id := range owners {
		proxyPeerPort(t, mesh, id, isThrottled)
	}
	mesh.StartNodes(owners...)
	committee = mesh.RegisterCommittee("eur")
	verifier, _ := mesh.OpenClient()
	calls, ctx := errgroup.WithContext(meshtest.NewContext(t))
	calls.SetLimit(32)
	for round := range uint64(refilledRoundCount) {
		calls.Go(func() error {
			_, err := verifier.Verify(ctx, meshtest.SignFirst(committee, round))
			return err
		})
	}
	meshtest.RequireNoError(t, calls.Wait())
	mesh.KillNodes(erased...)
	for _, id := range erased {
		meshtest.RequireNoError(t, os.RemoveAll(config.GetDataDirectory(mesh.Directory, id)))
	}
	isThrottled.Store(true)
	meshtest.RequireNoError(t, mesh.Start(erased...))
	return mesh, committee, func() { isThrottled.Store(false) }
}

func waitUntilCatchingUp(t *testing.T, mesh *meshtest.Mesh, id topology.NodeID) {
	t.Helper()
	observer := mesh.OpenAdmin()
	meshtest.WaitUntil(t, func() error {
		if node := health.FetchStatus(t.Context(), observer.Connection).Groups[0].Nodes[id]; !node.CatchingUp || node.Ready {
			return fmt.Errorf("the status is %+v, expected the node to be catching up", node)
		}
		return nil
	})
}

func TestEmptyDiskVotesOnNewKeysBeforeItsRefillEnds(t *testing.T) {
	t.Parallel()
	mesh, committee, endThrottling := startSlowRefill(t, 4)
	waitUntilCatchingUp(t, mesh, 4)
	mesh.KillNodes(0)
	if check := health.CheckSafeToStop(t.Context(), mesh.OpenAdmin().Connection, 1); check.SafeToStop {
		t.Errorf("the stop check is %+v, expected it not to count node-4", check)
	}
	mesh.KillNodes(1)
	mesh.RequireReason(meshtest.SignFirst(committee, refilledRoundCount), certificate.ReasonQuorumMet)
	mesh.RequireReason(meshtest.SignFirst(mesh.RegisterCommittee("usd"), 0), certificate.ReasonQuorumMet)
	mesh.RunCommand(exitSuccess, "status").RequireText("degraded", "votes only on new keys")
	exposure, err := mesh.OpenAdmin().Reports.FetchExposure(t.Context(), report.ExposureQuery{Signers: []string{committee.GetMemberID(0)}})
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "groups without a majority of complete disks", exposure.IncompleteGroups, []topology.GroupID{0})
	if mesh.GetProcess(4).CheckReady(t.Context()) == nil {
		t.Error("/readyz of node-4 succeeded, expected it to fail until the refill ends")
	}

	endThrottling()
	mesh.KillNodes(2, 3, 4)
	mesh.StartNodes(meshtest.ListOwners(0)...)
	mesh.RequireConflictRefused(committee, refilledRoundCount-1)
}

func TestRestoreDoesNotWaitForRefills(t *testing.T) {
	t.Parallel()
	mesh, _, _ := startSlowRefill(t, 2, 3, 4)
	observer := mesh.OpenAdmin()
	meshtest.WaitUntil(t, func() error {
		for _, node := range health.FetchStatus(t.Context(), observer.Connection).Groups[0].Nodes[2:] {
			if !node.KnownStale {
				return fmt.Errorf("the status is %+v, expected a stale disk", node)
			}
		}
		return nil
	})
	mesh.RunCommand(exitSuccess, "restore", "--all")
	mesh.RequireReason(meshtest.SignFirst(mesh.RegisterCommittee("usd"), 0), certificate.ReasonQuorumMet)
	waitUntilCatchingUp(t, mesh, 4)
}
