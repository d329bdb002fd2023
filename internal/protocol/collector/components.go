package collector

import (
	"github.com/wilhaven/qcmesh/internal/protocol/collector/directory"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// These are the parts of the components that drivers use.
type (
	// Directory is what a client knows of the mesh.
	Directory = directory.Directory
	// GroupSize is what a client knows of the number of owners in a group.
	GroupSize = directory.GroupSize
	// Environment performs a collector's I/O.
	Environment = linkpool.Environment
	// Link is one connection to a verifier.
	Link = linkpool.Link
)

// AttemptTimeout bounds one try for a verdict.
const AttemptTimeout = timing.AttemptTimeout

// ErrRejected is wrapped by the error of a call that no verifier will serve.
var ErrRejected = outcome.ErrRejected

// NewDirectory is directory.New.
func NewDirectory(seeds []string, trustedReplicas int) *Directory {
	return directory.New(seeds, trustedReplicas)
}

// IsDescriptorError reports whether err means that the process or the system has no free file descriptor.
func IsDescriptorError(err error) bool { return outcome.IsDescriptorError(err) }
