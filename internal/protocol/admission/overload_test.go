package admission

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestOptionalRequestsAreDeclinedWhileBusyUnlessTheClientIsLight(t *testing.T) {
	p, now := NewPolicy(Config{}), start
	bulk, light := p.GetAccount("bulk"), p.GetAccount("light")
	bulk.Acquire(Certificates, 10)
	runIntervals := func(utilizationPercent time.Duration, backlog Backlog) []bool {
		for range 4 {
			now = now.Add(utilizationInterval)
			p.RecordIdleTime(now, utilizationInterval*(100-utilizationPercent)/100)
		}
		return []bool{bulk.AdmitOptional(now, backlog), light.AdmitOptional(now, backlog)}
	}
	require.Equal(t, "AdmitOptional at 75%", runIntervals(75, Backlog{}), []bool{false, false})
	require.Equal(t, "AdmitOptional at 65%", runIntervals(65, Backlog{}), []bool{true, true})
	require.Equal(t, "AdmitOptional behind one client", runIntervals(65, Backlog{maxOptionalBacklog, 10, 1}), []bool{false, true})
	require.Equal(t, "AdmitOptional behind many clients", runIntervals(65, Backlog{maxOptionalBacklog, 110, 100}), []bool{false, false})
}

func TestOnlyAWaitForWorkersIsSignaled(t *testing.T) {
	const wait = 2 * targetWait
	account := NewPolicy(Config{}).GetAccount("client")
	account.Acquire(Certificates, 1)
	require.Equal(t, "the action behind busy workers", account.ChooseAction(wait, false, Backlog{wait, 2, 2}), ServeWithSignal)
	require.Equal(t, "the action behind a slow commit", account.ChooseAction(wait, false, Backlog{0, 2, 2}), Serve)
}
