//go:build reproduction

package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

func addFrameHeader(payload []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))), payload...)
}

func encodeFrame(message clientwire.Message) []byte {
	return addFrameHeader(clientwire.Append(new(codec.Coder), nil, message))
}

// recordWriter encrypts the client's own TLS 1.3 records, because crypto/tls has no API that sends KeyUpdate.
type recordWriter struct {
	secret, nonce []byte
	aead          cipher.AEAD
	sequence      byte
}

func expandLabel(secret []byte, label string, length int) []byte {
	output, _ := hkdf.Expand(sha256.New, secret, string([]byte{0, byte(length), byte(len(label) + 6)})+"tls13 "+label+"\x00", length)
	return output
}

func (w *recordWriter) setSecret(secret []byte) {
	block, _ := aes.NewCipher(expandLabel(secret, "key", 16))
	w.aead, _ = cipher.NewGCM(block)
	w.secret, w.nonce, w.sequence = secret, expandLabel(secret, "iv", 12), 0
}

func (w *recordWriter) appendRecord(buffer []byte, plaintext ...byte) []byte {
	header, nonce := []byte{23, 3, 3, 0, byte(len(plaintext) + 16)}, bytes.Clone(w.nonce)
	nonce[11] ^= w.sequence
	w.sequence++
	return w.aead.Seal(append(buffer, header...), nonce, plaintext, header)
}

// measureInChild runs the scenario "probe" on PROBE_CPUS, so that action cannot delay its measurement.
func measureInChild(action func()) string {
	command := exec.Command("taskset", "-c", cmp.Or(os.Getenv("PROBE_CPUS"), "0"), os.Args[0], "probe")
	input, _ := command.StdinPipe()
	pipe, _ := command.StdoutPipe()
	checkError(command.Start())
	output := bufio.NewReader(pipe)
	output.ReadString('\n')
	action()
	input.Close()
	text, _ := io.ReadAll(output)
	command.Wait()
	return string(text)
}

