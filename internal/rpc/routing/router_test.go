package routing

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
	"github.com/wilhaven/qcmesh/internal/rpc/transport/transporttest"
)

// behavior is what a mock verifier does with one request.
type behavior func(conn *transport.Conn, id uint64) error

func respondWith(response Response) behavior {
	return func(conn *transport.Conn, id uint64) error {
		answer := response
		answer.ID = id
		conn.Send(func(frame []byte) []byte { return codec.Append(frame, &answer) })
		conn.Flush()
		return nil
	}
}

func holdFor(reason certificate.Reason) behavior {
	return respondWith(Response{Result: &certificate.Result{Verdict: certificate.VerdictHold, Reason: reason, RetryAfter: time.Millisecond}})
}

var (
	accept              = respondWith(Response{Result: &certificate.Result{Verdict: certificate.VerdictAccept, Reason: certificate.ReasonQuorumMet}})
	reject              = respondWith(Response{Rejection: "revoked"})
	noMajority          = holdFor(certificate.ReasonNoMajority)
	overloaded          = holdFor(certificate.ReasonOverloaded)
	ignore     behavior = func(*transport.Conn, uint64) error { return nil }
	disconnect behavior = func(*transport.Conn, uint64) error { return io.EOF }
)

func TestCallOutcome(t *testing.T) {
	for _, test := range []struct {
		name    string
		policy  Policy
		timeout time.Duration
		// script gives the treatment of each attempt, over three verifiers.
		script         []behavior
		expectedReason certificate.Reason
		expectedErr    error
	}{
		{"hedges past two silent verifiers", PolicyFailover, time.Minute, []behavior{ignore, ignore, accept}, certificate.ReasonQuorumMet, nil},
		{"fails over", PolicyFailover, time.Minute, []behavior{disconnect, noMajority, accept}, certificate.ReasonQuorumMet, nil},
		{"failover ends with the last hold", PolicyFailover, time.Minute, []behavior{noMajority, disconnect, disconnect}, certificate.ReasonNoMajority, nil},
		{"retries after trying every verifier", PolicyRetry, time.Minute, []behavior{noMajority, noMajority, noMajority, overloaded, accept}, certificate.ReasonQuorumMet, nil},
		{"a single attempt returns a hold", PolicySingle, time.Minute, []behavior{noMajority}, certificate.ReasonNoMajority, nil},
		{"a single attempt is not hedged", PolicySingle, 2 * time.Second, []behavior{ignore}, 0, context.DeadlineExceeded},
		{"a rejection is not retried", PolicyRetry, time.Minute, []behavior{reject}, 0, ErrRejected},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			network := transporttest.NewNetwork(t, Protocol)
			var attemptCount atomic.Int64
			var endpoints []string
			for range 3 {
				endpoints = append(endpoints, network.StartServer(func(conn *transport.Conn, payload []byte) error {
					request := Request{Certificate: new(certificate.Certificate)}
					err := codec.Decode(payload, &request)
					if index := int(attemptCount.Add(1)) - 1; err == nil && index < len(test.script) {
						err = test.script[index](conn, request.ID)
					}
					return err
				}))
			}
			router := NewRouter(Config{TLS: network.ClientTLS, MaxConnections: 2})
			defer router.Close()
			done := make(chan struct{})
			router.Start(&Call{
				Certificate: new(certificate.Certificate), Route: Route{Endpoints: endpoints}, Deadline: time.Now().Add(test.timeout), Policy: test.policy,
				Done: func(result *certificate.Result, err error) {
					if !errors.Is(err, test.expectedErr) || err == nil && result.Reason != test.expectedReason {
						t.Errorf("got %+v and error %v, expected reason %v and error %v", result, err, test.expectedReason, test.expectedErr)
					}
					close(done)
				},
			})
			<-done
			if count := int(attemptCount.Load()); count < len(test.script) || test.policy != PolicyRetry && count > len(test.script) {
				t.Errorf("made %d attempts, expected %d", count, len(test.script))
			}
		})
	}
}

func TestHedgeUsesAConnectedRelayInsteadOfAHandshake(t *testing.T) {
	network := transporttest.NewNetwork(t, Protocol)
	startVerifier := func(treat behavior) string {
		return network.StartServer(func(conn *transport.Conn, payload []byte) error {
			request := Request{Certificate: new(certificate.Certificate)}
			if err := codec.Decode(payload, &request); err != nil || request.Certificate.Round == 0 {
				return errors.Join(err, reject(conn, request.ID))
			}
			return treat(conn, request.ID)
		})
	}
	paused, unconnected, relay := startVerifier(ignore), startVerifier(ignore), startVerifier(accept)
	router := NewRouter(Config{TLS: network.ClientTLS, MaxConnections: 3})
	defer router.Close()
	deadline, done := time.Now().Add(10*time.Second), make(chan error)
	for _, endpoint := range []string{paused, relay} {
		router.Connect([]string{endpoint}, deadline, func(err error) { done <- err })
		if err := <-done; err != nil {
			t.Fatal(err)
		}
	}
	router.Start(&Call{
		Certificate: &certificate.Certificate{Key: certificate.Key{Round: 1}}, Deadline: deadline, Policy: PolicyFailover,
		Route: Route{Endpoints: []string{paused, unconnected}, Relays: []string{relay}},
		Done:  func(_ *certificate.Result, err error) { done <- err },
	})
	if err := <-done; err != nil {
		t.Fatalf("only the relay answers, and the call failed: %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(codec.Append(nil, &Request{ID: 1, Certificate: &certificate.Certificate{Signatures: make([]certificate.Signature, 2)}}))
	f.Add(codec.Append(nil, &Response{ID: 1, Result: &certificate.Result{Signers: make([]certificate.SignerResult, 2)}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, value := range []codec.Value{&Request{Certificate: new(certificate.Certificate)}, &Response{Result: new(certificate.Result)}} {
			if codec.Decode(data, value) != nil {
				continue
			}
			if err := codec.Decode(codec.Append(nil, value), value); err != nil {
				t.Fatalf("%T does not decode after encoding: %v", value, err)
			}
		}
	})
}
