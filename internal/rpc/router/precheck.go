package router

import (
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/rpc/prechecker"
)

// Precheck checks the signatures of call, which has not started, if that is quick and can spare the owners their checks.
func (r *Router) Precheck(call *collector.Call) {
	if mesh := r.getPrecheckMesh(call); mesh != "" {
		prechecker.Shared.Check(call, mesh)
	}
}

// PrecheckLater is Precheck without blocking. It then calls start, possibly on another goroutine.
func (r *Router) PrecheckLater(call *collector.Call, start func(*collector.Call)) {
	if mesh := r.getPrecheckMesh(call); mesh != "" {
		prechecker.Shared.CheckLater(call, mesh, start)
	} else {
		start(call)
	}
}

// getPrecheckMesh returns the mesh's name, or "" if that is unknown or the verifiers would check call anyway.
func (r *Router) getPrecheckMesh(call *collector.Call) string {
	if !r.usesPrechecks || call.IncludeReceipt || call.Endpoint != "" {
		return ""
	}
	return r.directory.GetMeshName()
}
