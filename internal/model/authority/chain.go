package authority

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/signature"
)

const (
	// MaxGeneration is the length of the longest chain. The envelope has one byte for it.
	MaxGeneration = 255
	// MaxOverheadBytes bounds what a signed document adds to its body.
	MaxOverheadBytes = len(envelopeMagic) + 1 + MaxGeneration*linkBytes + ed25519.SignatureSize

	envelopeMagic = "qcmesh/signed/v2"
	linkDomain    = "qcmesh/authority-link/v1"
	linkBytes     = 2*ed25519.PublicKeySize + ed25519.SignatureSize
)

// Errors for an authentic document whose chain does not extend the known one.
var (
	ErrSuperseded = errors.New("the document is signed under a superseded authority generation")
	ErrConflict   = errors.New("the document's authority chain conflicts with the known one")
)

// Link names the two keys of one generation.
type Link struct {
	AuthorityKey, RecoveryKey certificate.PublicKey
	Signature                 certificate.SignatureBytes
}

// Code implements codec.Value.
func (l *Link) Code(c *codec.Coder) {
	c.Array(l.AuthorityKey[:])
	c.Array(l.RecoveryKey[:])
	c.Array(l.Signature[:])
}

// Chain is the history of a mesh's keys, and its length is the generation. One of the
// anchor's keys signs the first link. The recovery key of each link
// signs the next one, so no later authority key can extend a chain. A chain is immutable.
type Chain []Link

// Code implements codec.Value.
func (c *Chain) Code(coder *codec.Coder) { codec.Slice(coder, (*[]Link)(c), (*Link).Code) }

// CheckExtends returns nil if known is a prefix of c, or equals it.
func (c Chain) CheckExtends(known Chain) error {
	switch commonCount := c.countCommonLinks(known); commonCount {
	case len(known):
		return nil
	case len(c):
		return fmt.Errorf("%w: it has generation %d, expected at least %d", ErrSuperseded, len(c), len(known))
	default:
		return fmt.Errorf("%w in generation %d", ErrConflict, commonCount+1)
	}
}

func (c Chain) countCommonLinks(other Chain) int {
	count := 0
	for count < min(len(c), len(other)) && c[count] == other[count] {
		count++
	}
	return count
}

// GetAuthorityKey returns the key that signs documents under chain.
func (a Anchor) GetAuthorityKey(chain Chain) certificate.PublicKey {
	if len(chain) == 0 {
		return a.PublicKey
	}
	return chain[len(chain)-1].AuthorityKey
}

// GetExtendingKey returns the key that signs the link after chain.
func (a Anchor) GetExtendingKey(chain Chain) certificate.PublicKey {
	if len(chain) == 0 {
		return cmp.Or(a.RecoveryKey, a.PublicKey)
	}
	return chain[len(chain)-1].RecoveryKey
}

// Extend returns chain with a link that signingKey has signed. Equal arguments give equal chains.
func (a Anchor) Extend(chain Chain, signingKey ed25519.PrivateKey, authorityKey, recoveryKey certificate.PublicKey) (Chain, error) {
	switch actual, expected := GetPublicKey(signingKey), a.GetExtendingKey(chain); {
	case actual != expected:
		return nil, fmt.Errorf("the recovery key has the public key %s, expected %s", actual, expected)
	case authorityKey == recoveryKey:
		return nil, errors.New("the recovery key must differ from the authority key")
	case len(chain) == MaxGeneration:
		return nil, fmt.Errorf("the authority has generation %d, which is the maximum", MaxGeneration)
	}
	link := Link{AuthorityKey: authorityKey, RecoveryKey: recoveryKey}
	link.Signature = certificate.SignatureBytes(ed25519.Sign(signingKey, a.buildLinkMessage(chain, link)))
	return append(slices.Clip(chain), link), nil
}

func (a Anchor) buildLinkMessage(previous Chain, link Link) []byte {
	return buildMessage(linkDomain, a.Mesh, encodeEnvelope(previous), slices.Concat(a.PublicKey[:], link.AuthorityKey[:], link.RecoveryKey[:]))
}

// isChainAuthentic verifies the links of chain that known, an authentic chain, lacks.
func (a Anchor) isChainAuthentic(chain, known Chain) bool {
	for index := chain.countCommonLinks(known); index < len(chain); index++ {
		key, link := a.GetExtendingKey(chain[:index]), chain[index]
		if !signature.Verify((*[32]byte)(&key), a.buildLinkMessage(chain[:index], link), &link.Signature) {
			return false
		}
	}
	return true
}

func encodeEnvelope(chain Chain) []byte {
	if len(chain) == 0 {
		return nil
	}
	envelope := append([]byte(envelopeMagic), byte(len(chain)))
	for index := range chain {
		envelope = codec.Append(envelope, &chain[index])
	}
	return envelope
}

// splitEnvelope returns the unverified chain of signed and the bytes that follow it.
// If the envelope is truncated, those are empty, and no signature verifies.
func splitEnvelope(signed Signed) (chain Chain, remainder []byte) {
	remainder, hasEnvelope := bytes.CutPrefix(signed, []byte(envelopeMagic))
	if !hasEnvelope {
		return nil, signed
	}
	if len(remainder) == 0 || remainder[0] == 0 || len(remainder) < 1+int(remainder[0])*linkBytes {
		return nil, nil
	}
	chain, remainder = make(Chain, remainder[0]), remainder[1:]
	for index := range chain {
		if codec.Decode(remainder[:linkBytes], &chain[index]) != nil {
			return nil, nil
		}
		remainder = remainder[linkBytes:]
	}
	return chain, remainder
}

// GetChain returns the chain of a document that has been opened.
func GetChain(signed Signed) Chain {
	chain, _ := splitEnvelope(signed)
	return chain
}

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) certificate.PublicKey {
	return certificate.PublicKey(key.Public().(ed25519.PublicKey))
}
