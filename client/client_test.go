package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func requireError(t *testing.T, operation string, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("%s returned error %v, expected %v", operation, actual, expected)
	}
}

// openSilentClient returns a client whose only endpoint never answers a handshake.
func openSilentClient(t *testing.T) (*client.Client, net.Listener) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	meshtest.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	// Each repetition prolongs a topology refresh by one timeout.
	silent, err := client.New(client.Config{Endpoints: slices.Repeat([]string{listener.Addr().String()}, 20), TLS: new(tls.Config)})
	meshtest.RequireNoError(t, err)
	t.Cleanup(func() { silent.Close() })
	return silent, listener
}

func signUnregistered() *certificate.Certificate {
	return meshtest.SignFirst(demo.NewCommittee(meshdirectory.DefaultMesh, "unregistered"), 0)
}

func TestNewRequiresEndpointsAndTLS(t *testing.T) {
	for _, config := range []client.Config{{TLS: new(tls.Config)}, {Endpoints: []string{"verifier.invalid:7000"}}} {
		if _, err := client.New(config); err == nil {
			t.Errorf("New(%+v) succeeded, expected an error", config)
		}
	}
}

func TestMalformedCertificateIsRejectedLocally(t *testing.T) {
	silent, _ := openSilentClient(t)
	_, err := silent.Verify(t.Context(), &certificate.Certificate{Key: certificate.Key{Committee: "unsigned"}})
	requireError(t, "Verify", err, client.ErrRejected)
}

func TestCallWithoutAnswerEndsWithItsCause(t *testing.T) {
	silent, _ := openSilentClient(t)
	submit := func(timeout time.Duration) <-chan error {
		done := make(chan error, 1)
		silent.Submit(signUnregistered(), time.Now().Add(timeout), func(_ *certificate.Result, err error) { done <- err })
		return done
	}
	requireError(t, "Submit", <-submit(100*time.Millisecond), context.DeadlineExceeded)

	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(50*time.Millisecond, cancel)
	_, err := silent.Verify(ctx, signUnregistered())
	requireError(t, "Verify", err, context.Canceled)

	open := submit(meshtest.Timeout)
	meshtest.RequireNoError(t, silent.Close())
	requireError(t, "Submit before Close", <-open, net.ErrClosed)
	requireError(t, "Submit after Close", <-submit(meshtest.Timeout), net.ErrClosed)
}

func TestConnectObeysItsContextDuringAnotherRefresh(t *testing.T) {
	silent, listener := openSilentClient(t)
	firstContext, cancelFirst := context.WithCancel(t.Context())
	defer cancelFirst()
	first := make(chan error, 1)
	go func() { first <- silent.Connect(firstContext) }()
	conn, err := listener.Accept()
	meshtest.RequireNoError(t, err)
	defer conn.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	requireError(t, "the second Connect", silent.Connect(ctx), context.DeadlineExceeded)
	cancelFirst()
	requireError(t, "the first Connect", <-first, context.Canceled)
}

func TestClientOfRunningMesh(t *testing.T) {
	mesh := meshtest.StartMesh(t, 6)
	committee := mesh.RegisterCommittee("payments")
	directory := meshdirectory.GetClientDirectory(mesh.Directory)
	opened, endpoints := mesh.OpenClient()

	t.Run("SubmitOnce returns a hold and Submit retries it", func(t *testing.T) {
		late := demo.NewCommittee(meshdirectory.DefaultMesh, "late")
		submit := func(method func(*certificate.Certificate, time.Time, func(*certificate.Result, error))) <-chan any {
			outcome := make(chan any, 1)
			method(meshtest.SignFirst(late, 0), time.Now().Add(meshtest.Timeout), func(result *certificate.Result, err error) {
				if err != nil {
					outcome <- err
				} else {
					outcome <- result.Verdict
				}
			})
			return outcome
		}
		retried := submit(opened.Submit)
		meshtest.RequireEqual[any](t, "the outcome of SubmitOnce", <-submit(opened.SubmitOnce), certificate.VerdictHold)
		mesh.ApplyUpdate(late.BuildUpdate())
		meshtest.RequireEqual[any](t, "the outcome of Submit", <-retried, certificate.VerdictAccept)
	})

	t.Run("WithIdentity keeps the topology after its only seed is lost", func(t *testing.T) {
		edited := fmt.Sprintf("\uFEFF{\"endpoints\": [%q]}\r\n", endpoints[0])
		meshtest.RequireNoError(t, os.WriteFile(filepath.Join(directory, "config.json"), []byte(edited), 0o600))
		config, err := client.LoadConfig(directory)
		meshtest.RequireNoError(t, err)
		original, err := client.New(config)
		meshtest.RequireNoError(t, err)
		meshtest.RequireNoError(t, original.Connect(meshtest.NewContext(t)))
		derived := original.WithIdentity(config.TLS)
		defer derived.Close()
		meshtest.RequireNoError(t, original.Close())
		mesh.KillNodes(0)

		result, err := derived.Verify(meshtest.NewContext(t), meshtest.SignFirst(committee, 0))
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "the verdict", result.Verdict, certificate.VerdictAccept)
	})
}
