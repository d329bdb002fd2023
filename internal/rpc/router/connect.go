package router

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// StartConnecting dials maxConnectingGroups at once. The next group starts when a majority
	// of one group's dials has ended, or after groupPacingTimeout.
	maxConnectingGroups = 4
	groupPacingTimeout  = 100 * time.Millisecond
	// connectTimeout bounds the wait for all remaining dials together.
	connectTimeout = 2 * time.Second
)

// Dials are channels that close when a handshake has ended, in success or in failure.
type Dials []<-chan struct{}

// Connect reads the directory, and opens the connections that calls would use. A
// verifier that is down does not make it fail.
func (r *Router) Connect(ctx context.Context) error {
	dials, err := r.StartConnecting(ctx)
	if err != nil {
		return err
	}
	return dials.Wait(ctx)
}

// StartConnecting is Connect without the wait for the slowest verifiers.
func (r *Router) StartConnecting(ctx context.Context) (Dials, error) {
	if err := r.refreshDirectory(ctx); err != nil {
		return nil, fmt.Errorf("get topology: %w", err)
	}
	groups := r.directory.ListGroups()
	rand.Shuffle(len(groups), func(a, b int) { groups[a], groups[b] = groups[b], groups[a] })
	dials := make([]Dials, len(groups))
	var pacers errgroup.Group
	pacers.SetLimit(maxConnectingGroups)
	for index, group := range groups {
		pacers.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			for _, link := range r.beginEvent().Connect(group) {
				dials[index] = append(dials[index], link.Connection.(*connection).dialed)
			}
			r.endEvent()
			dials[index].waitForMajority()
			return nil
		})
	}
	err := pacers.Wait()
	return slices.Concat(dials...), err
}

func (r *Router) refreshDirectory(ctx context.Context) error {
	done := make(chan error, 1)
	r.beginEvent().Refresh(func(err error) { done <- err })
	r.endEvent()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d Dials) waitForMajority() {
	ctx, cancel := context.WithTimeout(context.Background(), groupPacingTimeout)
	defer cancel()
	ended := make(chan struct{}, len(d))
	for _, dialed := range d {
		go func() {
			select {
			case <-dialed:
			case <-ctx.Done():
			}
			ended <- struct{}{}
		}()
	}
	for range min(len(d), len(d)/2+1) {
		<-ended
	}
}

// Wait returns when all dials have ended, or after connectTimeout.
func (d Dials) Wait(ctx context.Context) error {
	timeout := time.After(connectTimeout)
	for _, dialed := range d {
		select {
		case <-dialed:
		case <-timeout:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
