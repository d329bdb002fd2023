package router

import "github.com/wilhaven/qcmesh/internal/protocol/collector"

// GetClientRouter returns the router of a *client.Client. That package sets it, so that the
// gateway can use more than the public API.
var GetClientRouter func(client any) *Router

// GetDirectory returns what the router knows of the mesh.
func (r *Router) GetDirectory() *collector.Directory { return r.directory }
