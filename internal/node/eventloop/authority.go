package eventloop

import "github.com/wilhaven/qcmesh/internal/model/authority"

// saveAuthorityGeneration keeps the first address book of a new authority generation outside
// the store. No later commit is acknowledged meanwhile.
func (l *Loop) saveAuthorityGeneration() {
	signed := l.verifier.Log.GetSignedAddressBook().Signed
	chain := authority.GetChain(signed)
	if l.verifier.Err() != nil || l.isSavingAddressBook || len(chain) <= len(authority.GetChain(l.initialAddressBook)) {
		return
	}
	l.initialAddressBook, l.isSavingAddressBook = signed, true
	l.Logger.Info("adopted a new authority generation", "generation", len(chain))
	l.diskWork.Go(func() {
		if err := l.Node.SaveReceivedAddressBook(signed); err != nil {
			l.Logger.Error("cannot save the authority generation outside the data directory; copy address-book.bin from the admin directory", "error", err)
		}
		l.post(func() {
			l.isSavingAddressBook = false
			l.saveAuthorityGeneration()
			l.poller.Wake()
		})
	})
}
