// Package reports answers questions about committees, signers, keys and acceptances. It changes nothing in the mesh.
package reports

import "github.com/wilhaven/qcmesh/internal/operations/admin"

// Reporter reads the registry and the owners' marks.
type Reporter struct{ *admin.Admin }

// New returns a reporter that reads through session.
func New(session *admin.Admin) *Reporter { return &Reporter{session} }
