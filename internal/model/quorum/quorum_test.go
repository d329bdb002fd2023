package quorum_test

import (
	"math"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
)

func TestTallyDiscardsSupersededReplies(t *testing.T) {
	var tally quorum.Tally
	for _, step := range []struct {
		name          string
		slot          int
		vector        quorum.Vector
		isRecorded    bool
		expectedValid quorum.Slots
	}{
		{"a first reply", 0, quorum.Vector{1, 1, 1}, true, 0b001},
		{"its duplicate", 0, quorum.Vector{1, 1, 1}, true, 0b001},
		{"a reply that fences an earlier one", 1, quorum.Vector{2, 1, 2}, true, 0b010},
		{"a reply that an earlier one fences", 2, quorum.Vector{1, 1, 1}, true, 0b010},
		{"the new incarnation's reply", 0, quorum.Vector{2, 1, 1}, true, 0b011},
		{"a late reply of the old incarnation", 0, quorum.Vector{1, 1, 1}, false, 0b011},
		{"an ignored reply that fences another", 0, quorum.Vector{1, 2, 1}, false, 0b001},
	} {
		if isRecorded := tally.Add(step.slot, &step.vector); isRecorded != step.isRecorded || tally.GetValid() != step.expectedValid {
			t.Fatalf("after %s, Add returned %t and slots %03b are valid, expected %t and %03b",
				step.name, isRecorded, tally.GetValid(), step.isRecorded, step.expectedValid)
		}
	}
}

func TestNextIncarnationIsHigherForAnyNonce(t *testing.T) {
	previous := quorum.Incarnation(0).Next(math.MaxUint32)
	if first, second := previous.Next(0), previous.Next(1); first <= previous || first == second {
		t.Errorf("%x is followed by %x and %x, expected two higher values", previous, first, second)
	}
}
