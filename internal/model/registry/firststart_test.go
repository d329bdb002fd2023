package registry_test

import (
	"encoding/hex"
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func describeBindings(state *registry.State) string {
	var ids []any
	for group := range topology.GroupID(state.GroupCount()) {
		if id, isBound := state.Groups.FindFirstStartID(group); isBound {
			ids = append(ids, id)
		} else {
			ids = append(ids, "unbound")
		}
	}
	return fmt.Sprint(ids)
}

func TestOnlyARestoreChangesABinding(t *testing.T) {
	log := registrytest.NewLog(t, 3)
	buildEpoch := func(number uint64, isRestored bool, groupCount int) *registry.Update {
		return &registry.Update{
			Lineage:    []registry.Declaration{{ID: "a", PublicKey: registrytest.DerivePublicKey("a")}},
			Committees: []registry.Committee{{Name: "eur", Epoch: number, Threshold: 1, Members: []string{"a"}, Restored: isRestored}},
			GroupCount: groupCount,
		}
	}
	for _, step := range []struct {
		name     string
		update   *registry.Update
		bindings []registry.Binding
		expected string
	}{
		{"the first entry", new(registry.Update), []registry.Binding{{Group: 0, ID: 7}, {Group: 9, ID: 7}}, "[7 unbound unbound]"},
		{"a restored epoch", buildEpoch(1, true, 0), nil, "[7 unbound unbound]"},
		{"an open epoch", buildEpoch(2, false, 4), []registry.Binding{{Group: 0, ID: 8}, {Group: 1, ID: 8}, {Group: 3, ID: 9}}, "[7 8 0 9]"},
		{"a restore", &registry.Update{GroupCount: 5, Restores: []registry.Restore{{ID: 1, Group: 1}}}, nil, "[7 0 0 9 unbound]"},
		{"a later binding", new(registry.Update), []registry.Binding{{Group: 1, ID: 5}, {Group: 2, ID: 5}}, "[7 0 0 9 unbound]"},
	} {
		log.AppendEntry(registry.Entry{Bindings: step.bindings, Updates: []authority.Signed{log.Authority.Sign(step.update)}})
		require.Equal(t, "bindings after "+step.name, describeBindings(log.State), step.expected)
	}
	loaded, err := registry.LoadSnapshot(log.Genesis, log.AppendSnapshot(nil))
	require.NoError(t, err)
	require.Equal(t, "bindings in a snapshot", describeBindings(loaded), describeBindings(log.State))

	require.Equal(t, "groups for an open epoch", log.Groups.ListUnbound(buildEpoch(3, false, 6)), []topology.GroupID{4, 5})
	require.Equal(t, "groups for a restored epoch", len(log.Groups.ListUnbound(buildEpoch(3, true, 6))), 0)
}

func TestEncodingOfBindings(t *testing.T) {
	entry := registry.Entry{Bindings: []registry.Binding{{Group: 2, ID: 3}}, Extension: registry.RollbackExtension}
	encoded := codec.Append(nil, &entry)
	require.Equal(t, "encoding", hex.EncodeToString(encoded), "04"+"01"+"02"+"0300000000000000"+"02"+"000000")
	var decoded registry.Entry
	require.NoError(t, codec.Decode(encoded, &decoded))
	require.Equal(t, "decoded entry", fmt.Sprint(decoded), fmt.Sprint(entry))
	require.NoError(t, codec.Decode([]byte{1, 0, 0, 0}, &decoded))
	require.Equal(t, "bindings of format version 1", len(decoded.Bindings), 0)

	for name, invalid := range map[string][]byte{
		"no bindings": {4, 0, 1, 0, 0, 0}, "version 5": {5, 0, 0, 0}, "nested bindings": append(encoded[:11:11], encoded...),
	} {
		if codec.Decode(invalid, &decoded) == nil {
			t.Errorf("an entry with %s decodes, expected an error", name)
		}
	}
}
