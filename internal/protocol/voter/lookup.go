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
		first := int(layout.Owner(epoch.Stripes.Locate(m.Key), 0))
		reply.Nodes = ListKnownNodes(v.log, first, first+layout.Replicas)
		sendLookupReply(session, reply)
	})
}

func (v *Voter) newLookupReply(m *clientwire.Lookup) *clientwire.LookupReply {
	reply := &clientwire.LookupReply{
		ID: m.ID, Replicas: v.host.Layout.Replicas, AddressBookVersion: v.log.GetAddressBook().Version,
		EpochCount: v.host.Registry.EpochCount(),
	}
	if m.IncludeMeshName {
		reply.MeshName = v.host.Genesis.Anchor.Mesh
	}
	return reply
}

func (v *Voter) buildPage(m *clientwire.Lookup) *clientwire.LookupReply {
	reply, book := v.newLookupReply(m), v.log.GetAddressBook()
	// A peer's revocation does not raise the version.
	if book.Version > m.AddressBookVersion || book.Version == m.AddressBookVersion && v.log.HasPeerRevocations() {
		reply.Nodes = ListKnownNodes(v.log, 0, len(book.Nodes))
	}
	reply.NextEpochID = reply.EpochCount
	stripeCount := 0
	for id, placement := range v.host.Registry.GetCurrentPlacements(m.FirstEpochID) {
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

// ListNodes returns those nodes of book whose IDs are at least first and below end.
func ListNodes(book *topology.AddressBook, first, end int) []clientwire.Node {
	var nodes []clientwire.Node
	for id := first; id < min(end, len(book.Nodes)); id++ {
		address := &book.Nodes[id]
		nodes = append(nodes, clientwire.Node{ID: topology.NodeID(id), Endpoint: address.API, MinKeyGeneration: address.Keys.MinGeneration})
	}
	return nodes
}

// ListKnownNodes is ListNodes for the address book of log, with the revocations that log has from peers' books.
func ListKnownNodes(log *registrylog.Log, first, end int) []clientwire.Node {
	nodes := ListNodes(log.GetAddressBook(), first, end)
	for index := range nodes {
		nodes[index].MinKeyGeneration = log.GetBookKeys(nodes[index].ID).MinGeneration
	}
	return nodes
}
