package interfaces

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
)

type protocol struct {
	name    string
	connect connectFunc
}

var (
	atOwner      = newVerifierTarget(ownerNode)
	atNonOwner   = newVerifierTarget(forwardingNode)
	atGateway    = (*benchmark).startGateway
	streamClient = stockClient(connectStreamClient)

	frameProtocol     = protocol{"Go client, one verifier", newFrameConnector(ownerNode)}
	streamProtocol    = protocol{"gRPC stream", streamClient.connectVia(atOwner)}
	unaryProtocol     = protocol{"gRPC unary", newUnaryClient(false).connectVia(atOwner)}
	jsonHTTP2Protocol = protocol{"JSON, HTTP/2", newJSONClient(2, false).connectVia(atOwner)}

	protocols = []protocol{
		{"Go client, direct", (*benchmark).connectGoClient},
		{"Go client, coordinated", newClientConnector(true, (*client.Client).Verify)},
		frameProtocol,
		streamProtocol,
		unaryProtocol,
		{"JSON, HTTP/1.1", newJSONClient(1, false).connectVia(atOwner)},
		jsonHTTP2Protocol,
		{"JSON, HTTP/2, 4 connections", spreadOverConnections(4, jsonHTTP2Protocol.connect)},
		{"gRPC unary, 4 connections", spreadOverConnections(4, unaryProtocol.connect)},
		{"Forwarded, gRPC unary", newUnaryClient(false).connectVia(atNonOwner)},
		{"Gateway, gRPC stream", streamClient.connectVia(atGateway)},
		{"Gateway, gRPC unary", newUnaryClient(false).connectVia(atGateway)},
		{"Gateway, JSON, HTTP/1.1", newJSONClient(1, false).connectVia(atGateway)},
		{"Gateway, JSON, HTTP/2", newJSONClient(2, false).connectVia(atGateway)},
		{"Receipt, Go client", requireReceipts(newClientConnector(false, (*client.Client).VerifyWithReceipt))},
		{"Receipt, gRPC unary", requireReceipts(newUnaryClient(true).connectVia(atOwner))},
		{"Receipt, JSON, HTTP/1.1", requireReceipts(newJSONClient(1, true).connectVia(atOwner))},
		{"Receipt, gateway, JSON, HTTP/1.1", requireReceipts(newJSONClient(1, true).connectVia(atGateway))},
		{"`qcmesh verify`", (*benchmark).connectCommand},
	}
)

// measureProtocols sends new certificates of each size through each protocol.
func (b *benchmark) measureProtocols(ctx context.Context) error {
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

// A verifier runs 1,024 HTTP requests of one identity at a time. About 3,000 calls fit that identity's
// share of memory, and further ones get errors instead of holds.
const (
	admittedConcurrency = 1024
	overloadConcurrency = 2560
)

// measureOverload compares goodput within a client's admission limit with goodput
// at 2.5 times the limit, when the client retries each hold at once.
func (b *benchmark) measureOverload(ctx context.Context) error {
	committees, err := b.registerWarmWorkload(ctx, smallShape)
	if err != nil {
		return err
	}
	supply := &certificateSupply{workload: committees}
	b.printHeader("Overload, no backoff", "1,024: per second", "1,024: CPU µs", "2,560: per second", "2,560: CPU µs", "2,560: holds per verdict", "Goodput, %")
	for _, p := range []protocol{frameProtocol, streamProtocol, unaryProtocol, jsonHTTP2Protocol} {
		err := b.measureRow(ctx, p.name, func(ctx context.Context) ([]float64, error) {
			admitted, err := b.measureGoodput(ctx, p, supply, admittedConcurrency)
			if err != nil {
				return nil, err
			}
			overloaded, err := b.measureGoodput(ctx, p, supply, overloadConcurrency)
			return []float64{
				admitted.rate, admitted.cpuMicroseconds, overloaded.rate, overloaded.cpuMicroseconds,
				overloaded.holdsPerVerdict, 100 * overloaded.rate / admitted.rate,
			}, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// certificateSupply keeps what one measurement did not send for the next.
type certificateSupply struct {
	workload
	unsent []*certificate.Certificate
}

type goodput struct{ rate, cpuMicroseconds, holdsPerVerdict float64 }

// measureGoodput computes the rate until the first worker stops, since the offered
// load falls from then on.
func (b *benchmark) measureGoodput(ctx context.Context, p protocol, supply *certificateSupply, concurrency int) (goodput, error) {
	const lengthFactor = 5 // so that each worker sends several requests
	requestCount, duration := lengthFactor*b.RequestCount, lengthFactor*b.Duration
	var holdCount, verdictCount atomic.Int64
	connections := make([]verifyFunc, concurrency/highConcurrency)
	for index := range connections {
		verify, err := b.connectWarm(ctx, p, supply.workload, 1)
		if err != nil {
			return goodput{}, err
		}
		connections[index] = retryHolds(verify, &holdCount)
	}
	supply.unsent = append(supply.unsent, b.signCertificates(supply.workload, requestCount-len(supply.unsent))...)
	requests := newVerifyLoad(supply.unsent, checkAccepted, connections...)
	var rate float64
	var firstStop sync.Once
	start := time.Now()
	measured, err := b.measureLoad(load{requestCount, func(workerIndex, requestIndex int) error {
		err := requests.send(workerIndex, requestIndex)
		if count, elapsed := int(verdictCount.Add(1)), time.Since(start); count > requestCount-concurrency || elapsed >= duration {
			firstStop.Do(func() { rate = float64(count) / elapsed.Seconds() })
		}
		return err
	}}, concurrency, duration)
	supply.unsent = supply.unsent[measured.Count:]
	return goodput{rate, measured.getMicrosecondsPerRequest(measured.cpu.getServerTotal()), float64(holdCount.Load()) / float64(measured.Count)}, err
}

func retryHolds(verify verifyFunc, holdCount *atomic.Int64) verifyFunc {
	return func(signed *certificate.Certificate) (*certificate.Result, error) {
		for ; ; holdCount.Add(1) {
			if result, err := verify(signed); err != nil || result.Verdict != certificate.VerdictHold {
				return result, err
			}
		}
	}
}
