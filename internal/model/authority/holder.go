package authority

import "github.com/wilhaven/qcmesh/internal/base/codec"

// KeyHolderHeader is the HTTP header with a signed KeyHolder in base64.
const KeyHolderHeader = "Qcmesh-Key-Holder"

// KeyHolder shows that the TLS identity Name has the authority's key. A node that cannot
// learn whether an administrator is revoked requires it.
type KeyHolder struct{ Name string }

// SigningDomain implements Document.
func (*KeyHolder) SigningDomain() string { return "qcmesh/key-holder/v1" }

// Code implements codec.Value.
func (h *KeyHolder) Code(c *codec.Coder) { c.String(&h.Name) }
