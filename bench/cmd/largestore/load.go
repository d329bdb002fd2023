package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
)

const (
	// newKeysPerOldKey sets the rate of the requests for old keys, which are additional.
	newKeysPerOldKey = 10
	requestTimeout   = 10 * time.Minute
)

// generator sends an open-loop load, and checks every verdict.
type generator struct {
	history    *history
	client     *client.Client
	newKeyRate float64
	// nextRound is shared by all live epochs. It starts at the time, so that runs use different keys.
	nextRound int
}

type sample struct{ scheduledAt, answeredAt time.Time }

// samples are the requests of one kind, in the order of their verdicts.
type samples []sample

// loadResult has the requests of one call of runUnderLoad.
type loadResult struct {
	newKeys, oldKeys samples
	// sends end when the generator has submitted the request.
	sends samples
}

func newGenerator(ctx context.Context, h *history, clientDirectory string, newKeyRate float64) (*generator, error) {
	config, err := client.LoadConfig(clientDirectory)
	if err != nil {
		return nil, err
	}
	g := &generator{history: h, newKeyRate: newKeyRate, nextRound: int(time.Now().UnixMicro())}
	if g.client, err = client.New(config); err != nil {
		return nil, err
	}
	return g, g.client.Connect(ctx)
}

// drawCommittee approximates Zipf's law.
func drawCommittee() int { return int(math.Pow(committeeCount, rand.Float64())) - 1 }

func (h *history) drawOldDecision() decision {
	d := decision{committee: drawCommittee(), day: firstRetainedDay + rand.N(h.dayCount-firstRetainedDay)}
	d.round = rand.N(h.countRounds(d.committee, d.day))
	return d
}

// submitDecision expects an acceptance for a new key. An acceptance would not show that an old key has
// a record, so it sends one signature for that, and expects a refusal that lists the accepted digest.
func (g *generator) submitDecision(d decision, done func(error)) {
	signatureCount, expected := fullSignatureCount, certificate.Result{Verdict: certificate.VerdictAccept}
	if d.day != g.history.dayCount {
		signatureCount, expected = 1, certificate.Result{Verdict: certificate.VerdictRefuse, PossiblyAcceptedDigests: []certificate.Digest{d.computeDigest()}}
	}
	g.client.Submit(g.history.buildCertificate(d, signatureCount), time.Now().Add(requestTimeout), func(result *certificate.Result, err error) {
		if err == nil && (result.Verdict != expected.Verdict || result.Weight != signatureCount || result.HistoryIncomplete ||
			!slices.Equal(result.PossiblyAcceptedDigests, expected.PossiblyAcceptedDigests)) {
			err = fmt.Errorf("%s has result %+v, expected %+v with weight %d", d.getKey(), result, expected, signatureCount)
		}
		done(err)
	})
}

// runUnderLoad sends requests at Poisson times until action returns, and waits for their verdicts.
func (g *generator) runUnderLoad(ctx context.Context, action func(context.Context) error) (loadResult, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var result loadResult
	var mutex sync.Mutex
	var requests sync.WaitGroup
	sending, stopSending := context.WithCancel(ctx)
	requests.Go(func() {
		for scheduledAt := time.Now(); sending.Err() == nil; {
			d, kind := g.history.drawOldDecision(), &result.oldKeys
			if rand.N(newKeysPerOldKey+1) > 0 {
				g.nextRound++
				d.day, d.round, kind = g.history.dayCount, g.nextRound, &result.newKeys
			}
			scheduledAt = scheduledAt.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / (g.newKeyRate + g.newKeyRate/newKeysPerOldKey)))
			sleepPrecisely(time.Until(scheduledAt))
			request := sample{scheduledAt: scheduledAt}
			requests.Add(1)
			g.submitDecision(d, func(err error) {
				defer requests.Done()
				if err != nil {
					cancel(err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				request.answeredAt = time.Now()
				*kind = append(*kind, request)
			})
			result.sends = append(result.sends, sample{scheduledAt, time.Now()})
		}
	})
	err := action(ctx)
	stopSending()
	if err != nil {
		cancel(err)
		return loadResult{}, context.Cause(ctx)
	}
	answered := make(chan struct{})
	go func() {
		requests.Wait()
		close(answered)
	}()
	select {
	case <-answered:
		return result, context.Cause(ctx)
	case <-ctx.Done():
		return loadResult{}, fmt.Errorf("wait for the last verdicts: %w", context.Cause(ctx))
	}
}

// computePercentile returns a latency in milliseconds, from the scheduled send time.
func (s samples) computePercentile(fraction float64) float64 {
	latencies := []float64{0}
	for _, request := range s {
		latencies = append(latencies, request.answeredAt.Sub(request.scheduledAt).Seconds()*1000)
	}
	slices.Sort(latencies)
	return latencies[int(math.Ceil(fraction*float64(len(s))))]
}

// formatLatencies has the ratio of the new keys' p99 to baselineP99.
func (r loadResult) formatLatencies(baselineP99 float64) string {
	p99 := r.newKeys.computePercentile(0.99)
	return fmt.Sprintf("p50 %.1f, p99 %.1f ms (%.1fx), send %.1f, old %.1f, max %.0f", r.newKeys.computePercentile(0.5), p99, p99/baselineP99, r.sends.computePercentile(0.99),
		r.oldKeys.computePercentile(0.99), slices.Concat(r.newKeys, r.oldKeys).computePercentile(1))
}
