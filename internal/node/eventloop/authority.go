package eventloop

import "github.com/wilhaven/qcmesh/internal/model/authority"

// saveAuthorityGeneration keeps the first address book of a new authority generation outside
// the store. No later commit is acknowledged meanwhile.
func (l *Loop) saveAuthorityGeneration() {
	if l.verifier.Err() != nil || l.isSavingAddressBook {
		return
	}
	signed, saved, save := l.verifier.Log.Members.GetSignedAddressBook().Signed, &l.initialAddressBook, l.Node.SaveReceivedAddressBook
	if !hasLongerChain(signed, *saved) {
		signed, saved, save = l.verifier.Log.Members.GetUnadoptedRotation(), &l.unadoptedAddressBook, l.Node.SaveUnadoptedAddressBook
		if signed == nil || !hasLongerChain(signed, *saved) {
			return
		}
	}
	*saved, l.isSavingAddressBook = signed, true
	l.Logger.Info("adopted a new authority generation", "generation", len(authority.GetChain(signed)))
	l.diskWork.Go(func() {
		if err := save(signed); err != nil {
			l.Logger.Error("cannot save the authority generation outside the data directory; copy address-book.bin from the admin directory", "error", err)
		}
		l.post(func() {
			l.isSavingAddressBook = false
			l.saveAuthorityGeneration()
			l.poller.Wake()
		})
	})
}

func hasLongerChain(a, b authority.Signed) bool {
	return len(authority.GetChain(a)) > len(authority.GetChain(b))
}
