package simulation

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// journal is an anchor journal, as its last frame. It is never modified, so a copy of the pointer is a snapshot.
type journal struct {
	// content is the store after the frame.
	content image
	// previous is nil in the header, which names the checkpoint that the journal continues.
	previous *journal
	// finding is the worst state that a start has found since the last recovery.
	finding host.AnchorState
}

// hasEndOf reports whether the log of content ends within j, with the same hash.
func (j *journal) hasEndOf(content *image) bool {
	if content.origin == storage.OriginSalvaged { // The model damages only the latest content.
		return j != nil && j.content.hash == content.hash
	}
	for ; j != nil; j = j.previous {
		if j.content.end == content.end && j.content.hash == content.hash {
			return true
		}
	}
	return false
}

// machine is what surrounds a data directory.
type machine struct {
	// journal is nil if the anchor directory has none.
	journal *journal
	// keptJournals are those of other data directories, which stay until a recovery ends.
	keptJournals []*journal
	// earlierProgress is the anchor.bin of an earlier release, and isEarlierRelease means that such a release wrote the store.
	earlierProgress  []wire.Progress
	isEarlierRelease bool
	// needsStatement lasts from a start on a copied journal or an earlier release's store until a recovery has ended.
	needsStatement   bool
	disruptionMarker uint64
	// incarnation is the last that has recovered on the machine, or 0 after a rollback of the anchor directory.
	// Only the operator knows it.
	incarnation quorum.Incarnation
}

// buildImagedMachine returns a machine that has returned to content together with its anchor directory.
// finding is AnchorMatched for an image of the volume, and AnchorCopied for a copy of its files.
func buildImagedMachine(content image, finding host.AnchorState) machine {
	if content.end == 0 {
		return machine{}
	}
	return machine{journal: &journal{content: content, finding: finding}}
}

// openJournal compares the data directory with the journal, replays it, and writes a checkpoint.
func (d *disk) openJournal() host.AnchorState {
	m, finding := &d.machine, host.AnchorMissing
	if index := slices.IndexFunc(m.keptJournals, func(kept *journal) bool { return kept.hasEndOf(&d.image) }); index >= 0 {
		m.keptJournals = slices.Clone(m.keptJournals)
		m.journal, m.keptJournals[index] = m.keptJournals[index], m.journal
	}
	switch {
	case m.journal.hasEndOf(&d.image):
		if finding = m.journal.finding; d.end < m.journal.content.end {
			d.image = m.journal.content
		}
	case m.journal != nil:
		finding, m.keptJournals = min(m.journal.finding, host.AnchorMismatched), append(slices.Clip(m.keptJournals), m.journal)
	case m.isEarlierRelease:
		finding = host.AnchorEarlierRelease
	}
	m.journal, m.isEarlierRelease = &journal{content: d.image, finding: finding}, false
	m.needsStatement = m.needsStatement || finding == host.AnchorCopied || finding == host.AnchorEarlierRelease
	return finding
}

// writeFrame makes content durable. It continues the journal that the process remembers, so after a silent
// revert of its memory it overwrites the later frames.
func (s *store) writeFrame(content image) {
	p := s.process
	s.journal = &journal{content: content, previous: s.journal, finding: s.journal.finding}
	if !p.mesh.drawBool(p.mesh.checkpointLagRate) {
		s.journal.previous = nil
	}
	p.disk.image, p.disk.machine.journal = content, s.journal
}

// GetAnchor implements host.Machine.
func (p *process) GetAnchor() host.Anchor { return p.anchor }

// GetDisruptionMarker implements host.Machine.
func (p *process) GetDisruptionMarker() uint64 { return p.disk.machine.disruptionMarker }

// ListInterimValues implements host.Machine.
func (p *process) ListInterimValues(key storage.Key) (values [][]byte, isComplete bool) {
	for _, kept := range p.disk.machine.keptJournals {
		if stored := kept.content.findRecord(key); stored != nil && p.anchor.State > host.AnchorMismatched {
			values = append(values, stored.value)
		}
	}
	return values, true
}

// HasLaterFrame implements host.Machine. After a later frame the store writes nothing, and the next start finds a mismatch.
func (p *process) HasLaterFrame() (bool, error) {
	m := &p.disk.machine
	if m.journal == p.store.journal {
		return false, nil
	}
	p.mesh.mark(laterFrame)
	p.store.hasFailed = true
	m.lowerFinding(host.AnchorMismatched)
	return true, nil
}

// ReleaseAnchor implements host.Machine.
func (p *process) ReleaseAnchor() error {
	m := &p.disk.machine
	p.store.journal = &journal{content: p.disk.image, finding: host.AnchorMatched}
	m.journal, m.keptJournals, m.earlierProgress = p.store.journal, nil, nil
	return nil
}

// getMachine returns the machine of the node's current disk, or of its first.
func (n *node) getMachine() machine {
	if n.current != nil {
		return n.current.machine
	}
	return n.disks[0].machine
}

// replaceMachine crashes the node and leaves it with one disk that holds content, on replacement.
func (n *node) replaceMachine(content image, replacement machine) {
	n.crash()
	n.mesh.logf("%s gets a disk with end %d and origin %d", n.id, content.end, content.origin)
	n.disks, n.current = nil, nil
	n.addDisk(content).machine = replacement
}

// replaceData keeps the anchor directory.
func (n *node) replaceData(content image) {
	n.crash()
	n.replaceMachine(content, n.getMachine())
}

// replaceDisk returns the node's whole machine to content. An empty disk is that of a new machine. An undeclared
// anchor returns too. A declared one stays, because the declaration is true, and so does that of a damaged disk.
func (n *node) replaceDisk(content image) {
	n.crash()
	kept := n.getMachine()
	isCurrent := kept.journal != nil && kept.journal.content.hash == content.hash
	if content.end == 0 || !n.mesh.hasDeclaredAnchors && !isCurrent {
		kept = buildImagedMachine(content, host.AnchorMatched)
	}
	n.replaceMachine(content, kept)
}

// addCopy adds a second machine, which has a copy of the anchor directory unless that is declared.
func (n *node) addCopy(content image) *disk {
	added := n.addDisk(content)
	if !n.mesh.hasDeclaredAnchors {
		added.machine = buildImagedMachine(content, host.AnchorMatched)
	}
	return added
}

// lowerFinding makes the next start find no better state than finding.
func (m *machine) lowerFinding(finding host.AnchorState) {
	changed := *m.journal
	changed.finding = min(changed.finding, finding)
	m.journal = &changed
}
