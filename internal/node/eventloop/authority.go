package eventloop

import (
	"bytes"

	"github.com/wilhaven/qcmesh/internal/model/authority"
)

// adoptAuthorityGeneration makes later starts begin from the first address book of a new authority generation.
func (l *Loop) adoptAuthorityGeneration() {
	signed := l.verifier.Log.GetSignedAddressBook().Signed
	chain := authority.GetChain(signed)
	if l.verifier.Err() != nil || len(chain) <= len(authority.GetChain(l.initialAddressBook)) {
		return
	}
	l.initialAddressBook = signed
	l.isAddressBookUnsaved = true
	l.Logger.Info("adopted a new authority generation", "generation", len(chain))
}

// saveAuthorityGeneration keeps an adopted book outside the store, before its acknowledgement.
// After an error the next verifier tries again.
func (l *Loop) saveAuthorityGeneration() {
	if !l.isAddressBookUnsaved {
		return
	}
	signed := l.initialAddressBook
	l.writeOutsideStore("save the address book", func() error { return l.Node.SaveReceivedAddressBook(signed) }, func() {
		l.isAddressBookUnsaved = !bytes.Equal(signed, l.initialAddressBook)
	})
}
