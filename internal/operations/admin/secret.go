package admin

import (
	"crypto/hmac"
	"crypto/sha256"
)

// DeriveSecret returns a secret for purpose that is the same in every copy of the
// admin directory. It reveals nothing about the authority's key.
func (a *Admin) DeriveSecret(purpose string) []byte {
	mac := hmac.New(sha256.New, a.Mesh.Authority.PrivateKey.Seed())
	mac.Write([]byte("qcmesh/derived-secret/v1\n" + purpose))
	return mac.Sum(nil)
}
