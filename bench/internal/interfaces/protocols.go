package interfaces

import (
	"context"
	"sync/atomic"

	"github.com/wilhaven/qcmesh/certificate"
)

type protocol struct {
	name    string
	connect connectFunc
}

var (
	forwardedProtocol = protocol{"Go client, forwarded", newFrameConnector(forwardingNode)}
	streamProtocol    = protocol{"gRPC stream", (*benchmark).connectGRPCStream}
	unaryProtocol     = protocol{"gRPC unary", (*benchmark).connectGRPCUnary}
	jsonHTTP2Protocol = protocol{"JSON, HTTP/2", newJSONConnector(2)}
)

// measureProtocols sends new certificates of each size through each protocol.
func (b *benchmark) measureProtocols(ctx context.Context) error {
	protocols := []protocol{
		{"Go client", (*benchmark).connectGoClient}, forwardedProtocol, streamProtocol, unaryProtocol,
		{"JSON, HTTP/1.1", newJSONConnector(1)}, jsonHTTP2Protocol, {"`qcmesh verify`", (*benchmark).connectCommand},
	}
	b.printHeader("New certificate", concurrencyColumns...)
	for _, size := range []shape{smallShape, largeShape, maximumShape} {
		committees, err := b.registerWarmWorkload(ctx, size)
		if err != nil {
			return err
		}
		for _, p := range protocols {
			err := b.measureConcurrencies(ctx, size.formatRowName(p.name), size.getRelativeCost(), func(ctx context.Context, requestCount int) (load, error) {
				signed := b.signCertificates(committees, requestCount)
				// HTTP/1.1 needs a connection per outstanding request.
				verify, err := b.connectWarm(ctx, p, committees, min(requestCount/8+1, highConcurrency))
				return newVerifyLoad(signed, checkAccepted, verify), err
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// connectWarm sends warmUpCount concurrent requests, so that handshakes are not timed.
func (b *benchmark) connectWarm(ctx context.Context, p protocol, committees workload, warmUpCount int) (verifyFunc, error) {
	verify, err := p.connect(b, ctx)
	if err != nil {
		return nil, err
	}
	return verify, acceptCertificates(verify, b.signCertificates(committees, warmUpCount))
}

// A verifier admits 2,048 open requests of a single client.
const (
	admittedConcurrency = 1024
	overloadConcurrency = 3 * 2048
)

// measureOverload compares goodput within a client's admission limit with goodput
// at three times the limit, when the client retries each hold at once.
func (b *benchmark) measureOverload(ctx context.Context) error {
	committees, err := b.registerWarmWorkload(ctx, smallShape)
	if err != nil {
		return err
	}
	b.printHeader("Overload, no backoff", "1,024: per second", "1,024: CPU µs", "6,144: per second", "6,144: CPU µs", "6,144: holds per verdict", "Goodput, %")
	for _, p := range []protocol{{"Go client", newFrameConnector(ownerNode)}, forwardedProtocol, streamProtocol, unaryProtocol, jsonHTTP2Protocol} {
		err := b.measureRow(ctx, p.name, func(ctx context.Context) ([]float64, error) {
			admitted, _, err := b.measureGoodput(ctx, p, committees, admittedConcurrency)
			if err != nil {
				return nil, err
			}
			overloaded, holdCount, err := b.measureGoodput(ctx, p, committees, overloadConcurrency)
			return []float64{
				admitted.getRate(), admitted.getCPUMicroseconds(), overloaded.getRate(), overloaded.getCPUMicroseconds(),
				float64(holdCount) / float64(overloaded.Count), 100 * overloaded.getRate() / admitted.getRate(),
			}, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) measureGoodput(ctx context.Context, p protocol, committees workload, concurrency int) (_ measurement, holdCount int64, _ error) {
	const lengthFactor = 2 // so that each worker sends several requests
	var holds atomic.Int64
	connections := make([]verifyFunc, concurrency/highConcurrency)
	for index := range connections {
		verify, err := b.connectWarm(ctx, p, committees, 1)
		if err != nil {
			return measurement{}, 0, err
		}
		connections[index] = func(signed *certificate.Certificate) (*certificate.Result, error) {
			for ; ; holds.Add(1) {
				if result, err := verify(signed); err != nil || result.Verdict != certificate.VerdictHold {
					return result, err
				}
			}
		}
	}
	requests := newVerifyLoad(b.signCertificates(committees, lengthFactor*b.RequestCount), checkAccepted, connections...)
	measured, err := b.measureLoad(requests, concurrency, lengthFactor*b.Duration)
	return measured, holds.Load(), err
}