func init() {
	scenarios["probe"] = func() {
		m, create := openMesh(5, 5), createPopulation("probe", 11, 1, 11, 7).NewGenerator(1)
		clients := m.CreateGoClients("probe", 1, true)
		submitAtFirstNode := func(c *certificate.Certificate, _ time.Time, done func(string)) {
			go func() { done(describeOutcome(clients[0].VerifyAt(context.Background(), m.GetEndpoint(0), c))) }()
		}
		measureOpenLoop(submitAtFirstNode, 100, 5*time.Second, create, sleepSeconds(.2))
		fmt.Println("ready")
		var coordinated *Summary
		direct := measureOpenLoop(newGoSubmitter(clients), 100, 5*time.Second, create, func() {
			coordinated = measureOpenLoop(submitAtFirstNode, 100, 5*time.Second, create, func() { io.Copy(io.Discard, os.Stdin) })
		})
		fmt.Printf("other identity at node-0: %v\n  other identity, direct votes: %v", coordinated, direct)
	}
	// frame_input sends bad input of one client identity to node-0, which has RLIMIT_DATA of 1 GiB.
	scenarios["frame_input"] = func() {
		m := openMesh(5, 5)
		m.StartAllPinned()
		p := createPopulation("c", 2000, 2000, 11, 7).RegisterEpoch(m, 1)
		create, identity, targetCount := p.NewGenerator(1), m.IssueIdentity("service"), getEnvInt("TARGET_COUNT", 1)
		createPopulation("probe", 11, 1, 11, 7).RegisterEpoch(m, 1)
		var deadline time.Time
		var sentBytes, connectionCount, replyCount atomic.Int64
		protocol := clientwire.VoteProtocol
		if os.Getenv("PROTOCOL") != "" {
			protocol = os.Getenv("PROTOCOL")
		}
		runConnections := func(count, concurrency int, use func(conn *tls.Conn, keyLog string)) {
			RunParallel(count, concurrency, func(index int) {
				if time.Now().After(deadline) || !m.IsAlive(0) {
					return
				}
				config, keyLog := identity.Clone(), new(bytes.Buffer)
				config.KeyLogWriter = keyLog
				if conn, err := DialTLS(m.GetEndpoint(index%targetCount), config, protocol); err == nil {
					connectionCount.Add(1)
					conn.SetDeadline(deadline)
					use(conn, keyLog.String())
					conn.NetConn().(*net.TCPConn).SetLinger(0)
					conn.NetConn().Close()
				}
			})
		}
		writeBytes := func(conn net.Conn, data []byte) bool {
			count, err := conn.Write(data)
			sentBytes.Add(int64(count))
			return err == nil
		}
		newFlood := func(count int, readsReplies bool, createFrame func() []byte) func() {
			return func() {
				runConnections(20000, count, func(conn *tls.Conn, _ string) {
					if readsReplies {
						go io.Copy(io.Discard, conn)
					}
					var batch []byte
					for len(batch) < 60000 {
						batch = append(batch, createFrame()...)
					}
					for index := 0; index < 100000 && writeBytes(conn, batch); index++ {
					}
				})
			}
		}
		createProofRequest := func(count int) *clientwire.VoteRequest {
			request := &clientwire.VoteRequest{ID: 1, Certificate: *create()}
			for index := range count {
				signature := request.Certificate.Signatures[index%7]
				proof := certificate.Evidence{Mesh: "local", PublicKey: signature.PublicKey, Key: request.Certificate.Key}
				proof.Statements[0].HeadDigest, proof.Statements[0].Signature = certificate.Digest{1}, signature.Signature
				proof.Statements[1].HeadDigest, proof.Statements[1].Signature = certificate.Digest{2}, signature.Signature
				request.Repair.Proofs = append(request.Repair.Proofs, proof)
			}
			return request
		}
		creditRequest := &clientwire.CreditRequest{NeedsCredit: true, HasLoad: true, QueueTime: time.Millisecond, SlowOwner: 1}
		cases := map[string]func(){
			"control": func() { time.Sleep(3 * time.Second) },
			"mutated": func() {
				runConnections(100000, 8, func(conn *tls.Conn, _ string) {
					go io.Copy(io.Discard, conn)
					for range 2000 {
						messages := []clientwire.Message{createProofRequest(rand.IntN(2)), creditRequest, &clientwire.Lookup{Key: create().Key}, &clientwire.Lookup{FirstEpochID: 1 << 31}}
						payload := encodeFrame(messages[rand.IntN(4)])[4:]
						for range 1 + rand.IntN(3) {
							payload[rand.IntN(min(len(payload), 16<<rand.IntN(8)))] = []byte{0, 1, 127, 128, 255, byte(rand.IntN(256))}[rand.IntN(6)]
						}
						if _, err := new(clientwire.Decoder).Decode(payload); (err == nil || rand.IntN(50) == 0) && !writeBytes(conn, addFrameHeader(payload)) {
							return
						}
					}
				})
			},
			"oversized": newFlood(16, true, func() []byte { return bytes.Repeat([]byte{255}, 60000) }),
			"partial": func() {
				runConnections(1024, 1024, func(conn *tls.Conn, _ string) {
					writeBytes(conn, addFrameHeader(make([]byte, 65536))[:65000])
					if _, err := conn.Read(make([]byte, 1)); !os.IsTimeout(err) {
						replyCount.Add(1)
					}
				})
			},
			"half_closed": func() {
				runConnections(1000, 8, func(conn *tls.Conn, _ string) {
					writeBytes(conn, encodeFrame(createProofRequest(0)))
					if rand.IntN(2) == 0 {
						conn.CloseWrite()
					} else {
						conn.NetConn().(*net.TCPConn).CloseWrite()
					}
					if count, _ := conn.Read(make([]byte, 1)); count > 0 {
						replyCount.Add(1)
					}
				})
			},
			"single_bytes": func() {
				runConnections(256, 256, func(conn *tls.Conn, _ string) {
					for _, value := range addFrameHeader(make([]byte, 65536)) {
						if !writeBytes(conn, []byte{value}) {
							return
						}
					}
				})
			},
			"unread_votes":   newFlood(256, false, func() []byte { return encodeFrame(createProofRequest(0)) }),
			"unread_lookups": newFlood(256, false, func() []byte { return encodeFrame(&clientwire.Lookup{ID: 1}) }),
			"false_proofs":   newFlood(256, true, func() []byte { return encodeFrame(createProofRequest(32)) }),
			"large_proofs": newFlood(256, true, func() []byte {
				request := createProofRequest(1)
				request.Repair.Proofs[0].Mesh, request.Repair.RegistrySize = strings.Repeat("a", 64000), 1<<60
				return encodeFrame(request)
			}),
			"many_signatures": newFlood(256, true, func() []byte {
				request := createProofRequest(0)
				request.Repair.RegistrySize = 1 << 60
				valid := encodeFrame(request)
				request.Certificate.Signatures = make([]certificate.Signature, 670)
				return append(encodeFrame(request), valid...)
			}),
			"key_update": func() {
				count := getEnvInt("CONNECTION_COUNT", 64)
				runConnections(count, count, func(conn *tls.Conn, keyLog string) {
					_, rest, _ := strings.Cut(keyLog, "CLIENT_TRAFFIC_SECRET_0 ")
					secret, _ := hex.DecodeString(strings.Fields(rest)[1])
					var writer recordWriter
					writer.setSecret(secret)
					batch := writer.appendRecord(nil, 0, 0, 1, 0, 23) // the header of a 64 KiB frame
					for index := range 65000 {
						for range 15 {
							batch = writer.appendRecord(batch, 24, 0, 0, 1, 1, 22) // KeyUpdate, update_requested
							writer.setSecret(expandLabel(writer.secret, "traffic upd", 32))
						}
						batch = writer.appendRecord(batch, 0, 23)
						if index%64 == 0 {
							if !writeBytes(conn.NetConn(), batch) {
								return
							}
							batch = batch[:0]
						}
					}
				})
			},
		}
		for _, name := range strings.Fields(os.Getenv("CASES")) {
			m.KillNode(0)
			m.StartNode(0, "taskset", "-c", cmp.Or(os.Getenv("TARGET_CPUS"), os.Getenv("NODE_CPUS"), "0-7"), "env", fmt.Sprint("GOMAXPROCS=", getEnvInt("NODE_THREADS", 2)), "prlimit", fmt.Sprint("--data=", getEnvInt("DATA_LIMIT_MIB", 1024)<<20))
			m.WaitUntilReady(0, time.Minute)
			sentBytes.Store(0)
			connectionCount.Store(0)
			replyCount.Store(0)
			start := time.Now()
			deadline = start.Add(time.Duration(getEnvInt("SECONDS_LIMIT", 5)) * time.Second)
			other := "no probe"
			if os.Getenv("PROBE_CPUS") == "none" {
				cases[name]()
			} else {
				other = measureInChild(cases[name])
			}
			printLine("%s: %.1f s, alive=%v, %d connections, %.0f MB sent, %d replies; %v\n  %v", name, time.Since(start).Seconds(), m.IsAlive(0), connectionCount.Load(), float64(sentBytes.Load())/1e6, replyCount.Load(), readUsage(m.GetPID(0)), other)
		}
		for line := range strings.Lines(m.ReadLogTail(0, 100000)) {
			if strings.HasPrefix(line, "fatal error") || strings.Contains(line, "panic:") || strings.Contains(line, `"ERROR"`) {
				fmt.Printf("node-0: %.300s\n", line)
			}
		}
	}
}
