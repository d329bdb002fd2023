package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/rpc/router"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

// sprayFactor is the rate of a spray over that of the valid load.
const sprayFactor = 5

// forger is one identity that sends the signatures of an authentic certificate for other rounds.
type forger struct {
	client    *client.Client
	authentic certificate.Certificate
	// precheckedMesh is empty if the forger does not claim to have checked its certificates.
	precheckedMesh string
}

// prepareForger registers a committee, and sends it a few valid certificates, after which owners may skip checks.
func prepareForger(ctx context.Context, directory string, isLying bool) (*forger, error) {
	config, f := loadgen.DefaultConfig(), new(forger)
	config.Rate, config.WarmUp, config.Duration, config.ConflictRate = 100, 300*time.Millisecond, time.Second, 0
	config.SignerCount, config.CommitteeCount, config.ClientCount = 11, 1, 1
	run, err := loadgen.Prepare(ctx, directory, config, io.Discard)
	if err != nil {
		return nil, err
	}
	err = run.SendWarmUp(ctx, func(call *loadgen.Call) {
		f.authentic = call.Certificate
		f.authentic.Signatures = slices.Clone(call.Certificate.Signatures)
		run.Submit(call)
	})
	if err := errors.Join(err, run.Close()); err != nil {
		return nil, err
	}
	if isLying {
		if f.precheckedMesh, err = meshdirectory.ReadMeshName(directory); err != nil {
			return nil, err
		}
	}
	clientConfig, err := client.LoadConfig(meshdirectory.GetClientDirectory(directory))
	if err != nil {
		return nil, err
	}
	if f.client, err = client.New(clientConfig); err != nil {
		return nil, err
	}
	return f, f.client.Connect(ctx)
}

// spray returns the number of forgeries that a majority endorsed, and of those that it refused.
func (f *forger) spray(ctx context.Context, rate int, duration time.Duration) (figures string, err error) {
	var (
		calls                       sync.WaitGroup
		endorsedCount, refusedCount atomic.Int64
	)
	sender, getOffset := router.GetClientInternals(f.client).Router, func(step int) time.Duration { return time.Duration(step) * time.Second / time.Duration(rate) }
	err = loadgen.Pace(ctx, time.Now(), int(duration.Seconds())*rate, getOffset, func(step int) {
		forged := f.authentic
		forged.Round += 1 + uint64(step)
		calls.Add(1)
		sender.Start(&collector.Call{Certificate: &forged, PrecheckedMesh: f.precheckedMesh, Deadline: time.Now().Add(time.Second), Done: func(result *certificate.Result, err error) {
			defer calls.Done()
			switch {
			case err != nil:
			case result.Verdict == certificate.VerdictAccept:
				endorsedCount.Add(1)
			case result.Verdict == certificate.VerdictRefuse:
				refusedCount.Add(1)
			}
		}})
	})
	calls.Wait()
	return fmt.Sprintf("; forgeries: %d endorsed, %d refused", endorsedCount.Load(), refusedCount.Load()), err
}
