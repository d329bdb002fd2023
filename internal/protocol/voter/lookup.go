package voter

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
)

// maxPageStripes and maxPagePlacements bound a page of placements to about 50 KB, and
// with that its time on the event loop.
const (
	maxPageStripes    = 32 << 10
	maxPagePlacements = 2048
)

// costPerPageEntry is the CPU time to list and encode one node or placement.
const costPerPageEntry = time.Microsecond

// maxDebt is the CPU debt of an identity beyond which its lookups are held.
const maxDebt = 10 * time.Millisecond

// admitRead charges a lookup to the session's own identity, and returns that
// account. If the account is too far in debt, it holds the request with id and returns nil.
// Pausing the connection would not suffice: one socket read can bring thousands of requests.
func (v *Voter) admitRead(session Session, id clientwire.RequestID) *admission.Account {
	client, _ := session.Authorize("") // the caller has checked the error
	account := v.coordinator.Policy.GetAccount(client)
	if account.ChargeAlways(v.host.Now, admission.CostReply) > maxDebt {
		// On a slow CPU a hold takes longer than CostReply, which alone would never pause the identity.
		account.ChargeAlways(v.host.Now, admission.CostShed)
		session.Send(&clientwire.Abstention{ID: id, Reason: certificate.ReasonOverloaded})
		return nil
	}
	return account
}

func (v *Voter) handleLookup(session Session, m *clientwire.Lookup) {
	account := v.admitRead(session, m.ID)
	if account == nil {
		return
	}
	if m.Key.Committee == "" {
		page := v.buildPage(m)
		account.ChargeAlways(v.host.Now, admission.CostShed+time.Duration(len(page.Nodes)+len(page.Placements))*costPerPageEntry)
		sendLookupReply(session, page)
		return
	}
	v.coordinator.FindEpoch(account, m.Key, coordinator.RequestTimeout, func(epoch *registry.Epoch, failure certificate.Reason) {
		if epoch == nil {
			session.Send(&clientwire.Abstention{ID: m.ID, Reason: failure})
			return
		}
		reply, layout := v.newLookupReply(m), v.host.Layout
		reply.Placements = []clientwire.Placement{getPlacement(epoch)}
		reply.Nodes = ListKnownNodes(v.log, layout.ListOwners(epoch.Stripes.Locate(m.Key)))
		sendLookupReply(session, reply)
	})
}

func (v *Voter) newLookupReply(m *clientwire.Lookup) *clientwire.LookupReply {
	reply := &clientwire.LookupReply{
		ID: m.ID, Replicas: v.host.Genesis.Replicas, AddressBookVersion: v.log.Members.GetAddressBook().Version,
		EpochCount: v.host.Registry.EpochCount(),
	}
	if m.IncludeMeshName {
		reply.MeshName = v.host.Genesis.Anchor.Mesh
	}
	return reply
}

func (v *Voter) buildPage(m *clientwire.Lookup) *clientwire.LookupReply {
	reply, book := v.newLookupReply(m), v.log.Members.GetAddressBook()
	// A peer's revocation does not raise the version.
	if book.Version > m.AddressBookVersion || book.Version == m.AddressBookVersion && v.log.Members.HasPeerRevocations() {
		reply.Nodes = ListKnownNodes(v.log, book.ListMembers())
	}
	reply.NextEpochID = reply.EpochCount
	stripeCount := 0
	for id, placement := range v.host.Registry.Epochs.GetCurrentPlacements(m.FirstEpochID) {
		if stripeCount >= maxPageStripes || len(reply.Placements) == maxPagePlacements {
			reply.NextEpochID = id
			break
		}
		reply.Placements = append(reply.Placements, clientwire.Placement(placement))
		stripeCount += len(placement.Stripes)
	}
	return reply
}

func getPlacement(epoch *registry.Epoch) clientwire.Placement {
	return clientwire.Placement{Committee: epoch.Name, Epoch: epoch.Number, Stripes: epoch.Stripes}
}

// ListKnownNodes returns those of ids that the address book of log has, with the revocations that log has from peers' books.
func ListKnownNodes(log *registrylog.Log, ids []topology.NodeID) (nodes []clientwire.Node) {
	for _, id := range ids {
		if address := log.Members.GetAddressBook().Find(id); address != nil {
			nodes = append(nodes, clientwire.Node{
				ID: id, Endpoint: address.API, MinKeyGeneration: log.Members.GetBookKeys(id).MinGeneration, Site: topology.HashSiteName(address.Site),
			})
		}
	}
	return nodes
}
