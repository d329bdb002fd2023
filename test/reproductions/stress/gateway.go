//go:build reproduction

package main

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wilhaven/qcmesh/certificate"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

func convertCertificate(c *certificate.Certificate) *qcmeshv1.Certificate {
	converted := &qcmeshv1.Certificate{Committee: c.Committee, Epoch: c.Epoch, Round: c.Round, HeadDigest: c.HeadDigest[:]}
	for _, signature := range c.Signatures {
		converted.Signatures = append(converted.Signatures, &qcmeshv1.Signature{PublicKey: signature.PublicKey[:], Signature: signature.Signature[:]})
	}
	return converted
}

func (m *Mesh) NewGatewayService() qcmeshv1connect.VerifierServiceClient {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: protocols, DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", m.GetGatewaySocket()) }}
	return qcmeshv1connect.NewVerifierServiceClient(&http.Client{Transport: transport}, "http://localhost", connect.WithGRPC())
}

func describeReason(reason qcmeshv1.Reason) string {
	return strings.ToLower(strings.TrimPrefix(reason.String(), "REASON_"))
}

func (m *Mesh) NewGatewaySubmitter() submitFunction {
	service := m.NewGatewayService()
	return func(c *certificate.Certificate, deadline time.Time, done func(string)) {
		go func() {
			ctx, cancel := context.WithDeadline(context.Background(), deadline)
			defer cancel()
			if response, err := service.Verify(ctx, &qcmeshv1.VerifyRequest{Certificate: convertCertificate(c)}); err != nil {
				done("error_" + connect.CodeOf(err).String())
			} else {
				done(describeReason(response.Reason))
			}
		}()
	}
}

func (m *Mesh) printGatewayLog(pattern string) {
	data, _ := os.ReadFile(m.Root + "/gateway.log")
	for line := range strings.Lines(string(data)) {
		if strings.Contains(line, pattern) {
			fmt.Printf("  gateway log: %.250s\n", strings.TrimSpace(line))
			return
		}
	}
}

