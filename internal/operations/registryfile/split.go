package registryfile

import (
	"iter"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

const (
	// partBytes bounds the items of a part. It is far below the limit because a
	// verifier serves no request while it applies a part.
	partBytes = registry.MaxUpdateBytes / 4
	// maxParentCount keeps a declaration well within a part, and within a line.
	maxParentCount = 512
)

// splitter packs items, in order, into parts under the size limit.
type splitter struct {
	parts     []*registry.Update
	freeBytes int // in the last part
	coder     codec.Coder
	scratch   []byte
}

// reserveItem returns the part to which the caller must add item.
func (s *splitter) reserveItem(item codec.Value) *registry.Update {
	s.scratch = s.coder.Append(s.scratch[:0], item)
	if len(s.scratch) > s.freeBytes {
		s.parts, s.freeBytes = append(s.parts, new(registry.Update)), partBytes
	}
	s.freeBytes -= len(s.scratch)
	return s.parts[len(s.parts)-1]
}

// splitUpdate orders the facts of a registry.Preview's remainder so that each
// follows those that it depends on. All lineage and revocations precede all committees, so an
// interrupted apply never leaves a new committee with more weight than the file gives it.
func splitUpdate(remainder *registry.Update, declared *lineage.Graph) []*registry.Update {
	if remainder.Suspension.ID != 0 {
		return []*registry.Update{remainder} // Its facts apply together or not at all.
	}
	var s splitter
	if remainder.GroupCount != 0 {
		s.reserveItem(&registry.Update{GroupCount: remainder.GroupCount}).GroupCount = remainder.GroupCount
	}
	for index, group := range remainder.Drains {
		part := s.reserveItem(&registry.Update{Drains: remainder.Drains[index : index+1]})
		part.Drains = append(part.Drains, group)
	}
	for _, name := range remainder.Revocations {
		part := s.reserveItem(&registry.Update{Revocations: []string{name}})
		part.Revocations = append(part.Revocations, name)
	}
	s.addLineage(remainder.Lineage, declared)
	for index, id := range remainder.RevokedSigners {
		part := s.reserveItem(&registry.Update{RevokedSigners: remainder.RevokedSigners[index : index+1]})
		part.RevokedSigners = append(part.RevokedSigners, id)
	}
	for _, committee := range remainder.Committees {
		part := s.reserveItem(&committee)
		part.Committees = append(part.Committees, committee)
	}
	for _, seal := range remainder.Seals {
		part := s.reserveItem(&seal)
		part.Seals = append(part.Seals, seal)
	}
	for _, prune := range remainder.Prunes {
		part := s.reserveItem(&prune)
		part.Prunes = append(part.Prunes, prune)
	}
	for _, restore := range remainder.Restores {
		part := s.reserveItem(&restore)
		part.Restores = append(part.Restores, restore)
	}
	return s.parts
}

// addLineage adds declarations that are in ancestors-first order. A cycle has no
// such order and may span parts, so a parent that closes one gets a forward
// declaration. Keys wait until no forward declaration is open: no node becomes a
// signer before its ancestry is complete.
func (s *splitter) addLineage(declarations []registry.Declaration, declared *lineage.Graph) {
	isAdded := make(map[string]bool, len(declarations))
	isOpen := make(map[string]bool)
	var deferredKeys []registry.Declaration
	for _, declaration := range declarations {
		for _, parent := range declaration.Parents {
			if _, isDeclared := declared.FindNode(parent); !isDeclared && !isAdded[parent] {
				isAdded[parent], isOpen[parent] = true, true
				s.addDeclarations(registry.Declaration{ID: parent})
			}
		}
		isAdded[declaration.ID] = true
		delete(isOpen, declaration.ID)
		if len(isOpen) == 0 {
			s.addDeclarations(declaration)
			s.addDeclarations(deferredKeys...)
			deferredKeys = nil
			continue
		}
		s.addDeclarations(registry.Declaration{ID: declaration.ID, Parents: declaration.Parents})
		if declaration.HasPublicKey() {
			deferredKeys = append(deferredKeys, registry.Declaration{ID: declaration.ID, PublicKey: declaration.PublicKey})
		}
	}
}

func (s *splitter) addDeclarations(declarations ...registry.Declaration) {
	for _, declaration := range declarations {
		for piece := range splitDeclaration(declaration) {
			part := s.reserveItem(&piece)
			part.Lineage = append(part.Lineage, piece)
		}
	}
}

// splitDeclaration yields equivalent declarations of at most maxParentCount
// parents each. Only the last has the key.
func splitDeclaration(declaration registry.Declaration) iter.Seq[registry.Declaration] {
	return func(yield func(registry.Declaration) bool) {
		rest := declaration
		for ; len(rest.Parents) > maxParentCount; rest.Parents = rest.Parents[maxParentCount:] {
			if !yield(registry.Declaration{ID: rest.ID, Parents: rest.Parents[:maxParentCount]}) {
				return
			}
		}
		yield(rest)
	}
}
