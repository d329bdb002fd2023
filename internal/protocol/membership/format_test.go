package membership

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// Package simulation tests this package's behaviour.

func TestStoredFormatsNeverChange(t *testing.T) {
	book := &topology.AddressBook{Version: 9, Nodes: []topology.Address{
		{API: "a", Peer: "p", Metrics: "m", Site: "s", Keys: topology.KeyState{MinGeneration: 7, MayStillRun: true, Hash: topology.KeyHash{8}},
			MinProgress: topology.Progress{Incarnation: 5, Position: 6}},
	}}
	thirdFormat := book.AsPreviousFormat().(authority.Migrating)
	secondFormat := thirdFormat.AsPreviousFormat().(authority.Migrating)
	for expected, value := range map[string]codec.Value{
		"09" + "01" + "0161" + "0170" + "016d" + "0173":                                                       secondFormat.AsPreviousFormat(),
		"09" + "01" + "0161" + "0170" + "016d" + "0173" + "070001":                                            secondFormat,
		"09" + "01" + "0161" + "0170" + "016d" + "0173" + "070001" + "0506":                                   thirdFormat,
		"09" + "01" + "0161" + "0170" + "016d" + "0173" + "070001" + "0506" + "08" + strings.Repeat("00", 31): book,
		"09" + "01" + "03" + "070001" + "08" + strings.Repeat("00", 31):                                       &peerRevocations{version: 9, keys: map[topology.NodeID]topology.KeyState{3: book.GetKeys(0)}},
	} {
		if actual := hex.EncodeToString(codec.Append(nil, value)); actual != expected {
			t.Errorf("encoding of %T is %s, expected %s", value, actual, expected)
		}
	}
}

func TestPeerRevocationsOfAnEarlierReleaseLoad(t *testing.T) {
	var loaded peerRevocations
	require.NoError(t, codec.Decode([]byte{9, 2, 0, 0, 0, 7, 0, 1}, (*earlierPeerRevocations)(&loaded)))
	require.Equal(t, "the version", loaded.version, 9)
	require.Equal(t, "the keys of node-1", loaded.getKeys(1), topology.KeyState{MinGeneration: 7, MayStillRun: true})
}
