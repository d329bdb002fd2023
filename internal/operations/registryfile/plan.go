package registryfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/parallel"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/signature"
)

// Plan validates the whole of update against state, which it does not modify,
// and returns the facts that are not stored yet as parts. Each part, signed, fits
// in registry.MaxUpdateBytes and is valid once the parts before it are applied.
// Pending facts are included, so that the caller waits for their barriers.
//
// There is a warning for each committee epoch that cannot reach its threshold,
// if update defines it, revokes a member or adds to a member's ancestry. There is also one for each
// committee whose highest epoch update defines again after a restore has sealed it.
//
// If review is not nil, Plan calls it with the effects of a valid update, and fails if it does.
func Plan(state *registry.State, update *registry.Update, review func(*Effects) error) (parts []*registry.Update, warnings []string, err error) {
	preview, err := state.PreviewUpdate(update)
	if err != nil {
		return nil, nil, err
	}
	if err := validateNewKeys(state, update.Lineage); err != nil {
		return nil, nil, err
	}
	ends := state.ListUnrecordedEnds(update)
	if review != nil {
		effects := describeEffects(state, preview)
		storedEnds := slices.DeleteFunc(slices.Clone(ends), func(seal registry.Range) bool { return slices.Contains(preview.Remainder.Seals, seal) })
		effects.Seals = append(effects.Seals, describeRanges(storedEnds)...)
		if err := review(effects); err != nil {
			return nil, nil, err
		}
	}
	warnings = listWarnings(state, preview, slices.Concat(update.Committees, preview.Reweighted))
	warnings = append(warnings, listRestoredEpochs(state, update.Committees)...)
	return append(splitUpdate(&preview.Remainder, state.Lineage()), registry.BuildEndRecords(ends)...), warnings, nil
}

// LocateError converts a *registry.ItemError about the file's update to a
// *LineError. It returns any other error unchanged.
func (f *File) LocateError(err error) error {
	item, found := errors.AsType[*registry.ItemError](err)
	if !found || item.Index >= len(f.lineNumbers[item.Kind]) {
		return err
	}
	return &LineError{File: f.Name, Line: f.lineNumbers[item.Kind][item.Index], Err: fmt.Errorf("%s.%w", item.Kind, item.Err)}
}

// validateNewKeys reports the first declaration whose key is not a point of prime
// order. That takes a scalar multiplication per key, so it runs on all cores.
func validateNewKeys(state *registry.State, declarations []registry.Declaration) error {
	var indexes []int
	for index, declaration := range declarations {
		if _, isKnown := state.Signers.FindSignerID(declaration.PublicKey); declaration.HasPublicKey() && !isKnown {
			indexes = append(indexes, index)
		}
	}
	keyErrors := make([]error, len(indexes))
	parallel.ProcessEach(len(indexes), func(keyIndex int) {
		index := indexes[keyIndex]
		if err := signature.ValidatePublicKey((*[32]byte)(&declarations[index].PublicKey)); err != nil {
			err = fmt.Errorf("publicKey of %q is invalid: %w", declarations[index].ID, err)
			keyErrors[keyIndex] = &registry.ItemError{Kind: registry.KindLineage, Index: index, Err: err}
		}
	})
	return cmp.Or(keyErrors...)
}
