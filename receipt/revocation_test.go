package receipt_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// voter has the times of one vote and of its key's removal, relative to the start of the test case.
type voter struct {
	votedAt, removedAt, clockLead time.Duration
	isRemoved, isClockMeasured    bool
}

// checkVoters checks a receipt of a group of six with one vote for each of voters.
func checkVoters(t *testing.T, voters ...voter) error {
	t.Helper()
	issuer, caPath := newCA(t)
	d, start := newDraft(issuer.WithLayout(topology.Layout{Replicas: 6}), 6, 0, 1, 2, 3), time.Now().Add(24*time.Hour).Truncate(time.Second)
	file := credentials.RevokedNodes{
		FormatVersion: 1, MinKeyGenerations: map[string]topology.KeyGeneration{},
		RemovalTimes: map[string]map[topology.KeyGeneration]time.Time{}, ClockLeadsMs: map[string]map[topology.KeyGeneration]int64{},
	}
	for index, voter := range voters {
		name := topology.NodeID(index).String()
		d.Votes[index].Time = start.Add(voter.votedAt)
		if voter.isRemoved {
			file.MinKeyGenerations[name], file.RemovalTimes[name] = 1, map[topology.KeyGeneration]time.Time{1: start.Add(voter.removedAt)}
		}
		if voter.isClockMeasured {
			file.ClockLeadsMs[name] = map[topology.KeyGeneration]int64{1: voter.clockLead.Milliseconds()}
		}
	}
	content, err := json.Marshal(file)
	require.NoError(t, err)
	checker := loadChecker(t, caPath)
	if err := checker.LoadRevokedNodes(meshtest.WriteFile(t, credentials.RevokedNodesFile, string(content))); err != nil {
		return err
	}
	return checker.Check(d.signVotes(t))
}

func TestRemovalAllowsForAClockThatWasAhead(t *testing.T) {
	const minute, hour = time.Minute, time.Hour
	member := func(votedAt time.Duration) voter { return voter{votedAt: votedAt} }
	unmeasured := func(votedAt time.Duration) voter { return voter{votedAt: votedAt, isRemoved: true} }
	measured := func(votedAt time.Duration) voter {
		return voter{votedAt: votedAt, clockLead: hour, isRemoved: true, isClockMeasured: true}
	}
	removedLater := voter{votedAt: -minute, removedAt: 2 * hour, isRemoved: true}
	for name, test := range map[string]struct {
		voters        []voter
		expectedError string
	}{
		"measured clocks before the removal": {[]voter{measured(hour), measured(hour), measured(hour), measured(hour)}, ""},
		"measured clocks after the removal": {
			[]voter{measured(hour + time.Second), measured(hour + time.Second), measured(hour), measured(hour)},
			"its clock was then 1h0m0s ahead, so it voted 1s after the removal",
		},
		"one unmeasured clock":                    {[]voter{unmeasured(hour), member(-minute), member(-minute), member(-minute)}, ""},
		"a member's clock is ahead too":           {[]voter{unmeasured(hour), member(hour), member(-minute), member(-minute)}, ""},
		"the other voters are removed later":      {[]voter{unmeasured(hour), removedLater, removedLater, removedLater}, ""},
		"the revocation is in transit":            {[]voter{unmeasured(minute), member(hour), member(hour), member(hour)}, ""},
		"a removed machine with cut-off members":  {[]voter{unmeasured(hour), member(hour), member(hour), member(hour)}, "vote of node-0"},
		"one member's clock is behind":            {[]voter{unmeasured(hour), member(-minute), member(hour), member(hour)}, "vote of node-0"},
		"removed machines with one correct clock": {[]voter{unmeasured(hour), unmeasured(-minute), unmeasured(-minute), unmeasured(-minute)}, "vote of node-0"},
		"two unmeasured clocks":                   {[]voter{unmeasured(hour), unmeasured(hour), member(-minute), member(-minute)}, "that clock was at least 1h0m0s ahead"},
		"a negative lead":                         {[]voter{{clockLead: -hour, isRemoved: true, isClockMeasured: true}}, `clockLeadsMs of "node-0" is -3600000`},
	} {
		t.Run(name, func(t *testing.T) {
			err := checkVoters(t, test.voters...)
			if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("the error is %v, expected %q", err, test.expectedError)
			}
		})
	}
}

func TestNoLaterFileClearsACheckersRevocation(t *testing.T) {
	issuer, caPath := newCA(t)
	signed, checker := newDraft(issuer.WithLayout(topology.Layout{Replicas: 6}), 6, 0, 1, 2, 3).signVotes(t), loadChecker(t, caPath)
	writeFile := func(removalTime time.Time) string {
		return meshtest.WriteFile(t, credentials.RevokedNodesFile, fmt.Sprintf(
			`{"formatVersion": 1, "minKeyGenerations": {"node-0": 1}, "removalTimes": {"node-0": {"1": %q}}}`, removalTime.Format(time.RFC3339)))
	}
	require.NoError(t, checker.Check(signed))
	require.NoError(t, checker.LoadRevokedNodes(writeFile(signed.Votes[0].Time.Add(-time.Hour))))
	for path, isReadable := range map[string]bool{
		caPath + ".missing":                                         false,
		meshtest.WriteFile(t, "damaged.json", "{"):                  false,
		meshtest.WriteFile(t, "older.json", `{"formatVersion": 1}`): true,
		writeFile(signed.Votes[0].Time.Add(time.Hour)):              true,
	} {
		require.Equal(t, "the success of loading "+path, checker.LoadRevokedNodes(path) == nil, isReadable)
		require.ErrorContains(t, checker.Check(signed), "vote of node-0")
	}
}
