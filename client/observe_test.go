package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

type (
	doneFunc   = func(*certificate.Result, error)
	verifyFunc = func(context.Context, *certificate.Certificate) (*certificate.Result, error)
)

func makeBlocking(submit func(*certificate.Certificate, time.Time, doneFunc)) verifyFunc {
	return func(ctx context.Context, signed *certificate.Certificate) (result *certificate.Result, err error) {
		deadline, _ := ctx.Deadline()
		done := make(chan struct{})
		submit(signed, deadline, func(callResult *certificate.Result, callErr error) {
			result, err = callResult, callErr
			close(done)
		})
		<-done
		return result, err
	}
}

func listCallStyles(opened, derived *client.Client, endpoint string) map[string]verifyFunc {
	return map[string]verifyFunc{
		"Verify":            opened.Verify,
		"VerifyWithReceipt": opened.VerifyWithReceipt,
		"WithIdentity":      derived.Verify,
		"VerifyAt": func(ctx context.Context, signed *certificate.Certificate) (*certificate.Result, error) {
			return opened.VerifyAt(ctx, endpoint, signed)
		},
		"Submit":            makeBlocking(opened.Submit),
		"SubmitOnce":        makeBlocking(opened.SubmitOnce),
		"SubmitWithReceipt": makeBlocking(opened.SubmitWithReceipt),
	}
}

func TestObserveCallGetsEachOutcomeOnceBeforeTheCaller(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("payments")
	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
	meshtest.RequireNoError(t, err)
	outcomes := make(chan client.Outcome, 16)
	config.ObserveCall = func(outcome client.Outcome) { outcomes <- outcome }
	requireObserved := func(name string, verify verifyFunc, signed *certificate.Certificate, timeout time.Duration) client.Outcome {
		t.Helper()
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		result, err := verify(ctx, signed)
		meshtest.RequireEqual(t, "outcome count of "+name, len(outcomes), 1)
		outcome := <-outcomes
		meshtest.RequireEqual(t, "outcome of "+name, outcome, client.Outcome{Key: signed.Key, Result: result, Err: err, Duration: outcome.Duration})
		if elapsed := time.Since(startTime); outcome.Duration > elapsed || result != nil && outcome.Duration <= 0 {
			t.Errorf("duration of %s is %s, expected a positive one of at most %s", name, outcome.Duration, elapsed)
		}
		return outcome
	}
	var round uint64
	for _, isCoordinated := range []bool{false, true} {
		config.Coordinated = isCoordinated
		opened, err := client.New(config)
		meshtest.RequireNoError(t, err)
		defer opened.Close()
		derived := opened.WithIdentity(config.TLS)
		defer derived.Close()
		for style, verify := range listCallStyles(opened, derived, config.Endpoints[0]) {
			name := fmt.Sprintf("%s with Coordinated=%t", style, isCoordinated)
			round++
			meshtest.WaitUntil(t, func() error { // a single attempt may be held
				if outcome := requireObserved(name, verify, meshtest.SignFirst(committee, round), meshtest.Timeout); outcome.Err != nil || outcome.Result.Verdict != certificate.VerdictAccept {
					return fmt.Errorf("outcome of %s is %+v, expected an acceptance", name, outcome)
				}
				return nil
			})
			requireError(t, name, requireObserved(name, verify, new(certificate.Certificate), meshtest.Timeout).Err, client.ErrRejected)
			requireError(t, name, requireObserved(name, verify, signUnregistered(), 0).Err, context.DeadlineExceeded)
		}
		requireObserved("a call with retries", opened.Verify, signUnregistered(), time.Second)
	}
}
