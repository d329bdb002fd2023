package isolation

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"log"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// floods run until their context ends. They ignore errors, which are what many of them cause.
var floods = []struct {
	name string
	run  func(context.Context, *flooder)
}{
	{"GoClient", floodWithGoClient},
	{"Streams", func(ctx context.Context, f *flooder) { floodStreams(ctx, f, 0, true) }},
	{"ForwardedStreams", func(ctx context.Context, f *flooder) { floodStreams(ctx, f, replicas, true) }},
	{"UnreadStreams", func(ctx context.Context, f *flooder) { floodStreams(ctx, f, 0, false) }},
	{"JSON", func(ctx context.Context, f *flooder) {
		floodCalls(ctx, f, "identity", func(index int) []byte {
			body, _ := protojson.Marshal(&qcmeshv1.VerifyRequest{Certificate: apiconvert.CertificateToProto(f.getCertificate(index))})
			return body
		})
	}},
	{"Gzip", func(ctx context.Context, f *flooder) {
		var body bytes.Buffer
		writer := gzip.NewWriter(&body)
		_, _ = io.WriteString(writer, `{"certificate":{"signatures":[`+strings.Repeat("{},", 20000)+"{}]}}")
		_ = writer.Close()
		floodCalls(ctx, f, "gzip", func(int) []byte { return body.Bytes() })
	}},
	{"StalledBodies", func(ctx context.Context, f *flooder) {
		floodHTTP2(ctx, f, func(framer *http2.Framer, id uint32) error {
			_ = writeRequestHeaders(framer, id, qcmeshv1connect.VerifierServiceVerifyProcedure, false)
			return framer.WriteData(id, false, make([]byte, 100))
		})
	}},
	{"ResponsesWithoutWindow", func(ctx context.Context, f *flooder) {
		floodHTTP2(ctx, f, func(framer *http2.Framer, id uint32) error {
			return writeRequestHeaders(framer, id, qcmeshv1connect.VerifierServiceGetStatusProcedure, true)
		})
	}},
	{"InvalidHeaders", func(ctx context.Context, f *flooder) {
		floodHTTP2(ctx, f, func(framer *http2.Framer, id uint32) error {
			return writeRequestHeaders(framer, id, "/", true, [2]string{"connection", "close"})
		})
	}},
	{"Pings", func(ctx context.Context, f *flooder) {
		floodHTTP2(ctx, f, func(framer *http2.Framer, _ uint32) error { return framer.WritePing(false, [8]byte{}) })
	}},
	{"UnreadVotes", func(ctx context.Context, f *flooder) {
		floodFrames(ctx, f, clientwire.VoteProtocol, func(index int) clientwire.Message {
			return &clientwire.VoteRequest{Certificate: *f.getCertificate(index)}
		})
	}},
	{"UnreadRejections", func(ctx context.Context, f *flooder) {
		floodFrames(ctx, f, clientwire.VoteProtocol, func(int) clientwire.Message { return new(clientwire.VoteRequest) })
	}},
	{"Lookups", func(ctx context.Context, f *flooder) {
		floodFrames(ctx, f, clientwire.VoteProtocol, func(index int) clientwire.Message {
			key := f.getCertificate(index).Key
			return &clientwire.Lookup{Key: certificate.Key{Committee: []string{"", "unknown", key.Committee}[index%3], Epoch: key.Epoch}}
		})
	}},
	{"RequestsOfAnEarlierRelease", func(ctx context.Context, f *flooder) {
		floodFrames(ctx, f, clientwire.OutdatedVoteProtocol, func(int) clientwire.Message { return new(clientwire.Lookup) })
	}},
	{"Handshakes", func(ctx context.Context, f *flooder) {
		repeatInParallel(ctx, 16, func(index int) {
			withConnection(ctx, f, []string{f.Addresses[0].API, f.Addresses[0].Peer}[index%2], "h2", func(net.Conn) {})
		})
	}},
	{"Scrapes", func(ctx context.Context, f *flooder) {
		repeatInParallel(ctx, 32, func(int) {
			withConnection(ctx, f, f.Addresses[0].Metrics, "", func(conn net.Conn) {
				go func() { _, _ = io.Copy(io.Discard, conn) }()
				writeRepeatedly(conn, []byte("GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n"))
			})
		})
	}},
}

// repeatInParallel calls work with ever new indexes on workerCount goroutines until ctx ends.
func repeatInParallel(ctx context.Context, workerCount int, work func(index int)) {
	var workers sync.WaitGroup
	for first := range workerCount {
		workers.Go(func() {
			for index := first; ctx.Err() == nil; index += workerCount {
				work(index)
			}
		})
	}
	workers.Wait()
}

