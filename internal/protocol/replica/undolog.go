package replica

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// undoLog stores the parts of lastActive that a recovery overwrites, so that the process which continues
// an interrupted recovery can dispute the same marks. Losing an entry leaves a mark listed, which is safe.
type undoLog struct {
	entryCount uint64
	// logSize is the size of the registry log up to which the entries have all earlier seals. It is 0 if seals are not tracked.
	logSize uint64
	unsaved []earlierSigners
}

// maxUndoSealCount bounds the size of an undoEntry.
const maxUndoSealCount = 4096

func getUndoEntryKey(index uint64) storage.Key {
	return storage.Key{Space: host.SpaceReplica, Round: 2<<32 + index}
}

// earlierSigners is an element of lastActive.signers.
type earlierSigners struct {
	key  storage.Key
	sets []record.StatementSet
}

func (e *earlierSigners) Code(c *codec.Coder) {
	codec.Uint(c, &e.key.Space)
	codec.Uint(c, &e.key.Round)
	codec.Slice(c, &e.sets, func(set *record.StatementSet, c *codec.Coder) {
		codec.Digest(&set.Digest, c)
		codec.Uint(c, &set.Members)
	})
}

type undoEntry struct {
	// incarnation is the last active one. An entry with another is left from an earlier recovery.
	incarnation quorum.Incarnation
	edgeCount   int
	logSize     uint64
	seals       []registry.EarlierSeal
	signers     []earlierSigners
}

func (e *undoEntry) Code(c *codec.Coder) {
	codec.Uint64(c, &e.incarnation)
	codec.Uint(c, &e.edgeCount)
	codec.Uint(c, &e.logSize)
	codec.Slice(c, &e.seals, (*registry.EarlierSeal).Code)
	codec.Slice(c, &e.signers, (*earlierSigners).Code)
}

// saveUndoLog must precede the write of each registry entry, and of each record whose signers were retained. A crash may split a commit.
func (a *lastActive) saveUndoLog() {
	h, undo := a.host, &a.undoLog
	isLogChanged := undo.logSize != 0 && undo.logSize != h.Registry.Size()
	if !isLogChanged && len(undo.unsaved) == 0 {
		return
	}
	for seals, isLast := h.Registry.Seals.TakeEarlierSeals(), false; !isLast; undo.entryCount++ {
		count := min(len(seals), maxUndoSealCount)
		if isLast = count == len(seals); isLast && isLogChanged {
			undo.logSize = h.Registry.Size()
		}
		h.PutUnreported(getUndoEntryKey(undo.entryCount), 0, &undoEntry{
			incarnation: a.recovery.GetProgress().Incarnation, edgeCount: a.edgeCount, logSize: undo.logSize, seals: seals[:count], signers: undo.unsaved,
		})
		seals, undo.unsaved = seals[count:], nil
	}
}

// loadUndoLog completes a lastActive that has only its size and evidenceCount.
func (a *lastActive) loadUndoLog() {
	h, undo := a.host, &a.undoLog
	if a.size == h.Registry.Size() {
		a.edgeCount = h.Registry.Lineage().EdgeCount()
	}
	var seals []registry.EarlierSeal
	for undo.logSize = a.size; ; undo.entryCount++ {
		var entry undoEntry
		if !h.Load(getUndoEntryKey(undo.entryCount), &entry) || entry.incarnation != a.recovery.GetProgress().Incarnation {
			break
		}
		a.edgeCount, undo.logSize, seals = entry.edgeCount, entry.logSize, append(seals, entry.seals...)
		for _, earlier := range entry.signers {
			a.signers[earlier.key] = earlier.sets
		}
	}
	if undo.logSize >= h.Registry.Size() { // A crash may have lost the registry entry that followed the last undo entry.
		undo.logSize = h.Registry.Size()
		h.Registry.Seals.StartTracking(seals...)
	} else {
		undo.logSize = 0 // An earlier release began the recovery, or a start appended entries before it tracked seals.
	}
}
