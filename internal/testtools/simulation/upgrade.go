package simulation

import (
	"errors"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

var (
	stateKey        = storage.Key{Space: host.SpaceReplica, Round: 32}
	earlierStateKey = storage.Key{Space: host.SpaceReplica}
)

// statePrefix decodes the start of a replica's stored state.
type statePrefix struct {
	wire.GroupState
	progress     wire.Progress
	isRecovering bool
}

func (s *statePrefix) Code(c *codec.Coder) {
	codec.Uint(c, new(uint8))
	s.GroupState.Code(c)
	s.progress.Code(c)
	c.Bool(&s.isRecovering)
	for c.HasInput() {
		c.Array(make([]byte, 1))
	}
}

// earlierState encodes the state of a replica, without cursors, as the releases with anchor.bin did.
type earlierState struct {
	statePrefix
	observations []wire.Observation
	isKnownStale bool
}

func (s *earlierState) Code(c *codec.Coder) {
	s.Fenced.Code(c)
	s.Reserved.Code(c)
	codec.Slice(c, &s.observations, (*wire.Observation).Code)
	codec.Uint(c, &s.RestoreID)
	s.progress.Code(c)
	c.Bool(&s.isRecovering)
	c.Bool(&s.isKnownStale)
	c.Bool(new(bool))
	codec.Slice(c, new([]wire.Cursor), (*wire.Cursor).Code)
	for range s.Fenced {
		new(wire.Cursor).Code(c)
	}
}

// eraseFirstStartIDs ends the first start of a new mesh, and leaves its disks with the ID that an upgrade gives to those of a used group.
func (m *mesh) eraseFirstStartIDs() {
	m.waitUntilSettled()
	m.runUntil(func() error {
		if slices.ContainsFunc(m.processes, func(p *process) bool { return p.verifier.GetUnsyncedSize() > 0 }) {
			return errors.New("a write is not durable")
		}
		return nil
	})
	for _, p := range m.processes {
		*p.verifier.FirstStartID = registry.ReservedFirstStartID
		for _, state := range []*logRecord{p.disk.findRecord(stateKey), p.store.findRecord(stateKey)} {
			const suffixSize = 9 // FirstStartID and WasPaused
			state.value = slices.Concat(state.value[:len(state.value)-suffixSize], make([]byte, suffixSize))
		}
	}
}

func (p *process) hasFirstStartID() bool {
	return *p.verifier.FirstStartID != registry.ReservedFirstStartID
}

// downgradeNode stops the active p, and leaves its store and its machine as an earlier release does. anchors are the values of anchor.bin.
// It returns the state that it has written.
func (p *process) downgradeNode(anchors ...wire.Progress) earlierState {
	if p.hasFirstStartID() {
		reportViolation("the disk format", "%s has a first-start ID, which no earlier release stores", p)
	}
	earlier, d := earlierState{observations: p.verifier.Recovery.ListObservations()}, p.disk
	p.crash()
	last := *d.findRecord(stateKey)
	if err := codec.Decode(last.value, &earlier.statePrefix); err != nil {
		reportViolation("the disk format", "the state of %s: %v", p, err)
	}
	d.image = d.removeRecords(func(key storage.Key) bool { return key == stateKey || key == earlierStateKey })
	d.appendValue(earlierStateKey, &earlier)
	d.machine = machine{isEarlierRelease: true, earlierProgress: anchors, incarnation: d.machine.incarnation}
	return earlier
}

// appendValue writes to the disk of a stopped node.
func (d *disk) appendValue(key storage.Key, value codec.Value) {
	added := logRecord{Summary: storage.Summary{Key: key, Position: d.end}, value: codec.Append(nil, value), previousHash: d.hash}
	d.records, d.end, d.hash = append(slices.Clip(d.records), added), d.end+storage.Position(recordHeaderSize+len(added.value)), d.hash+1
}

// upgradeNode restarts p on its own disk, as that of the first release: without an identity, a journal or an anchor.bin.
func (g *faultGenerator) upgradeNode(p *process) {
	if p.node.isStale() || p != p.node.findVoter() || p.hasFirstStartID() {
		return
	}
	if _, isBound := p.verifier.Registry.Groups.FindFirstStartID(p.node.group); !isBound || p.verifier.GetUnsyncedSize() > 0 {
		return // Its peers keep running, so it would lose the ID that the log is about to bind.
	}
	g.mark(adoptedDisk)
	p.downgradeNode()
	p.disk.image = p.disk.removeIdentity()
	g.scheduleStart(p.node)
}
