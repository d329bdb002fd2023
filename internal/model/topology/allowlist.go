package topology

import (
	"crypto/sha256"

	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// KeyHash identifies a node's TLS key. The zero value stands for an unknown one.
type KeyHash [sha256.Size]byte

// HashKey returns the hash of a DER-encoded SubjectPublicKeyInfo.
func HashKey(publicKeyInfo []byte) KeyHash { return sha256.Sum256(publicKeyInfo) }

// Code implements codec.Value.
func (h *KeyHash) Code(c *codec.Coder) { c.Array(h[:]) }

// NodeKey is a node's TLS key, as its certificate describes it.
type NodeKey struct {
	Generation KeyGeneration
	Hash       KeyHash
}

// LacksHash reports whether the node has a key whose hash is unknown, as in the book of an earlier release.
func (s KeyState) LacksHash() bool {
	return s.Hash == KeyHash{} && !s.AwaitsReplacement && !s.MinGeneration.IsRetired()
}

// IsListed reports whether key is the one that the node's peers admit. Without a hash, any unrevoked key is.
func (s KeyState) IsListed(key NodeKey) bool {
	return !s.IsRevoked(key.Generation) && !s.AwaitsReplacement && (s.LacksHash() || key.Hash == s.Hash)
}

// contradicts reports whether s and other list different keys of one generation.
func (s KeyState) contradicts(other KeyState) bool {
	return s.MinGeneration == other.MinGeneration && !s.LacksHash() && !other.LacksHash() && s.Hash != other.Hash
}
