package batch

import (
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/wilhaven/qcmesh/internal/signature/simd"
)

// serialBatchSize is the number of results that share an inversion in the serial engine.
const serialBatchSize = 64

// getBaseTable returns the table of the base point B, which both engines use.
var getBaseTable = sync.OnceValue(func() *[baseEntryCount]simd.Entry {
	table := new([baseEntryCount]simd.Entry)
	newTableBuilder(baseEntryCount).fillTable(table[:], baseGeometry, edwards25519.NewGeneratorPoint())
	return table
})

func isZero(e *field.Element) bool { return e.Equal(new(field.Element)) == 1 }

// tableBuilder is the scratch space to build tables of one size, one at a time.
type tableBuilder struct {
	points       []edwards25519.Point
	z, inverseZ  []field.Element
	doubledTeeth [maxToothCount]edwards25519.Point
	twiceD       field.Element
}

func newTableBuilder(entryCount int) *tableBuilder {
	b := &tableBuilder{
		points:   make([]edwards25519.Point, entryCount),
		z:        make([]field.Element, entryCount),
		inverseZ: make([]field.Element, entryCount),
	}
	d := b.twiceD.One() // the curve constant is d = -121665/121666
	d.Negate(d.Mult32(d.Invert(d.Mult32(d, 121666)), 2*121665))
	return b
}

// fillTable writes the table of geometry g for point, which it overwrites.
func (b *tableBuilder) fillTable(table []simd.Entry, g geometry, point *edwards25519.Point) {
	computeEntries(b.points, g, point, b.doubledTeeth[:], func(p *edwards25519.Point, count int) {
		for range count {
			p.Double(p)
		}
	})
	for i := range table {
		_, _, z, _ := b.points[i].ExtendedCoordinates()
		b.z[i] = *z
	}
	invertAll(b.inverseZ, b.z, isZero)
	for i := range table {
		x, y, _, t := b.points[i].ExtendedCoordinates()
		x.Multiply(x, &b.inverseZ[i])
		y.Multiply(y, &b.inverseZ[i])
		table[i].Sum = [32]byte(t.Add(y, x).Bytes())
		table[i].Difference = [32]byte(t.Subtract(y, x).Bytes())
		table[i].Product = [32]byte(t.Multiply(t.Multiply(x, y), &b.twiceD).Bytes())
	}
}

// serialEngine processes one job at a time, on any CPU.
type serialEngine struct {
	fallback    VerifyFunc
	builder     *tableBuilder
	key         edwards25519.Point
	hasher      hash.Hash
	digest      [sha512.Size]byte
	addends     [stepCount]addend
	results     [serialBatchSize]extendedPoint
	z, inverseZ [serialBatchSize]field.Element
}

func newSerialEngine(fallback VerifyFunc) engine {
	return &serialEngine{
		fallback: fallback,
		builder:  newTableBuilder(keyEntryCount),
		hasher:   sha512.New(),
	}
}

func (e *serialEngine) buildTables(jobs []job) {
	for i := range jobs {
		if _, err := e.key.SetBytes(jobs[i].PublicKey[:]); err != nil {
			jobs[i].table = nil
			continue
		}
		e.builder.fillTable(jobs[i].table[:], keyGeometry, &e.key)
	}
}

func (e *serialEngine) verifyUncached(jobs []job) {
	for _, pending := range jobs {
		pending.Valid = e.fallback(pending.PublicKey, pending.Message, pending.Signature)
	}
}

func (e *serialEngine) verifyCached(jobs []job) {
	for batch := range slices.Chunk(jobs, serialBatchSize) {
		for i, pending := range batch {
			e.computeResult(&e.results[i], pending)
			e.z[i] = e.results[i].z
		}
		invertAll(e.inverseZ[:], e.z[:len(batch)], isZero)
		for i, pending := range batch {
			pending.Valid = compareResult(&e.results[i], &e.inverseZ[i], pending.GetR())
		}
	}
}

func (e *serialEngine) hashChallenge(check *Check) (digest [8]uint64) {
	e.hasher.Reset()
	e.hasher.Write(check.GetR()[:])
	e.hasher.Write(check.PublicKey[:])
	e.hasher.Write(check.Message)
	e.hasher.Sum(e.digest[:0])
	for i := range digest {
		digest[i] = binary.LittleEndian.Uint64(e.digest[8*i:])
	}
	return digest
}

// computeResult sets result to sB - kA.
func (e *serialEngine) computeResult(result *extendedPoint, pending job) {
	digest := e.hashChallenge(pending.Check)
	var scalars [termCount]signedBits
	scalars[baseTerm].setBaseScalar(pending.GetS())
	scalars[keyTerm].setKeyScalar(&digest)
	tables := [termCount][]simd.Entry{baseTerm: getBaseTable()[:], keyTerm: pending.table[:]}

	var entries [stepCount]*simd.Entry
	for i := range stepCount {
		digit := &steps.digits[i]
		index, negative := scalars[digit.TermIndex].selectEntry(digit)
		entries[i], e.addends[i].negative = &tables[digit.TermIndex][index], negative
	}
	// In a loop that only copies, the cache misses of many entries overlap.
	for i, entry := range &entries {
		e.addends[i].entry = *entry
	}
	result.computeSum(&e.addends)
}

// compareResult reports whether result equals the point that r encodes, up to a point of small order.
func compareResult(result *extendedPoint, inverseZ *field.Element, r *[32]byte) bool {
	var x, y field.Element
	encoding := [32]byte(y.Multiply(&result.y, inverseZ).Bytes())
	encoding[31] |= byte(x.Multiply(&result.x, inverseZ).IsNegative() << 7)
	if encoding == *r {
		return true
	}
	var computed, claimed edwards25519.Point
	if _, err := claimed.SetBytes(r[:]); err != nil {
		return false
	}
	if _, err := computed.SetExtendedCoordinates(&result.x, &result.y, &result.z, &result.t); err != nil {
		panic(fmt.Sprintf("comb: the result for R = %x is not a curve point: %v", *r, err))
	}
	computed.MultByCofactor(computed.Subtract(&computed, &claimed))
	return computed.Equal(edwards25519.NewIdentityPoint()) == 1
}
