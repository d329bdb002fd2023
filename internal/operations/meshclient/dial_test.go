package meshclient

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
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
	observer := &Observer{Options: Options{Timeout: time.Hour}, Addresses: topology.AddressBook{Nodes: []topology.Address{{API: rand.Text() + ".invalid.:7000"}}}}
	getDeadline := func(_ NodeClient, ctx context.Context, _ *struct{}) (*time.Time, error) {
		deadline, _ := ctx.Deadline()
		return &deadline, nil
	}
	deadlines := make(chan time.Time)
	go func() {
		deadlines <- *CallEach(t.Context(), observer, observer.ListNodes(), getDeadline, nil)[0].Response
	}()
	for answeredAt := (time.Time{}); ; {
		select {
		case <-nameServerQueries:
			answeredAt = time.Now()
			nameServerReleases <- struct{}{}
		case deadline := <-deadlines:
			require.Equal(t, "the call has the whole timeout after the lookup", !answeredAt.IsZero() && deadline.Sub(answeredAt) >= SurveyTimeout, true)
			return
		}
	}
}

func TestFollowerKeepsOneHandshakeAtAPausedNodeUntilItIsClosed(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	mesh := &follower{options: Options{Timeout: 10 * time.Millisecond}, tlsConfig: new(tls.Config)}
	observer := mesh.newObserver([]string{listener.Addr().String()})
	for range 20 {
		observer.FetchStatuses(t.Context(), observer.ListNodes())
	}
	first, err := listener.Accept()
	require.NoError(t, err)
	defer first.Close()
	require.NoError(t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(100*time.Millisecond)))
	if second, err := listener.Accept(); err == nil {
		second.Close()
		t.Fatal("the observer has opened a second connection")
	}
	require.NoError(t, observer.Close())
	require.NoError(t, first.SetDeadline(time.Now().Add(DefaultTimeout/2)))
	_, err = io.ReadAll(first)
	require.NoError(t, err)
}
