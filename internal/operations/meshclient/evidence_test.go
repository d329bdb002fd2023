package meshclient

import (
	"context"
	"errors"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

func TestPollUsesTheNewestObserverAfterAFailedRead(t *testing.T) {
	newObserver := func(onDial func()) *Observer {
		return &Observer{
			Options:   Options{Timeout: pollTimeout, ReportProgress: func(string, ...any) {}},
			Addresses: topology.AddressBook{Nodes: []topology.Address{{API: "127.0.0.1"}}},
			HTTP: &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
				onDial()
				return nil, errors.New("unreachable")
			}}},
		}
	}
	for range 20 { // A select among ready channels chooses at random.
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), pollTimeout+2*evidencePollInterval)
			defer cancel()
			observers := make(chan *Observer, 1)
			replaceObserver(observers, newObserver(func() {}))
			time.AfterFunc(time.Second, func() {
				replaceObserver(observers, newObserver(func() {}))
				replaceObserver(observers, newObserver(cancel))
			})
			if err := pollLatestObserver(ctx, observers, evidencePollInterval, newEvidencePoll("", nil)); !errors.Is(err, context.Canceled) {
				t.Errorf("error is %v, expected the cancellation by the newest observer", err)
			}
		})
	}
}