// withConnection runs use on a connection that ends with ctx. An empty protocol omits TLS.
func withConnection(ctx context.Context, f *flooder, address, protocol string, use func(net.Conn)) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	raw := conn.(*net.TCPConn)
	_ = raw.SetLinger(0) // so that the verifier sees the end before the unread requests
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	if protocol != "" {
		config := f.getTLSConfig(protocol)
		config.ServerName, _, _ = net.SplitHostPort(address)
		conn = tls.Client(raw, config)
		err = conn.(*tls.Conn).Handshake()
	}
	if err == nil {
		use(conn)
	}
}

func writeRepeatedly(conn net.Conn, data []byte) {
	for err := error(nil); err == nil; {
		_, err = conn.Write(data)
	}
}

func floodWithGoClient(ctx context.Context, f *flooder) {
	bulk, err := client.New(f.config)
	if err != nil {
		log.Fatal(err)
	}
	defer bulk.Close()
	repeatInParallel(ctx, 4096, func(index int) {
		if result, err := bulk.Verify(ctx, f.getCertificate(index)); err == nil && result.Verdict == certificate.VerdictAccept {
			f.acceptCount.Add(1)
		}
	})
}

func floodStreams(ctx context.Context, f *flooder, node int, readsResponses bool) {
	repeatInParallel(ctx, 24, func(first int) {
		conn, err := grpc.NewClient(f.Addresses[node].API, grpc.WithTransportCredentials(credentials.NewTLS(f.config.TLS)))
		if err != nil {
			return
		}
		defer conn.Close()
		description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
		stream, err := conn.NewStream(ctx, description, qcmeshv1connect.VerifierServiceVerifyStreamProcedure)
		if err == nil && readsResponses {
			go func() {
				for response := new(qcmeshv1.VerifyStreamResponse); stream.RecvMsg(response) == nil; {
					if response.GetResponse().GetVerdict() == qcmeshv1.Verdict_VERDICT_ACCEPT {
						f.acceptCount.Add(1)
					}
				}
			}()
		}
		for index := first; err == nil; index += 24 {
			err = stream.SendMsg(&qcmeshv1.VerifyStreamRequest{Certificate: apiconvert.CertificateToProto(f.getCertificate(index))})
		}
	})
}

func floodCalls(ctx context.Context, f *flooder, encoding string, getBody func(index int) []byte) {
	transport := &http.Transport{TLSClientConfig: f.getTLSConfig("h2"), ForceAttemptHTTP2: true, MaxConnsPerHost: 8}
	defer transport.CloseIdleConnections()
	repeatInParallel(ctx, 1000, func(index int) {
		url := "https://" + f.Addresses[0].API + qcmeshv1connect.VerifierServiceVerifyProcedure
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(getBody(index)))
		request.Header = http.Header{"Content-Type": {"application/json"}, "Content-Encoding": {encoding}}
		if response, err := transport.RoundTrip(request); err == nil {
			body, _ := io.ReadAll(response.Body)
			response.Body.Close()
			if bytes.Contains(body, []byte("VERDICT_ACCEPT")) {
				f.acceptCount.Add(1)
			}
		}
	})
}

// floodHTTP2 calls write for ever new stream IDs, on connections that grant no flow-control window.
func floodHTTP2(ctx context.Context, f *flooder, write func(framer *http2.Framer, id uint32) error) {
	const maxStreamID = 2 * 8192
	repeatInParallel(ctx, 32, func(int) {
		withConnection(ctx, f, f.Addresses[0].API, "h2", func(conn net.Conn) {
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			_, _ = io.WriteString(conn, http2.ClientPreface)
			framer := http2.NewFramer(conn, nil)
			err := framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
			for id := uint32(1); err == nil && id < maxStreamID; id += 2 {
				err = write(framer, id)
			}
			select {
			case <-ctx.Done():
			case <-time.After(10 * time.Second):
			}
		})
	})
}

func writeRequestHeaders(framer *http2.Framer, id uint32, path string, endsStream bool, otherFields ...[2]string) error {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range append([][2]string{{":method", "POST"}, {":scheme", "https"}, {":path", path}, {"content-type", "application/proto"}}, otherFields...) {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}) // so that no table is needed
	}
	return framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndStream: endsStream, EndHeaders: true})
}

// floodFrames sends requests of a vote protocol to all owners, and reads no reply.
func floodFrames(ctx context.Context, f *flooder, protocol string, getMessage func(index int) clientwire.Message) {
	var frames []byte
	for index := range len(f.Certificates) {
		frame := clientwire.Append(new(codec.Coder), nil, getMessage(index))
		frames = append(binary.LittleEndian.AppendUint32(frames, uint32(len(frame))), frame...)
	}
	repeatInParallel(ctx, replicas*32, func(index int) {
		withConnection(ctx, f, f.Addresses[index%replicas].API, protocol, func(conn net.Conn) { writeRepeatedly(conn, frames) })
	})
}
