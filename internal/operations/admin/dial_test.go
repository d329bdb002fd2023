package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// nameServerQueries gets a value for each query, which fails once nameServerReleases provides one. No query leaves the process.
var nameServerQueries, nameServerReleases = make(chan struct{}), make(chan struct{})

func init() {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		nameServerQueries <- struct{}{}
		<-nameServerReleases
		return nil, errors.New("no name server")
	}}
}

func TestSurveyTimeoutStartsAfterTheNameLookup(t *testing.T) {
	observer := &Observer{Options: Options{Timeout: time.Hour}, addresses: topology.AddressBook{Nodes: []topology.Address{{API: rand.Text() + ".invalid.:7000"}}}}
	getDeadline := func(_ nodeClient, ctx context.Context, _ *struct{}) (*time.Time, error) {
		deadline, _ := ctx.Deadline()
		return &deadline, nil
	}
	deadlines := make(chan time.Time)
	go func() {
		deadlines <- *callEach(t.Context(), observer, observer.listNodes(), getDeadline, nil)[0].response
	}()
	for answeredAt := (time.Time{}); ; {
		select {
		case <-nameServerQueries:
			answeredAt = time.Now()
			nameServerReleases <- struct{}{}
		case deadline := <-deadlines:
			require.Equal(t, "the call has the whole timeout after the lookup", !answeredAt.IsZero() && deadline.Sub(answeredAt) >= surveyTimeout, true)
			return
		}
	}
}
