package authority_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"reflect"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

var book = topology.AddressBook{Version: 3, Nodes: []topology.Address{{API: "a:1", Peer: "a:2", Metrics: "a:3", Site: "east"}}}

// otherDocument has the layout of an address book and another signing domain.
type otherDocument struct{ topology.AddressBook }

func (*otherDocument) SigningDomain() string { return "qcmesh/other/v1" }

func newSigner(mesh string, seed byte) authority.Signer {
	return authority.Signer{Mesh: mesh, PrivateKey: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))}
}

func TestOpenReturnsSignedDocument(t *testing.T) {
	signer := newSigner("local", 1)
	var opened topology.AddressBook
	if err := signer.Anchor().Open(signer.Sign(&book), &opened); err != nil || !reflect.DeepEqual(opened, book) {
		t.Errorf("Open gives %+v and error %v, expected %+v", opened, err, book)
	}
}

func TestOpenRejectsEverythingElse(t *testing.T) {
	signer := newSigner("local", 1)
	signed := signer.Sign(&book)
	invalid := []authority.Signed{
		newSigner("local", 2).Sign(&book),
		newSigner("other", 1).Sign(&book),
		signer.Sign(&otherDocument{book}),
		append(bytes.Clone(signed), 0),
	}
	for index := range signed {
		modified := bytes.Clone(signed)
		modified[index] ^= 1
		invalid = append(invalid, modified, signed[:index])
	}
	for _, candidate := range invalid {
		if err := signer.Anchor().Open(candidate, new(topology.AddressBook)); !errors.Is(err, authority.ErrSignature) {
			t.Errorf("Open(%x) returned %v, expected ErrSignature", candidate, err)
		}
	}
}
