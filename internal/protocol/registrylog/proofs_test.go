package registrylog

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// emptyStore discards writes.
type emptyStore struct{ host.Store }

func (emptyStore) Get(storage.Key) ([]byte, error)                  { return nil, nil }
func (emptyStore) GetEnd() storage.Position                         { return 0 }
func (emptyStore) Put(storage.Key, uint64, []byte) storage.Position { return 0 }

// proofNode is an owner of group 1 whose peers never answer.
type proofNode struct {
	*Log
	offloaded []func()
	// sentCounts counts, by signer, the proofs that node 0 was sent.
	sentCounts map[certificate.PublicKey]int
}

func newProofNode(t *testing.T) *proofNode {
	n := &proofNode{sentCounts: make(map[certificate.PublicKey]int)}
	n.Log = &Log{host: host.New(host.Config{
		ID: 6, Genesis: registrytest.NewLog(t, 2).Genesis, Store: emptyStore{}, Environment: n,
		Random: rand.New(rand.NewPCG(0, 0)), Logger: slog.New(slog.DiscardHandler),
	}, time.Unix(1, 0))}
	n.addressBook.book = new(topology.AddressBook)
	n.loadProofs()
	return n
}

func (n *proofNode) Send(to host.Peer, encoded wire.Encoded) {
	message, _ := wire.Decode(new(codec.Coder), encoded)
	if proofs, isProofs := message.(*wire.Proofs); isProofs && to.Node == 0 {
		for _, proof := range proofs.Evidence {
			n.sentCounts[proof.PublicKey]++
		}
	}
}

func (n *proofNode) Offload(_ host.WorkKind, work, done func()) {
	n.offloaded = append(n.offloaded, work, done)
}

func (n *proofNode) finishOffloads() {
	for n.startChecks(); len(n.offloaded) > 0; n.offloaded = n.offloaded[1:] {
		n.offloaded[0]()
	}
	n.pushProofs()
}

func (n *proofNode) countTransmissions() (total int) {
	for _, count := range n.sentCounts {
		total += count
	}
	return total
}

func buildProofs(count int) []certificate.Evidence {
	proofs, key := make([]certificate.Evidence, count), certificate.Key{Committee: "eur"}
	for index := range proofs {
		var statements [2]certificate.Statement
		var signed certificate.Certificate
		for digest := range statements {
			signed = certificate.Certificate{Key: key, HeadDigest: certificate.Digest{byte(digest)}}
			signed.Sign(registrytest.Mesh, registrytest.DerivePrivateKey(fmt.Sprint(index)))
			statements[digest] = certificate.Statement{HeadDigest: signed.HeadDigest, Signature: signed.Signatures[0].Signature}
		}
		proofs[index] = certificate.NewEvidence(registrytest.Mesh, signed.Signatures[0].PublicKey, key, statements[0], statements[1])
	}
	return proofs
}

func TestEachProofIsSentOnceAndResentInBoundedRounds(t *testing.T) {
	const roundCount = 4
	n, proofs := newProofNode(t), buildProofs(roundCount*maxProofsPerMessage)
	for index := range proofs {
		n.SubmitProof(&proofs[index])
		n.finishOffloads()
	}
	for round := range roundCount + 1 {
		if actual, expected := n.countTransmissions(), len(proofs)+round*maxProofsPerMessage; actual != expected {
			t.Fatalf("%d transmissions after %d resends, expected %d", actual, round, expected)
		}
		n.host.Now = n.host.Now.Add(proofResendInterval)
		n.resendProofs()
		n.resendProofs()
	}
	for index := range proofs {
		if count := n.sentCounts[proofs[index].PublicKey]; count < 2 {
			t.Fatalf("proof %d was sent %d times, expected at least 2", index, count)
		}
	}
}

func TestMessagesWaitForTheCheckOfTheirProofs(t *testing.T) {
	proofs := buildProofs(2)
	entry := codec.Append(nil, &registry.Entry{Evidence: proofs})
	for _, message := range []wire.Message{
		&wire.Proofs{Evidence: proofs}, &wire.MergeReply{Proofs: proofs}, &wire.FenceReply{Proofs: proofs},
		&wire.LogEntries{Entries: [][]byte{entry}}, &wire.ProposalReply{ID: 1},
	} {
		n, handledCount := newProofNode(t), 0
		n.proposer.request = &wire.Proposal{ID: 1, Value: entry}
		var handle func(host.Peer, wire.Encoded)
		handle = func(from host.Peer, encoded wire.Encoded) {
			if !n.DeferMessage(from, message, encoded, handle) && n.isProofVerified(&proofs[0]) && n.isProofVerified(&proofs[1]) {
				handledCount++
			}
		}
		handle(host.Peer{}, nil)
		handle(host.Peer{}, nil)
		if handledCount > 0 || len(n.ListUnloggedProofs()) > 0 {
			t.Errorf("%T took effect before its check", message)
		}
		if n.finishOffloads(); handledCount != 2 {
			t.Errorf("%d copies of %T were handled with verified proofs, expected 2", handledCount, message)
		}
	}
}

func TestEvidenceListHasTheResultsOfSeparateChecks(t *testing.T) {
	proofs := buildProofs(400)
	proofs[3].Mesh = "other"
	proofs[5].Statements[1] = proofs[5].Statements[0]
	proofs[130].Statements[1].Signature[40] ^= 1
	proofs[399].Round++
	errs := certificate.VerifyEvidenceList(registrytest.Mesh, proofs)
	for index := range proofs {
		if expected := proofs[index].VerifyForMesh(registrytest.Mesh); fmt.Sprint(errs[index]) != fmt.Sprint(expected) {
			t.Errorf("proof %d has the result %v, expected %v", index, errs[index], expected)
		}
	}
}

// BenchmarkVerifyProofs checks one message's worth of proofs.
func BenchmarkVerifyProofs(b *testing.B) {
	proofs := buildProofs(maxProofsPerMessage)
	b.Run("separately", func(b *testing.B) {
		for b.Loop() {
			for index := range proofs {
				if err := proofs[index].VerifyForMesh(registrytest.Mesh); err != nil {
					b.Fatal(err)
				}
			}
		}
	})
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			certificate.VerifyEvidenceList(registrytest.Mesh, proofs)
		}
	})
}
