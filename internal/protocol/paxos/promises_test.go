package paxos

import (
	"math/bits"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// reusedBallot belongs to slot 0.
var reusedBallot = wire.Ballot{Round: 1, Incarnation: 1}

// parsePromises reads one character per slot: a value, '?' for an unknown one, '.' for none, and '-' for no reply.
func parsePromises(text string) (promises promiseSet, valid quorum.Slots) {
	for slot, symbol := range []byte(text) {
		switch symbol {
		case '-':
			continue
		case '.':
		case '?':
			promises[slot].Accepted = reusedBallot
		default:
			promises[slot].Accepted, promises[slot].Value = reusedBallot, []byte{symbol}
		}
		valid |= 1 << slot
	}
	return promises, valid
}

func TestValueSelectionAfterAReusedBallot(t *testing.T) {
	for text, expected := range map[string]string{
		"....--": "any", "X...--": "X", "YXXXYY": "X", "-XXXYY": "X", "YXXX--": "X", "YXX-YY": "wait", "YXX.YY": "any",
		"YX..--": "X", "YX...-": "any", "YXY.--": "wait", "YXX?Y.": "X", "YXX?YY": "wait", "Y????-": "wait", "?.....": "any",
		"YXXY.": "X", "YXXYY": "wait", "YX.": "X", "YXY": "wait",
	} {
		promises, valid := parsePromises(text)
		value, isDecided := promises.selectValue(topology.Layout{Replicas: len(text)}, valid)
		actual := string(value)
		if !isDecided {
			actual = "wait"
		} else if value == nil {
			actual = "any"
		}
		if actual != expected {
			t.Errorf("the promises %s select %q, expected %q", text, actual, expected)
		}
	}
}

// Slot 0 and the next acceptors have chosen X. Slot 0 then reports anything, and each other voter X, an unknown value or nothing.
// In a group of odd size, a majority that shows no conflict may miss X, so such a group tolerates no silent owner.
func TestValueSelectionKeepsAChosenValueInEveryGroupSize(t *testing.T) {
	for replicas := 1; replicas <= topology.MaxReplicas; replicas++ {
		layout := topology.Layout{Replicas: replicas}
		var visitPromises func(text string)
		visitPromises = func(text string) {
			if slot := len(text); slot < replicas {
				symbols := "XY?.-"
				if slot > 0 && slot < layout.Majority() {
					symbols = "X?-"
				}
				for _, symbol := range symbols {
					visitPromises(text + string(symbol))
				}
				return
			}
			promises, valid := parsePromises(text)
			hasOtherVoter := uint64(valid)&(1<<layout.Majority()-2) != 0
			if bits.OnesCount64(uint64(valid)) < layout.Majority() || replicas%2 == 1 && !hasOtherVoter {
				return
			}
			if value, isDecided := promises.selectValue(layout, valid); isDecided && string(value) != "X" {
				t.Fatalf("the promises %s select %q, expected the chosen value X or a wait", text, value)
			}
		}
		visitPromises("")
	}
}
