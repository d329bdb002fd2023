package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// streamCertificates sends all of certificates on a new stream, and requires an acceptance of each.
func streamCertificates(t *testing.T, conn *grpc.ClientConn, certificates []*qcmeshv1.Certificate, onAcceptance func()) error {
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	stream, err := conn.NewStream(t.Context(), description, qcmeshv1connect.VerifierServiceVerifyStreamProcedure)
	if err != nil {
		return err
	}
	go func() {
		for _, signed := range certificates {
			_ = stream.SendMsg(&qcmeshv1.VerifyStreamRequest{Certificate: signed}) // RecvMsg reports a failure
		}
	}()
	for range certificates {
		var message qcmeshv1.VerifyStreamResponse
		if err := stream.RecvMsg(&message); err != nil {
			return err
		}
		if reason := message.GetResponse().GetReason(); reason != qcmeshv1.Reason_REASON_QUORUM_MET {
			return fmt.Errorf("a request of the burst got %v, expected an acceptance", reason)
		}
		onAcceptance()
	}
	return nil
}

func pauseMesh(mesh *meshtest.Mesh, duration time.Duration) {
	for _, process := range mesh.ListProcesses() {
		process.Pause()
		defer process.Signal(syscall.SIGCONT)
	}
	time.Sleep(duration)
}

// The pauses make the burst last longer than a call's 1.7 s on a machine of any speed.
func TestBurstGetsVerdictsAndCausesNoHoldForAnotherCaller(t *testing.T) {
	const (
		streamCount, requestsPerStream  = 32, 1024
		pauseCount, acceptancesPerPause = 12, 512
		pauseDuration                   = 200 * time.Millisecond
	)
	mesh := meshtest.StartMesh(t, 6)
	committee, gateway := mesh.RegisterCommittee("eur"), startGateway(t, mesh)
	bursting, other, otherSigned := dialGateway(t, gateway), dialGateway(t, gateway), meshtest.SignFirst(committee, requestsPerStream)
	var certificates []*qcmeshv1.Certificate
	for round := range uint64(requestsPerStream) {
		certificates = append(certificates, apiconvert.CertificateToProto(meshtest.SignFirst(committee, round)))
	}
	waitForReason(t, other, otherSigned, qcmeshv1.Reason_REASON_QUORUM_MET)

	var acceptanceCount atomic.Int64
	onAcceptance := func() { acceptanceCount.Add(1) }
	var streams errgroup.Group
	for index := range streamCount {
		// Each stream starts at another key, because the open requests per key are limited.
		first := index * requestsPerStream / streamCount
		streams.Go(func() error {
			return streamCertificates(t, bursting, slices.Concat(certificates[first:], certificates[:first]), onAcceptance)
		})
	}
	done := make(chan error, 1)
	go func() { done <- streams.Wait() }()
	var pauses sync.WaitGroup
	defer pauses.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	pauses.Go(func() {
		for index := 0; index < pauseCount && ctx.Err() == nil; index++ {
			pauseMesh(mesh, pauseDuration)
			for next := acceptanceCount.Load() + acceptancesPerPause; acceptanceCount.Load() < next && ctx.Err() == nil; {
				time.Sleep(time.Millisecond)
			}
		}
	})
	for len(done) == 0 {
		response, err := callVerify(t, other, otherSigned)
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "reason for the other caller", response.Reason, qcmeshv1.Reason_REASON_QUORUM_MET)
	}
	meshtest.RequireNoError(t, <-done)
}
