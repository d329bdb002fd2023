package main

import (
	"math/bits"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

const (
	// lowThreshold counts the signatures that an honest owner counts, and lowers the threshold to them.
	lowThreshold = "lowThreshold"
	// falsePrecheck makes the real node store forgeries as unverified records, which its peers copy.
	falsePrecheck = "falsePrecheck"
	// smallGroup claims groups of five.
	smallGroup = "smallGroup"
	// falseAddresses gives every node the liar's address.
	falseAddresses = "falseAddresses"
	// falseMeshName makes clients precheck signatures for another mesh.
	falseMeshName = "falseMeshName"
)

// forger is safe for concurrent use.
type forger struct {
	mesh, endpoint string
	lies           []string
}

func (f *forger) hasLie(name string) bool { return slices.Contains(f.lies, name) }

func (f *forger) falsifyMessage(message clientwire.Message) error {
	switch m := message.(type) {
	case *clientwire.VoteRequest:
		m.Client = "" // Only a node may set it, and the liar connects as another role.
		if f.hasLie(falsePrecheck) {
			m.PrecheckedMesh = f.mesh
		}
	case *clientwire.LookupReply:
		f.falsifyLookup(m)
	case *clientwire.Vote:
		return f.falsifyVote(m)
	}
	return nil
}

func (f *forger) falsifyLookup(reply *clientwire.LookupReply) {
	if f.hasLie(smallGroup) {
		reply.Replicas = topology.GrowableReplicas
	}
	if f.hasLie(falseMeshName) && reply.MeshName != "" {
		reply.MeshName = "local"
	}
	if f.hasLie(falseAddresses) {
		for index := range reply.Nodes {
			reply.Nodes[index].Endpoint = f.endpoint
		}
	}
}

// falsifyVote keeps the vector and the checkpoint, so that honest votes can agree with the endorsement.
func (f *forger) falsifyVote(vote *clientwire.Vote) error {
	vote.Verdict, vote.Reason, vote.Marks, vote.Quarantined = certificate.VerdictAccept, certificate.ReasonQuorumMet, nil, 0
	if f.hasLie(smallGroup) {
		vote.Replicas, vote.HasAddedOwner = topology.GrowableReplicas, false
	}
	if f.hasLie(lowThreshold) {
		vote.Threshold = min(vote.Threshold, bits.OnesCount64(uint64(vote.Counted)))
		return nil
	}
	var signers clientwire.SignerList
	if err := new(codec.Coder).Decode(vote.Signers, &signers); err != nil {
		return err
	}
	for position := range signers {
		signers[position].Status = certificate.SignerStatusCounted
	}
	vote.Counted, vote.Signers = 1<<len(signers)-1, codec.Append(nil, &signers)
	return nil
}
