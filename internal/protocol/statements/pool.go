package statements

import (
	"cmp"
	"strings"

	"github.com/google/btree"
)

// share counts the statements of one party: a signer, or the identity that sent unverified ones.
type share struct {
	name  string
	count int
}

// pool divides a capacity among parties. It evicts the oldest statement of the party that has the most,
// so each party keeps an equal share of the capacity, whatever the others send.
type pool struct {
	capacity int
	shares   map[string]*share
	bySize   *btree.BTreeG[*share]
	// byAge has each party's statements together, oldest first.
	byAge *btree.BTreeG[*statement]
}

func newPool(capacity int) pool {
	return pool{
		capacity: capacity, shares: make(map[string]*share),
		bySize: btree.NewG(treeDegree, func(a, b *share) bool { return a.count < b.count || a.count == b.count && a.name < b.name }),
		byAge: btree.NewG(treeDegree, func(a, b *statement) bool {
			if a.share != b.share {
				return strings.Compare(a.share.name, b.share.name) < 0
			}
			return cmp.Or(cmp.Compare(a.entry.header.UnixMilli, b.entry.header.UnixMilli), compareIDs(a.id, b.id)) < 0
		}),
	}
}

func (p *pool) addStatement(s *statement) {
	name := s.entry.header.Client
	if !s.entry.header.IsUnverified {
		name = string(s.PublicKey[:])
	}
	if s.share = p.shares[name]; s.share == nil {
		s.share = &share{name: name}
		p.shares[name] = s.share
	}
	p.byAge.ReplaceOrInsert(s)
	p.resizeShare(s.share, 1)
}

func (p *pool) removeStatement(s *statement) {
	p.byAge.Delete(s)
	p.resizeShare(s.share, -1)
}

func (p *pool) resizeShare(resized *share, change int) {
	p.bySize.Delete(resized)
	if resized.count += change; resized.count > 0 {
		p.bySize.ReplaceOrInsert(resized)
	} else {
		delete(p.shares, resized.name)
	}
}

func (p *pool) isOverCapacity() bool { return p.byAge.Len() > p.capacity }

// findEvictionCandidate requires a pool that is not empty.
func (p *pool) findEvictionCandidate() (oldest *statement) {
	largest, _ := p.bySize.Max()
	p.byAge.AscendGreaterOrEqual(&statement{share: largest, entry: new(entry)}, func(s *statement) bool {
		oldest = s
		return false
	})
	return oldest
}
