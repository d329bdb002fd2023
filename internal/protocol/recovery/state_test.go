package recovery

import (
	"encoding/hex"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Package simulation tests this package's behaviour.

func TestEarlierStateFormatNeverChanges(t *testing.T) {
	sample := earlierState{state: state{
		GroupState: wire.GroupState{
			Fenced: quorum.Vector{1}, Reserved: quorum.Vector{0, 2}, RestoreID: 6,
		},
		Progress:   wire.Progress{Incarnation: 7, Position: 8},
		Recovering: true,
	},
		observations: []wire.Observation{{Node: 3, Progress: wire.Progress{Incarnation: 4, Position: 5}}},
		boots:        []wire.Cursor{{Boot: 9, Position: 10}},
		cursors:      [topology.MaxReplicas]wire.Cursor{{Boot: 11, Position: 12}},
	}
	expected := strings.Join([]string{
		"01", "0100000000000000", // Fenced
		"02", "0000000000000000", "0200000000000000", // Reserved
		"01", "03", "0400000000000000", "05", // Observations
		"06",                     // RestoreID
		"0700000000000000", "08", // Progress
		"01", "00", "00", // Recovering, KnownStale, Superseded
		"01", "0900000000000000", "0a", // Boots
		"0b00000000000000", "0c", strings.Repeat("00", 8*9), // Cursors
	}, "")
	if actual := hex.EncodeToString(codec.Append(nil, &sample)); actual != expected {
		t.Errorf("encoding is %s, expected %s", actual, expected)
	}
}

func TestStateFormatChangesOnlyWithItsVersion(t *testing.T) {
	sample := state{
		GroupState: wire.GroupState{Fenced: quorum.Vector{1}, Reserved: quorum.Vector{2}, RestoreID: 3},
		Progress:   wire.Progress{Incarnation: 4, Position: 5},
		Recovering: true, distrust: distrust{IsReplaced: true, IsUpgrading: true},
		Started: []quorum.Incarnation{6}, OrderID: 7, FirstStartID: 8,
	}
	expected := strings.Join([]string{
		"02",                     // version
		"01", "0100000000000000", // Fenced
		"01", "0200000000000000", // Reserved
		"03",                     // RestoreID
		"0400000000000000", "05", // Progress
		"01", "00", "01", "00", "01", "00", // Recovering, KnownStale, IsReplaced, NeedsStatement, IsUpgrading, WasDeclared
		"01", "0600000000000000", // Started
		"07",               // OrderID
		"0800000000000000", // FirstStartID
		"00",               // WasPaused
	}, "")
	encoded := codec.Append(nil, &sample)
	if actual := hex.EncodeToString(encoded); actual != expected {
		t.Errorf("encoding is %s, expected %s", actual, expected)
	}

	var decoded state
	sample.FirstStartID, sample.lacksFirstStartID = registry.ReservedFirstStartID, true
	if err := codec.Decode(slices.Concat([]byte{1}, encoded[1:len(encoded)-9]), &decoded); err != nil || !reflect.DeepEqual(decoded, sample) {
		t.Errorf("version 1 decodes to %+v with error %v, expected %+v", decoded, err, sample)
	}
}