func init() {
	// gateway_burst sends 100,000 certificates through streams or unary calls, then restarts the gateway under load.
	scenarios["gateway_burst"] = func() {
		m := openMesh(getEnvInt("NODES", 5), 5)
		m.StartAllPinned()
		create := createPopulation("c", 2000, 2000, 11, 7).RegisterEpoch(m, 1).NewGenerator(1)
		gateway, other := m.StartGateway(), m.NewGatewaySubmitter()
		printLine("baseline: %v", measureOpenLoop(other, 500, 5*time.Second, create, sleepSeconds(3)))
		for _, streamCount := range []int{1, 50, 0} {
			batch, service, summary := createBatch(100000, create), m.NewGatewayService(), new(Summary)
			service.GetStatus(context.Background(), &qcmeshv1.GetStatusRequest{})
			start := time.Now()
			ctx, cancel := context.WithTimeout(context.Background(), 40*time.Second)
			unrelated := measureOpenLoop(other, 100, 5*time.Second, create, func() {
				if streamCount == 0 {
					RunParallel(len(batch), 10000, func(index int) {
						if response, err := service.Verify(ctx, &qcmeshv1.VerifyRequest{Certificate: convertCertificate(batch[index])}); err != nil {
							summary.AddSample(time.Since(start), "error_"+connect.CodeOf(err).String(), nil)
						} else {
							summary.AddSample(time.Since(start), describeReason(response.Reason), nil)
						}
					})
				}
				RunParallel(streamCount, streamCount, func(first int) {
					stream, err := service.VerifyStream(ctx)
					checkError(err)
					go func() {
						for index := first; index < len(batch); index += streamCount {
							stream.Send(&qcmeshv1.VerifyStreamRequest{RequestId: uint64(index), Certificate: convertCertificate(batch[index])})
						}
						stream.CloseRequest()
					}()
					for response, err := stream.Receive(); err == nil; response, err = stream.Receive() {
						summary.AddSample(time.Since(start), describeReason(response.GetResponse().GetReason()), nil)
					}
				})
			})
			cancel()
			printLine("%d streams (0: 10,000 concurrent unary calls): %v\n  other service: %v\n  gateway %v", streamCount, summary, unrelated, gateway.ReadUsage())
		}
		for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
			printLine("%v: %v", signal, measureOpenLoop(other, 2000, 5*time.Second, create, func() {
				time.Sleep(time.Second)
				start := time.Now()
				gateway.StopProcess(signal)
				exitTime := time.Since(start)
				gateway = m.StartGateway()
				printLine("exit after %v, listening after %v", exitTime, time.Since(start))
				time.Sleep(2 * time.Second)
			}))
		}
	}
	// gateway_input opens connections with idle, slow, oversized or half-closed input, under RLIMIT_DATA of 512 MiB.
	scenarios["gateway_input"] = func() {
		m := openMesh(5, 5)
		m.StartAllPinned()
		create := createPopulation("c", 22, 2, 11, 7).RegisterEpoch(m, 1).NewGenerator(1)
		const header = "POST /qcmesh.v1.VerifierService/Verify HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
		body, _ := protojson.Marshal(&qcmeshv1.VerifyRequest{Certificate: convertCertificate(create())})
		valid := fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", header, len(body), body)
		for _, test := range []struct {
			name, input            string
			count, descriptorLimit int
		}{
			{"half_closed", valid, 200, 20000},
			{"oversized", header + "Content-Length: 500000000\r\n\r\n" + strings.Repeat(" ", 100000), 500, 20000},
			{"garbage", strings.Repeat("\x00\xff", 500) + "\n", 2000, 20000},
			{"leaked_keep_alive", valid, 15000, 20000},
			{"idle_http2", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00", 15000, 20000},
			{"stalled_header", header + "X-Padding: " + strings.Repeat("a", 15000), 15000, 20000},
			{"stalled_body", header + "Content-Length: 65000\r\n\r\n" + strings.Repeat(" ", 64000), 3000, 20000},
			{"descriptor_limit", valid, 4200, 4096},
		} {
			if selected := os.Getenv("CASES"); selected != "" && !strings.Contains(selected, test.name) {
				continue
			}
			gateway := m.StartGateway("env", "GOMAXPROCS=2", "prlimit", fmt.Sprint("--data=", getEnvInt("DATA_LIMIT_MIB", 512)<<20), fmt.Sprint("--nofile=", test.descriptorLimit))
			var connections []net.Conn
			established := measureOpenLoop(m.NewGatewaySubmitter(), 100, 2*time.Second, create, func() {
				time.Sleep(100 * time.Millisecond)
				for index := 0; index < test.count && gateway.IsAlive(); index++ {
					if conn, err := net.Dial("unix", m.GetGatewaySocket()); err == nil {
						conn.SetWriteDeadline(time.Now().Add(time.Second))
						conn.Write([]byte(test.input))
						if test.name == "half_closed" {
							conn.(*net.UnixConn).CloseWrite()
						}
						connections = append(connections, conn)
					}
					if index%5 == 0 {
						time.Sleep(time.Millisecond)
					}
				}
				time.Sleep(500 * time.Millisecond)
			})
			fresh := measureOpenLoop(m.NewGatewaySubmitter(), 100, 2*time.Second, create, sleepSeconds(.5))
			connections[0].SetReadDeadline(time.Now().Add(100 * time.Millisecond))
			reply, _ := bufio.NewReader(connections[0]).ReadString('\n')
			printLine("%s, %d connections: alive=%v %v; reply %.32q\n  established caller: %v\n  new caller: %v", test.name, len(connections), gateway.IsAlive(), gateway.ReadUsage(), reply, established, fresh)
			m.printGatewayLog("fatal error")
			m.printGatewayLog("too many")
			for _, conn := range connections {
				conn.Close()
			}
			gateway.StopProcess(syscall.SIGKILL)
		}
	}
}
