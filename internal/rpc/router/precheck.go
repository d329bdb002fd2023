package router

import (
	"runtime"
	"sync/atomic"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/signature"
)

// maxPrechecksPerThread bounds the wait for a precheck to about a millisecond. Further certificates are left to
// the owners, so a process that is short of CPU is no slower than one that does not precheck.
const maxPrechecksPerThread = 4

// openPrecheckCount covers all routers, because they share the process's CPUs.
var openPrecheckCount atomic.Int32

// Precheck checks the signatures of call, which has not started, if that can spare the owners their checks.
func (r *Router) Precheck(call *collector.Call) {
	if mesh := r.beginPrecheck(call); mesh != "" {
		runPrecheck(mesh, call)
	}
}

// PrecheckLater is Precheck without blocking. It then calls start, possibly on another goroutine.
func (r *Router) PrecheckLater(call *collector.Call, start func(*collector.Call)) {
	mesh := r.beginPrecheck(call)
	if mesh == "" {
		start(call)
		return
	}
	go func() {
		runPrecheck(mesh, call)
		start(call)
	}()
}

// beginPrecheck returns the mesh's name if runPrecheck must follow, and otherwise "".
func (r *Router) beginPrecheck(call *collector.Call) string {
	mesh := r.directory.GetMeshName()
	if mesh == "" || call.IncludeReceipt || call.Endpoint != "" {
		return ""
	}
	if int(openPrecheckCount.Add(1)) > maxPrechecksPerThread*runtime.GOMAXPROCS(0) {
		openPrecheckCount.Add(-1)
		return ""
	}
	return mesh
}

func runPrecheck(mesh string, call *collector.Call) {
	defer openPrecheckCount.Add(-1)
	signed := call.Certificate
	message := certificate.AppendSignedBytes(nil, mesh, signed.Key, signed.HeadDigest)
	var batch signature.Batch
	for index := range signed.Signatures {
		entry := &signed.Signatures[index]
		batch.Add((*[32]byte)(&entry.PublicKey), message, &entry.Signature)
	}
	if batch.Verify() {
		call.PrecheckedMesh = mesh
	}
}
