//go:build reproduction

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"os"
	"time"
)

func appendHTTP2Frame(buffer []byte, kind, flags byte, streamID uint32, payload []byte) []byte {
	buffer = append(buffer, byte(len(payload)>>16), byte(len(payload)>>8), byte(len(payload)), kind, flags)
	return append(binary.BigEndian.AppendUint32(buffer, streamID), payload...)
}

func init() {
	scenarios["no_window"] = func() {
		m := openMesh(5, 5)
		m.StartAllPinned()
		p := createPopulation("c", 220, 20, 11, 7).RegisterEpoch(m, 1)
		identity := m.IssueIdentity("flood")
		var block bytes.Buffer
		for _, field := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":authority", "node"}, {":path", "/qcmesh.v1.VerifierService/GetStatus"}, {"content-type", "application/proto"}} {
			block.Write(append(append(append([]byte{0, byte(len(field[0]))}, field[0]...), byte(len(field[1]))), field[1]...))
		}
		connectionCount, windowBytes := getEnvInt("CONNECTION_COUNT", 16), uint32(0)
		if isControl {
			windowBytes = 65535
		}
		flood := func() {
			ctx, cancel := context.WithTimeout(context.Background(), time.Duration(getEnvInt("SECONDS_LIMIT", 10))*time.Second)
			defer cancel()
			go func() {
				for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
					if m.GetRSSMiB(0) > 1536 {
						cancel()
					}
				}
			}()
			go func() {
				for ; ctx.Err() == nil && os.Getenv("SAMPLES") != ""; time.Sleep(time.Second) {
					printLine("RSS %d MiB, %.0f goroutines, %.0f calls, %.0f buffer bytes", m.GetRSSMiB(0), m.GetMetric(0, "go_goroutines"), m.GetMetric(0, `qcmesh_limit_used{resource="calls"}`), m.GetMetric(0, `qcmesh_limit_used{resource="memory_bytes"}`))
				}
			}()
			RunParallel(connectionCount, connectionCount, func(int) {
				for dialCount := 0; ctx.Err() == nil && dialCount < 1000; dialCount++ {
					conn, err := DialTLS(m.GetEndpoint(0), identity, "h2")
					if err != nil {
						continue
					}
					stop := context.AfterFunc(ctx, func() { conn.NetConn().Close() })
					go io.Copy(io.Discard, conn)
					buffer := appendHTTP2Frame([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), 4, 0, 0, binary.BigEndian.AppendUint32([]byte{0, 4}, windowBytes))
					_, err = conn.Write(appendHTTP2Frame(buffer, 8, 0, 0, binary.BigEndian.AppendUint32(nil, 1<<30)))
					if dialCount == 0 {
						time.Sleep(time.Second)
					}
					for streamID := uint32(1); err == nil; _, err = conn.Write(buffer) {
						buffer = buffer[:0]
						for range getEnvInt("BATCH_SIZE", 100) {
							buffer, streamID = appendHTTP2Frame(buffer, 1, 5, streamID, block.Bytes()), streamID+2
						}
					}
					stop()
					conn.NetConn().Close()
				}
			})
		}
		if getEnvInt("BYSTANDER", 1) == 1 {
			printLine("other identity: %v", measureOpenLoop(newGoSubmitter(m.CreateGoClients("other", 1, true)), 100, 2*time.Second, p.NewGenerator(1), flood))
		} else {
			flood()
		}
		reportResult(m.GetPeakRSSMiB(0) <= 512, "peak RSS of node-0 is %d MiB, expected at most 512", m.GetPeakRSSMiB(0))
	}
}
