package demo

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// The size and threshold of a Committee.
const (
	MemberCount = 11
	Threshold   = 7
)

// Committee is a committee epoch with software keys.
type Committee struct {
	Mesh, Name string
	Epoch      uint64
	// Parent, if set, is the lineage ID of a parent that all members share.
	Parent string
	Keys   [MemberCount]ed25519.PrivateKey
}

// NewCommittee returns epoch 1 of a committee with new keys.
func NewCommittee(mesh, name string) *Committee {
	committee := &Committee{Mesh: mesh, Name: name, Epoch: 1}
	for index := range committee.Keys {
		seed := make([]byte, ed25519.SeedSize)
		rand.Read(seed)
		committee.Keys[index] = ed25519.NewKeyFromSeed(seed)
	}
	return committee
}

func formatSignerName(index int) string { return fmt.Sprintf("signer-%02d", index) }

// GetMemberID returns the lineage ID of the member at index.
func (c *Committee) GetMemberID(index int) string { return c.Name + "/" + formatSignerName(index) }

// BuildUpdate returns the update that registers the members and the epoch.
func (c *Committee) BuildUpdate() *registry.Update {
	update := &registry.Update{Committees: []registry.Committee{{Name: c.Name, Epoch: c.Epoch, Threshold: Threshold}}}
	var parents []string
	if c.Parent != "" {
		parents, update.Lineage = []string{c.Parent}, []registry.Declaration{{ID: c.Parent}}
	}
	for index, key := range c.Keys {
		publicKey := certificate.PublicKey(key.Public().(ed25519.PublicKey))
		update.Lineage = append(update.Lineage, registry.Declaration{ID: c.GetMemberID(index), Parents: parents, PublicKey: publicKey})
		update.Committees[0].Members = append(update.Committees[0].Members, c.GetMemberID(index))
	}
	return update
}

// SignRelease returns a certificate for the SHA-256 digest of release, signed by
// the members from index start up to, but not including, end.
func (c *Committee) SignRelease(round uint64, release string, start, end int) *certificate.Certificate {
	signed := &certificate.Certificate{
		Key:        certificate.Key{Committee: c.Name, Epoch: c.Epoch, Round: round},
		HeadDigest: sha256.Sum256([]byte(release)),
	}
	for _, key := range c.Keys[start:end] {
		signed.Sign(c.Mesh, key)
	}
	return signed
}
