//go:build reproduction

package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"

	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

type verifierService = qcmeshv1connect.VerifierServiceClient

var isControl = os.Getenv("CONTROL") == "1"

func (m *Mesh) NewService(client *http.Client, index int) verifierService {
	client.Timeout = 0
	return qcmeshv1connect.NewVerifierServiceClient(client, "https://"+m.GetEndpoint(index), connect.WithGRPC())
}

func createMessages(p *Population, count int) (messages []*qcmeshv1.Certificate) {
	for create := p.NewGenerator(1); len(messages) < count; {
		messages = append(messages, convertCertificate(create()))
	}
	return messages
}

// runStream sends messages until sending ends, and reads responses from the end of readDelay on, until ctx or the stream ends.
func runStream(ctx, sending, readDelay context.Context, service verifierService, messages []*qcmeshv1.Certificate, includeReceipt bool) {
	stream, err := service.VerifyStream(ctx)
	if err != nil {
		return
	}
	var sender sync.WaitGroup
	sender.Go(func() {
		defer stream.CloseRequest()
		for index := 0; sending.Err() == nil && index < 1e6; index++ {
			if stream.Send(&qcmeshv1.VerifyStreamRequest{RequestId: uint64(index), Certificate: messages[index%len(messages)], IncludeReceipt: includeReceipt}) != nil {
				return
			}
		}
	})
	if readDelay != nil {
		<-readDelay.Done()
	}
	for {
		if _, err := stream.Receive(); err != nil {
			break
		}
	}
	stream.CloseResponse()
	sender.Wait()
}

// probeService makes single Verify calls for up to timeout, and returns the last outcome.
func probeService(service verifierService, p *Population, includeReceipt bool, timeout time.Duration) (outcome string) {
	for deadline := time.Now().Add(timeout); outcome != "quorum_met" && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
		response, err := service.Verify(ctx, &qcmeshv1.VerifyRequest{Certificate: createMessages(p, 1)[0], IncludeReceipt: includeReceipt})
		cancel()
		if outcome = "error_" + connect.CodeOf(err).String(); err == nil {
			outcome = describeReason(response.Reason)
		}
	}
	return outcome
}

func printBlockedStacks(dump string) {
	for _, stack := range strings.Split(dump, "\n\n") {
		if strings.Contains(stack, "chan send") {
			for line := range strings.Lines(stack) {
				if !strings.HasPrefix(line, "\t") && !strings.HasPrefix(line, "runtime.") {
					fmt.Printf("  %.130s\n", strings.TrimPrefix(strings.TrimSpace(line), "github.com/wilhaven/qcmesh/"))
				}
			}
		}
	}
}

func init() {
	scenarios["gateway_stream_cancel"] = func() {
		m := openMesh(5, 5)
		m.StartAllPinned()
		p := createPopulation("c", 220, 20, 11, 7).RegisterEpoch(m, 1)
		gateway, streamCount := m.StartGateway(), getEnvInt("STREAM_COUNT", 48)
		messages, other := createMessages(p, 2000*streamCount), m.NewGatewayService()
		for cycle := 1; cycle <= getEnvInt("CYCLE_COUNT", 12); cycle++ {
			ctx, cancel := context.WithCancel(context.Background())
			sending, stopSending := context.WithCancel(ctx)
			var streams sync.WaitGroup
			for index := range streamCount {
				streams.Go(func() {
					runStream(ctx, sending, nil, m.NewGatewayService(), messages[2000*index:2000*(index+1)], getEnvInt("RECEIPTS", 0) == 1)
				})
			}
			time.Sleep(time.Duration(getEnvInt("CYCLE_MS", 500)) * time.Millisecond)
			if isControl {
				stopSending()
			} else {
				cancel()
			}
			streams.Wait()
			stopSending()
			cancel()
			time.Sleep(time.Duration(getEnvInt("SETTLE_MS", 2000)) * time.Millisecond)
			if outcome := probeService(other, p, false, 15*time.Second); outcome != "quorum_met" {
				direct := probeService(m.NewService(NewHTTPClient(LoadIdentity(m.Directory+"/client"), true), 0), p, false, 5*time.Second)
				gateway.StopProcess(syscall.SIGQUIT)
				dump, _ := os.ReadFile(m.Root + "/gateway.log")
				printBlockedStacks(string(dump))
				reportResult(false, "17 s after cancellation %d, the idle gateway still answers %s; a verifier answers %s", cycle, outcome, direct)
			}
		}
		gateway.StopProcess(syscall.SIGQUIT)
		dump, _ := os.ReadFile(m.Root + "/gateway.log")
		printBlockedStacks(string(dump))
		reportResult(true, "the gateway accepts after every cycle")
	}
}

const usedMemoryMetric = `qcmesh_limit_largest_share{resource="memory_bytes"}`

func init() {
	// The batch client's streams all carry 1,100 requests. Those that it does not read yet fill its share of buffers.
	scenarios["verifier_stream_cancel"] = func() {
		m := openMesh(5, 5)
		m.StartAllPinned()
		p := createPopulation("c", 220, 20, 11, 7).RegisterEpoch(m, 1)
		identity := m.IssueIdentity("batch")
		other := m.NewService(NewHTTPClient(m.IssueIdentity("other"), true), 0)
		streamCount := getEnvInt("STREAM_COUNT", 4)
		messages := createMessages(p, 3000*streamCount)
		start := time.Now()
		service := m.NewService(NewHTTPClient(identity, true), 0)
		if getEnvInt("GATEWAY", 0) == 1 {
			defer m.StartGateway().StopProcess(syscall.SIGKILL)
			service, other = m.NewGatewayService(), m.NewGatewayService()
		}
		cycle := 0
		for time.Since(start) < time.Duration(getEnvInt("SECONDS_LIMIT", 40))*time.Second {
			cycle++
			ctx, cancel := context.WithTimeout(context.Background(), time.Duration(getEnvInt("CYCLE_MS", 300))*time.Millisecond)
			RunParallel(streamCount, streamCount, func(index int) {
				runStream(ctx, ctx, nil, service, messages[3000*index:3000*(index+1)], getEnvInt("RECEIPTS", 1) == 1)
			})
			cancel()
			if outcome := probeService(other, p, true, 10*time.Second); outcome != "quorum_met" {
				m.nodes[0].StopProcess(syscall.SIGQUIT)
				dump, _ := os.ReadFile(m.GetLogPath(0))
				printBlockedStacks(string(dump))
				reportResult(false, "cycle %d: %s", cycle, outcome)
			}
		}
		m.nodes[0].StopProcess(syscall.SIGQUIT)
		dump, _ := os.ReadFile(m.GetLogPath(0))
		printBlockedStacks(string(dump))
		reportResult(true, "%d cycles", cycle)
	}
}
