package voter

import "github.com/wilhaven/qcmesh/internal/protocol/clientwire"

// creditHolder implements admission.CreditHolder.
type creditHolder struct {
	session    Session
	onBehalfOf string
}

func (h creditHolder) SendCredit(credit clientwire.Credit) {
	credit.Client = h.onBehalfOf
	h.session.Send(&credit)
}

// handleCreditRequest ignores a request that is not authorized. The client's calls get the rejection after its timeout.
func (v *Voter) handleCreditRequest(session Session, m *clientwire.CreditRequest) {
	if client, err := session.Authorize(m.Client); err == nil {
		v.coordinator.HandleCreditRequest(creditHolder{session, m.Client}, client, m)
	}
}
