package eventloop

import "github.com/wilhaven/qcmesh/internal/model/authority"

// saveAuthorityGeneration keeps the first address book of a new authority generation outside
// the store. It blocks the loop for one fsync per rotation, so that it precedes the acknowledgement.
func (l *Loop) saveAuthorityGeneration() {
	signed := l.verifier.Log.GetSignedAddressBook().Signed
	chain := authority.GetChain(signed)
	if l.verifier.Err() != nil || len(chain) <= len(authority.GetChain(l.initialAddressBook)) {
		return
	}
	l.initialAddressBook = signed
	l.Logger.Info("adopted a new authority generation", "generation", len(chain))
	if err := l.Node.SaveReceivedAddressBook(signed); err != nil {
		l.Logger.Error("cannot save the authority generation outside the data directory; copy address-book.bin from the admin directory", "error", err)
	}
}
