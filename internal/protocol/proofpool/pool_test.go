package proofpool

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/membership"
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
	*Pool
	offloaded []func()
	// sentCounts counts, by signer, the proofs that node 0 was sent.
	sentCounts map[certificate.PublicKey]int
}

func newProofNode(t *testing.T) *proofNode {
	n := &proofNode{sentCounts: make(map[certificate.PublicKey]int)}
	h := host.New(host.Config{
		ID: 6, Genesis: registrytest.NewLog(t, 2).Genesis, Store: emptyStore{}, Environment: n,
		Random: rand.New(rand.NewPCG(0, 0)), Logger: slog.New(slog.DiscardHandler),
	}, time.Unix(1, 0))
	n.Pool = New(h, membership.New(h))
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

func TestEachProofIsSentOnceAndResentInBoundedRounds(t *testing.T) {
	const roundCount = 4
	n, proofs := newProofNode(t), registrytest.BuildProofs(roundCount*MaxProofsPerMessage)
	for index := range proofs {
		n.SubmitProof(&proofs[index])
		n.finishOffloads()
	}
	for round := range roundCount + 1 {
		if actual, expected := n.countTransmissions(), len(proofs)+round*MaxProofsPerMessage; actual != expected {
			t.Fatalf("%d transmissions after %d resends, expected %d", actual, round, expected)
		}
		n.host.Now = n.host.Now.Add(proofResendInterval)
		n.ResendProofs()
		n.ResendProofs()
	}
	for index := range proofs {
		if count := n.sentCounts[proofs[index].PublicKey]; count < 2 {
			t.Fatalf("proof %d was sent %d times, expected at least 2", index, count)
		}
	}
}

func TestEvidenceListHasTheResultsOfSeparateChecks(t *testing.T) {
	proofs := registrytest.BuildProofs(400)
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
	proofs := registrytest.BuildProofs(MaxProofsPerMessage)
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
