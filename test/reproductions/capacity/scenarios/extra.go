//go:build reproduction

package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

func init() {
	scenarios["connection_window"] = func() {
		m := openMesh(5, 5)
		m.StartAllPinned()
		p := createPopulation("c", 220, 20, 11, 7).RegisterEpoch(m, 1)
		client := NewHTTPClient(m.IssueIdentity("batch"), true)
		client.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10} // gRPC's default window
		service, streamCount := m.NewService(client, 0), getEnvInt("STREAM_COUNT", 20)
		if isControl {
			streamCount = 3
		}
		printLine("before: %s", probeService(service, p, false, 5*time.Second))
		for range streamCount {
			stream, err := service.VerifyStream(context.Background())
			checkError(err)
			go sendMessages(stream, createMessages(p, 2500))
			time.Sleep(400 * time.Millisecond)
		}
		outcome := "quorum_met"
		for step := 0; step < 5 && outcome == "quorum_met"; step++ {
			time.Sleep(time.Second)
			outcome = probeService(service, p, false, 12*time.Second)
		}
		reportResult(outcome == "quorum_met", "beside %d unread streams, Verify on the same connection gives %s", streamCount, outcome)
	}
	scenarios["deep_lineage"] = func() {
		m := openMesh(5, 5)
		m.StartAllPinned()
		count := getEnvInt("SIGNER_COUNT", 200000) / 330 * 330
		p, width := createPopulation("c", count, count/11, 11, 7), count/30
		printLine("apply: %v", m.ApplyRegistry(func(w io.Writer) {
			for index := count - 1; index >= 0; index-- {
				if index < width {
					WriteSigner(w, p.Signers[index])
				} else {
					WriteSigner(w, p.Signers[index], p.Signers[index-width].ID)
				}
			}
			p.WriteEpoch(w, 1)
		}))
		submit := newGoSubmitter(m.CreateGoClients("service", 1, false))
		printLine("burst: %s", measureBurst(submit, createBatch(40000, p.NewGenerator(1))))
		printLine("steady: %v", measureOpenLoop(submit, 333, 5*time.Second, p.NewGenerator(1), sleepSeconds(5)))
		fmt.Println(readUsage(m.GetPID(0)))
	}
}
