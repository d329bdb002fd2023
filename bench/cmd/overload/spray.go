package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

const (
	// The first second warms the key tables, so the healthy period starts after it.
	healthyStart, sprayStart, sprayEnd = time.Second, 4 * time.Second, 8 * time.Second
)

// spray sends invalid or repeated certificates to two groups, from the clients of the valid load.
type spray struct {
	kind loadgen.SprayKind
	// hasDistinctKeys gives each certificate a round of its own.
	hasDistinctKeys bool
}

// sprayer repeats the load generator's spray, which lasts one second, until sprayEnd. The repeats are not in the history.
type sprayer struct {
	spray
	submitOnce    loadgen.SubmitFunc
	repeats       sync.WaitGroup
	lastRound     atomic.Uint64
	acceptedCount atomic.Int64
}

func (s spray) measure(ctx context.Context, o *options) (figures string, err error) {
	directory, stopMesh, err := o.startMesh(ctx, 2*groupSize)
	if err != nil {
		return "", err
	}
	defer stopMesh()
	clientConfig, err := client.LoadConfig(meshdirectory.GetClientDirectory(directory))
	if err != nil {
		return "", err
	}
	config := newLoadConfig(2*o.validRate, sprayEnd, 4*time.Second, o.sprayClientCount)
	config.Spray, config.SprayAt, config.SprayCount, config.ConflictRate = s.kind, sprayStart, int(o.sprayFactor*o.validRate), 0
	config.WarmUp = 2 * time.Second
	sender := &sprayer{spray: s}
	h, report, err := sendLoad(ctx, directory, config, func(run *loadgen.Run) error {
		if sender.submitOnce = run.SubmitAtRandomVerifier; o.isSprayDirect {
			sender.submitOnce = run.Submit
		}
		// The warm-up opens the connections of the spray, whose handshakes would otherwise be measured.
		err := errors.Join(run.SendWarmUp(ctx, sender.submitOnce), run.SendTimed(ctx, time.Now(), func(call *loadgen.Call) {
			if call.Operation.Kind == history.KindSpray {
				sender.submit(call)
			} else {
				run.Submit(call)
			}
		}))
		sender.repeats.Wait()
		return errors.Join(err, run.RecordListing(ctx, clientConfig.Endpoints[0]))
	})
	if err != nil {
		return "", err
	}
	storedCount := len(h.Listings[len(h.Listings)-1].IndexStored())
	if count := sender.acceptedCount.Load(); count > 0 && s.kind == loadgen.SprayForged {
		return "", fmt.Errorf("%d forgeries were accepted, expected none", count)
	} else if storedCount == 0 && s.kind == loadgen.SprayConflicting {
		return "", errors.New("no evidence is stored after a spray of conflicts")
	}
	group := h.Operations[slices.IndexFunc(h.Operations, func(o history.Operation) bool { return o.Kind == history.KindSpray })].Group
	isAffected := func(o *history.Operation) bool { return o.Group == group || s.hasDistinctKeys }
	healthy, affected := computeP99(h, healthyStart, sprayStart, isAffected), computeP99(h, sprayStart, sprayEnd, isAffected)
	return fmt.Sprintf("p99 %.1f ms, %.1f times the healthy %.1f ms, by second %.0f; %d signers quarantined; valid certificate of the key %.0f ms; send lag p99 %.0f ms",
		affected, affected/healthy, healthy, listP99BySecond(h, isAffected), storedCount, report.Kinds[history.KindAfterSpray.String()].MaxMs, report.SendLag.P99Ms), nil
}

func (s *sprayer) submit(call *loadgen.Call) {
	original := *call
	original.Certificate.Signatures = slices.Clone(call.Certificate.Signatures)
	operation := *call.Operation
	scheduleRepeat := func(delay time.Duration) {
		s.repeats.Add(1)
		time.AfterFunc(delay, func() { s.submitRepeat(original, operation) })
	}
	for delay := time.Second; delay < sprayEnd-sprayStart; delay += time.Second {
		scheduleRepeat(delay)
	}
	if s.hasDistinctKeys {
		scheduleRepeat(0)
		call.Done(nil, errSkipped)
	} else {
		s.submitOnce(call)
	}
}

func (s *sprayer) submitRepeat(call loadgen.Call, operation history.Operation) {
	if s.hasDistinctKeys {
		call.Certificate.Round = s.lastRound.Add(1)
	}
	call.Operation, call.Deadline = &operation, time.Now().Add(2*time.Second)
	call.Done = func(result *certificate.Result, err error) {
		if err == nil && result.Verdict == certificate.VerdictAccept {
			s.acceptedCount.Add(1)
		}
		s.repeats.Done()
	}
	s.submitOnce(&call)
}
