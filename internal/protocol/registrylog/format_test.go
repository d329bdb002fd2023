package registrylog

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Package simulation tests this package's behaviour.

func TestStoredFormatsNeverChange(t *testing.T) {
	for expected, value := range map[string]codec.Value{
		"02abcd": &StoredEntry{Data: []byte{0xab, 0xcd}},
		"00" + "07" + strings.Repeat("00", 31) + "02abcd": &StoredEntry{PreviousHead: [32]byte{7}, Data: []byte{0xab, 0xcd}},
		"01" + "02030400000000000000" + "05060700000000000000" + "0108": &wire.AcceptorState{
			Index:    1,
			Promised: wire.Ballot{Round: 2, Slot: 3, Incarnation: 4},
			Accepted: wire.Ballot{Round: 5, Slot: 6, Incarnation: 7},
			Value:    []byte{8},
		},
	} {
		if actual := hex.EncodeToString(codec.Append(nil, value)); actual != expected {
			t.Errorf("encoding of %T is %s, expected %s", value, actual, expected)
		}
	}
}
