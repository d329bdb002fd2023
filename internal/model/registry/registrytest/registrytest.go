// Package registrytest builds registry states and large lineages for tests and
// benchmarks.
package registrytest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// Mesh is the mesh name of every Log.
const Mesh = "test"

// DerivePrivateKey returns the test key for a name.
func DerivePrivateKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

// DerivePublicKey returns the public half of DerivePrivateKey(name).
func DerivePublicKey(name string) certificate.PublicKey {
	return certificate.PublicKey(DerivePrivateKey(name).Public().(ed25519.PublicKey))
}

// DeriveFakeKey is a fast DerivePublicKey whose result is not a valid key.
func DeriveFakeKey(name string) certificate.PublicKey { return sha256.Sum256([]byte(name)) }

// Log is a state together with its authority.
type Log struct {
	*registry.State
	Genesis   registry.Genesis
	Authority authority.Signer
	// Entries has what AppendEntry has appended.
	Entries [][]byte
	t       testing.TB
}

// NewLog returns an empty log whose methods fail t on an error.
func NewLog(t testing.TB, groupCount int) *Log {
	signer := authority.Signer{Mesh: Mesh, PrivateKey: DerivePrivateKey("authority")}
	genesis := registry.Genesis{Anchor: signer.Anchor(), Replicas: 5, GroupCount: groupCount}
	return &Log{State: registry.NewState(genesis), Genesis: genesis, Authority: signer, t: t}
}

// AppendEntry encodes and appends entry.
func (l *Log) AppendEntry(entry registry.Entry) {
	l.t.Helper()
	encoded := codec.Append(nil, &entry)
	if err := l.Append(encoded); err != nil {
		l.t.Fatal(err)
	}
	l.Entries = append(l.Entries, encoded)
}

// ListEpochs returns the epochs that are not compacted, in registration order.
func (l *Log) ListEpochs() []*registry.Epoch {
	var epochs []*registry.Epoch
	for id := range l.Epochs.GetPlacements(0) {
		epochs = append(epochs, l.FindEpochByID(id))
	}
	return epochs
}

// Apply signs each update, which must be valid, and appends it as one entry.
func (l *Log) Apply(updates ...*registry.Update) {
	l.t.Helper()
	for _, update := range updates {
		l.GetStatus(update)
		l.AppendEntry(registry.Entry{Updates: []authority.Signed{l.Authority.Sign(update)}})
	}
}

// GetStatus returns the status of an update that must be valid.
func (l *Log) GetStatus(update *registry.Update) registry.UpdateStatus {
	l.t.Helper()
	status, err := l.CheckUpdate(update)
	if err != nil {
		l.t.Fatal(err)
	}
	return status
}

// CompleteBarriers appends a marker for every pending barrier.
func (l *Log) CompleteBarriers() {
	l.t.Helper()
	for _, barrier := range l.Barriers.List() {
		l.AppendEntry(registry.Entry{Markers: []uint64{barrier.ID}})
	}
}

// Population describes a lineage of 30 levels above the signers. Each level has
// one node per 50 signers, and each node has two parents in the level above, so
// the number of paths doubles with every level.
type Population struct {
	// SignerCount is a multiple of 100, and at least 1,100.
	SignerCount int
	// IsEntangled draws the second parent from the whole level, so that all
	// signers are related and each has thousands of ancestors. Otherwise the
	// lineage is separate families that are two nodes wide.
	IsEntangled bool
}

func (p Population) String() string {
	return fmt.Sprintf("signers=%d/entangled=%t", p.SignerCount, p.IsEntangled)
}

// BenchmarkPopulations has both shapes at the design size and at ten times that.
var BenchmarkPopulations = []Population{{20_000, false}, {20_000, true}, {200_000, false}, {200_000, true}}

// BuildUpdate declares the population, and a 7-of-11 committee per ten signers.
func (p Population) BuildUpdate(deriveKey func(name string) certificate.PublicKey) *registry.Update {
	const levelCount = 30
	random := rand.New(rand.NewPCG(1, 2))
	width := p.SignerCount / 50
	formatNodeID := func(level, column int) string { return fmt.Sprintf("site-%d/image-%d", column, level) }
	formatSignerID := func(index int) string { return fmt.Sprintf("site-%d/signer-%d", index%width, index/width) }

	update := new(registry.Update)
	for level := range levelCount {
		for column := range width {
			declaration := registry.Declaration{ID: formatNodeID(level, column)}
			otherColumn := column ^ 1
			if p.IsEntangled {
				otherColumn = random.IntN(width)
			}
			if level > 0 {
				declaration.Parents = []string{formatNodeID(level-1, column), formatNodeID(level-1, otherColumn)}
			}
			update.Lineage = append(update.Lineage, declaration)
		}
	}
	for index := range p.SignerCount {
		id := formatSignerID(index)
		update.Lineage = append(update.Lineage, registry.Declaration{
			ID: id, Parents: []string{formatNodeID(levelCount-1, index%width)}, PublicKey: deriveKey(id),
		})
	}
	for index := range p.SignerCount / 10 {
		committee := registry.Committee{Name: fmt.Sprintf("committee-%d", index), Epoch: 1, Threshold: 7}
		for offset := range 11 {
			// A stride of 2 takes each member from a different family.
			signer := (20*(index/2) + index%2 + 2*offset) % p.SignerCount
			committee.Members = append(committee.Members, formatSignerID(signer))
		}
		update.Committees = append(update.Committees, committee)
	}
	return update
}
