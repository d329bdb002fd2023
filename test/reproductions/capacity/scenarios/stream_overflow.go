//go:build reproduction

package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"syscall"
	"time"

	"connectrpc.com/connect"

	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

type clientStream = connect.BidiStreamForClientSimple[qcmeshv1.VerifyStreamRequest, qcmeshv1.VerifyStreamResponse]

func sendMessages(stream *clientStream, messages []*qcmeshv1.Certificate) {
	for index, message := range messages {
		if stream.Send(&qcmeshv1.VerifyStreamRequest{RequestId: uint64(index), Certificate: message}) != nil {
			return
		}
	}
}

// timeoutTransport sends the header Test-Timeout as the gRPC deadline, which Connect would derive from the context.
type timeoutTransport struct{ http.RoundTripper }

func (t timeoutTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if timeout := request.Header.Get("Test-Timeout"); timeout != "" {
		request.Header.Set("Grpc-Timeout", timeout)
		request.Header.Del("Test-Timeout")
	}
	return t.RoundTripper.RoundTrip(request)
}

func init() {
	scenarios["stream_overflow"] = func() {
		// These are the documented figures for the buffers of an identity's streams, a stream, and a request with 7 signatures.
		const shareBytes, streamBytes, requestBytes = 96 << 20, 96<<10 + 2200, 1024 + 7*256
		m := openMesh(5, 5)
		m.StartAllPinned()
		p := createPopulation("c", 220, 20, 11, 7).RegisterEpoch(m, 1)
		client := NewHTTPClient(m.IssueIdentity("batch"), true)
		client.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10} // gRPC's default window
		client.Transport = timeoutTransport{client.Transport}
		service, other := m.NewService(client, 0), m.NewService(NewHTTPClient(m.IssueIdentity("other"), true), 0)
		getSurplusCount := func() int {
			for previous := -2.0; ; time.Sleep(40 * time.Millisecond) {
				used := m.GetMetric(0, `qcmesh_limit_largest_share{resource="memory_bytes"}`)
				if used == previous {
					return (shareBytes-int(used)-streamBytes)/requestBytes - 1025
				}
				previous = used
			}
		}
		// Streams whose responses are not read yet leave the identity buffers for 1,025 more requests.
		unread, unreadCount := createMessages(p, 330), 0
		openStream := func() *clientStream {
			stream, err := service.VerifyStream(context.Background())
			checkError(err)
			unreadCount++
			return stream
		}
		for surplus := getSurplusCount(); surplus > 250 && unreadCount < 240; surplus = getSurplusCount() {
			for range min(surplus/600, 20) {
				sendMessages(openStream(), unread)
			}
			sendMessages(openStream(), unread[:200])
		}
		stream := openStream()
		for step, surplus := 0, getSurplusCount(); surplus > 0 && step < 8; step, surplus = step+1, getSurplusCount() {
			sendMessages(stream, unread[:min(surplus, 100)])
		}
		printLine("%d unread streams; buffers remain for %d requests", unreadCount, 1025+getSurplusCount())
		signalPeers := func(signal syscall.Signal) {
			for index := 2; index < 5; index++ {
				m.SignalNode(index, signal)
			}
		}
		for cycle := 1; cycle <= getEnvInt("CYCLE_COUNT", 10); cycle++ {
			time.Sleep(time.Second)
			messages := createMessages(p, 1025)
			p.Threshold = 11
			messages = append(messages, createMessages(p, 10)...)
			p.Threshold = 7
			// The verifier sees the stream's gRPC deadline 100 ms before the client resets the stream.
			ctx, cancel := context.WithTimeout(context.Background(), 1300*time.Millisecond)
			streamContext, call := connect.NewClientContext(ctx)
			call.RequestHeader().Set("Test-Timeout", "1200m")
			if isControl {
				cancel()
				streamContext, cancel = context.WithCancel(context.Background())
			}
			stream, err := service.VerifyStream(streamContext)
			checkError(err)
			signalPeers(syscall.SIGSTOP)
			sendMessages(stream, messages)
			time.Sleep(1300 * time.Millisecond)
			signalPeers(syscall.SIGCONT)
			time.Sleep(time.Second)
			cancel()
			stream.CloseRequest()
			stream.CloseResponse()
			metricsClient.Timeout = 3 * time.Second
			if status, _ := m.FetchPage(0, "/healthz"); status == 200 {
				continue
			}
			if outcome := probeService(other, p, false, 15*time.Second); outcome != "quorum_met" {
				m.SignalNode(0, syscall.SIGTERM)
				time.Sleep(6 * time.Second)
				fmt.Printf("6 s after SIGTERM, node-0 runs: %t\n", m.IsAlive(0))
				m.nodes[0].StopProcess(syscall.SIGQUIT)
				dump, _ := os.ReadFile(m.GetLogPath(0))
				printBlockedStacks(string(dump))
				reportResult(false, "18 s after the deadline of stream %d, node-0 answers neither /healthz nor another identity's Verify (%s)", cycle, outcome)
			}
		}
		reportResult(true, "node-0 answers after 10 streams")
	}
}
