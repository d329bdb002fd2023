package credentials

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestRevokedNodesKeepTheTimeOfEachRemoval(t *testing.T) {
	path, start := filepath.Join(t.TempDir(), RevokedNodesFile), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	var file RevokedNodes
	writeAtHour := func(hour time.Duration, minGeneration topology.KeyGeneration) {
		successor := file.BuildSuccessor(&topology.AddressBook{Nodes: []topology.Address{{Keys: topology.KeyState{MinGeneration: minGeneration}}}}, nil, start.Add(hour*time.Hour), nil)
		content, err := successor.Format()
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		file, err = ReadRevokedNodesFile(path)
		require.NoError(t, err)
	}
	requireHours := func(expected map[topology.KeyGeneration]time.Duration) {
		t.Helper()
		actual := map[topology.KeyGeneration]time.Duration{}
		for _, generation := range []topology.KeyGeneration{0, 5, 9} {
			if removal, isKnown := file.FindRemoval(0, generation, start); isKnown {
				actual[generation] = removal.Time.Sub(start) / time.Hour
			}
		}
		require.Equal(t, "the hours of the removals", actual, expected)
	}
	writeAtHour(1, 5)
	writeAtHour(2, 5)
	writeAtHour(3, 9)
	requireHours(map[topology.KeyGeneration]time.Duration{0: 1, 5: 3})
	writeAtHour(4, 5) // a reinstatement
	requireHours(map[topology.KeyGeneration]time.Duration{0: 1})
	writeAtHour(5, topology.RetiredGeneration)
	requireHours(map[topology.KeyGeneration]time.Duration{0: 1, 5: 5, 9: 5})

	// A file of an earlier release has no times. Its generations come from the clock, or are address book versions.
	file = RevokedNodes{MinKeyGenerations: map[string]topology.KeyGeneration{"node-0": topology.GetClockGeneration(start.Add(6 * time.Hour))}}
	requireHours(map[topology.KeyGeneration]time.Duration{0: 6, 5: 6, 9: 6})
	file.MinKeyGenerations["node-0"] = 7
	requireHours(map[topology.KeyGeneration]time.Duration{})
}
