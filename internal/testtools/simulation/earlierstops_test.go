package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// earlierStops is the list of an earlier release. base is the anchor at its last refill.
type earlierStops struct {
	base  wire.Progress
	stops []wire.Progress
}

func (s *earlierStops) Code(c *codec.Coder) {
	codec.Version(c, 1)
	s.base.Code(c)
	codec.Slice(c, &s.stops, (*wire.Progress).Code)
}

// earlierDisk is a stopped node's disk whose anchor.bin lags: anchor is of the incarnation before that of state.
type earlierDisk struct {
	*disk
	state  earlierState
	anchor wire.Progress
}

func (d *earlierDisk) listStops(base wire.Progress, stops ...wire.Progress) {
	d.appendValue(storage.Key{Space: host.SpaceReplica, Round: 4}, &earlierStops{base, stops})
}

// logStop writes the state with which the first release began a recovery.
func (d *earlierDisk) logStop(stop wire.Progress, isKnownStale bool) {
	logged := d.state
	logged.progress, logged.isRecovering, logged.isKnownStale = stop, true, isKnownStale
	d.appendValue(earlierStateKey, &logged)
}

func (d *earlierDisk) getEarlierPosition() wire.Progress {
	return wire.Progress{Incarnation: d.anchor.Incarnation, Position: d.anchor.Position - 1}
}

func (d *earlierDisk) getEarlierIncarnation() wire.Progress {
	return wire.Progress{Incarnation: d.anchor.Incarnation - 1, Position: d.anchor.Position}
}

// A backup that was booted in isolation has a higher incarnation than anchor.bin too, but has not passed its value.
func TestUpgradeRequiresAStopAtOrAfterALaggingAnchor(t *testing.T) {
	for name, test := range map[string]struct {
		write   func(*earlierDisk)
		isStale bool
	}{
		"no stop":                       {func(*earlierDisk) {}, true},
		"listed":                        {func(d *earlierDisk) { d.listStops(wire.Progress{}, d.getEarlierIncarnation(), d.anchor) }, false},
		"listed as the base":            {func(d *earlierDisk) { d.listStops(d.anchor) }, false},
		"listed at an earlier position": {func(d *earlierDisk) { d.listStops(wire.Progress{}, d.getEarlierPosition()) }, true},
		"another incarnation listed":    {func(d *earlierDisk) { d.listStops(wire.Progress{}, d.getEarlierIncarnation()) }, true},
		"observed":                      {func(d *earlierDisk) { d.state.observations = []wire.Observation{{Node: 0, Progress: d.anchor}} }, false},
		"observed of another node":      {func(d *earlierDisk) { d.state.observations = []wire.Observation{{Node: 1, Progress: d.anchor}} }, true},
		"logged":                        {func(d *earlierDisk) { d.logStop(d.anchor, false) }, false},
		"logged at an earlier position": {func(d *earlierDisk) { d.logStop(d.getEarlierPosition(), false) }, true},
		"another incarnation logged":    {func(d *earlierDisk) { d.logStop(d.getEarlierIncarnation(), false) }, true},
		"logged by a stale disk":        {func(d *earlierDisk) { d.logStop(d.anchor, true) }, true},
		"a failed start has grown the log beyond the anchor": {func(d *earlierDisk) {
			d.anchor.Incarnation = d.state.progress.Incarnation
			d.listStops(wire.Progress{}, d.getEarlierPosition())
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioVariants(t, meshConfig{replicas: 5, groupCount: 1, isFromEarlierRelease: true}, 1, func(s *scenario) {
				n := s.nodes[0]
				d := earlierDisk{state: n.getProcess().downgradeNode(), disk: n.current}
				d.anchor, d.state.observations = wire.Progress{Incarnation: n.incarnation - 1, Position: d.end}, nil
				test.write(&d)
				d.appendValue(earlierStateKey, &d.state)
				d.machine.earlierProgress = []wire.Progress{d.anchor}
				n.start()
				if isStale := n.getProcess().verifier.Recovery.IsKnownStale(); isStale != test.isStale {
					s.t.Fatalf("the disk is known stale: %t, expected %t", isStale, test.isStale)
				}
			})
		})
	}
}
