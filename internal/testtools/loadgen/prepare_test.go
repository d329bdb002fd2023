package loadgen_test

import (
	"bytes"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// progressHook records the progress, and calls onConnect before the clients connect.
type progressHook struct {
	bytes.Buffer
	onConnect func()
}

func (h *progressHook) Write(line []byte) (int, error) {
	if bytes.HasPrefix(line, []byte("Connecting")) {
		h.onConnect()
	}
	return h.Buffer.Write(line)
}

func TestClientsConnectAfterALookupHasTimedOut(t *testing.T) {
	t.Parallel()
	const pauseDuration = 5 * time.Second // longer than a lookup's timeout
	mesh := meshtest.StartMesh(t, 6)
	signalNodes := func(signal syscall.Signal) {
		for id := range topology.NodeID(6) {
			mesh.GetProcess(id).Signal(signal)
		}
	}
	t.Cleanup(func() { signalNodes(syscall.SIGCONT) })
	progress := &progressHook{onConnect: func() {
		signalNodes(syscall.SIGSTOP)
		time.AfterFunc(pauseDuration, func() { signalNodes(syscall.SIGCONT) })
	}}
	config := loadgen.DefaultConfig()
	config.Rate, config.CommitteeCount, config.SignerCount, config.ClientCount = 1, 1, 11, 1
	run, err := loadgen.Prepare(t.Context(), mesh.Directory, config, progress)
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, run.Close())
	if bytes.Contains(progress.Bytes(), []byte("not every connection")) {
		t.Errorf("the progress has a warning about connections:\n%s", progress.Bytes())
	}
}
