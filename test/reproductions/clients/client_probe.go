//go:build reproduction

// Usage: client_probe registry | client_probe MODE CLIENT_DIRECTORY. It uses only the public packages.
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

var isControl = os.Getenv("CONTROL") == "1"

func deriveKey(committee string, index int) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Appendf(nil, "%s/%d", committee, index))
	return ed25519.NewKeyFromSeed(seed[:])
}

var keyCache = map[string][]ed25519.PrivateKey{}

func signRelease(committee string, epoch, round uint64, text string, signerCount int) *certificate.Certificate {
	for len(keyCache[committee]) < 11 {
		keyCache[committee] = append(keyCache[committee], deriveKey(committee, len(keyCache[committee])))
	}
	signed := &certificate.Certificate{Key: certificate.Key{Committee: committee, Epoch: epoch, Round: round}, HeadDigest: sha256.Sum256([]byte(text))}
	for _, key := range keyCache[committee][:signerCount] {
		signed.Sign("local", key)
	}
	return signed
}

func printRegistry() {
	encoder := json.NewEncoder(os.Stdout)
	for _, committee := range []string{"honest", "sprayed", "sprayed2", "partial", "archive"} {
		var members []string
		for index := range 11 {
			members = append(members, fmt.Sprintf("%s/signer-%d", committee, index))
			encoder.Encode(map[string]any{"lineage": map[string]any{"id": members[index], "publicKey": base64.StdEncoding.EncodeToString(deriveKey(committee, index)[32:])}})
		}
		for epoch := 1; epoch == 1 || committee == "archive" && epoch <= 30; epoch++ {
			encoder.Encode(map[string]any{"committee": map[string]any{"name": committee, "epoch": epoch, "threshold": 7, "members": members}})
		}
	}
}

func requireNoError(err error) {
	if err != nil {
		fmt.Println("ERROR:", err)
		os.Exit(2)
	}
}

func describeOutcome(result *certificate.Result, err error) string {
	if err != nil {
		return fmt.Sprintf("error %.60s", err)
	}
	return result.Verdict.String() + "/" + result.Reason.String()
}

// runBeside submits background at the given interval, and an honest certificate every 10 ms for 6 s.
func runBeside(mesh *client.Client, background []*certificate.Certificate, interval time.Duration) {
	firstRound := uint64(time.Now().UnixMicro())
	var honest []*certificate.Certificate
	for index := range uint64(600) {
		honest = append(honest, signRelease("honest", 1, firstRound+index, "release", 7))
	}
	var mutex sync.Mutex
	var open sync.WaitGroup
	outcomes, latencies := map[string]int{}, []time.Duration{}
	open.Add(len(background) + len(honest))
	start := time.Now()
	go func() {
		for index, signed := range background {
			time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
			mesh.Submit(signed, time.Now().Add(8*time.Second), func(result *certificate.Result, err error) {
				mutex.Lock()
				outcomes["background "+describeOutcome(result, err)]++
				mutex.Unlock()
				open.Done()
			})
		}
	}()
	for index, signed := range honest {
		time.Sleep(time.Until(start.Add(time.Duration(index) * 10 * time.Millisecond)))
		sentAt := time.Now()
		mesh.Submit(signed, sentAt.Add(5*time.Second), func(result *certificate.Result, err error) {
			mutex.Lock()
			outcomes["honest "+describeOutcome(result, err)]++
			latencies = append(latencies, time.Since(sentAt))
			mutex.Unlock()
			open.Done()
		})
	}
	open.Wait()
	slices.Sort(latencies)
	json.NewEncoder(os.Stdout).Encode(map[string]any{"outcomes": outcomes, "p50Ms": latencies[300].Milliseconds(), "p99Ms": latencies[594].Milliseconds(), "maxMs": latencies[599].Milliseconds(), "seconds": time.Since(start).Seconds()})
}

func checkClose(mesh *client.Client, endpoint string) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	stream, err := mesh.Service(endpoint).WatchEvidence(ctx, &qcmeshv1.WatchEvidenceRequest{})
	requireNoError(err)
	if !stream.Receive() {
		requireNoError(fmt.Errorf("no first response: %v", stream.Err()))
	}
	var responseCount atomic.Int64
	ended := make(chan struct{})
	go func() {
		for stream.Receive() {
			responseCount.Add(1)
		}
		close(ended)
	}()
	if isControl {
		cancel()
	}
	requireNoError(mesh.Close())
	select {
	case <-ended:
		fmt.Println("ended")
	case <-time.After(12 * time.Second):
		_, err := mesh.Service(endpoint).GetStatus(context.Background(), &qcmeshv1.GetStatusRequest{})
		fmt.Printf("the stream is open 12 s after Close and received %d more responses; a new GetStatus returned error %v\n", responseCount.Load(), err)
	}
}

func main() {
	if os.Args[1] == "registry" {
		printRegistry()
		return
	}
	config, err := client.LoadConfig(os.Args[2])
	requireNoError(err)
	config.Coordinated = os.Getenv("COORDINATED") == "1"
	mesh, err := client.New(config)
	requireNoError(err)
	requireNoError(mesh.Connect(context.Background()))
	if os.Args[1] == "close" {
		checkClose(mesh, config.Endpoints[0])
		return
	}
	var background []*certificate.Certificate
	for index := range uint64(5000) {
		switch os.Args[1] {
		case "sprayed", "sprayed2":
			background = append(background, signRelease(os.Args[1], 1, 1, fmt.Sprint(index), 7))
		case "partial":
			background = append(background, signRelease("partial", 1, uint64(time.Now().UnixNano()), "release", 3))
		case "pending":
			if index < 2 && !isControl {
				mesh.Verify(context.Background(), signRelease("sprayed", 1, 0, fmt.Sprint(index), 1))
			}
			if index < 2000 {
				background = append(background, signRelease("sprayed", 1, 1+index, "release", 7))
			}
		case "unknown":
			background = append(background, signRelease("honest", 100+index, 1, "release", 1))
		case "archive":
			background = append(background, signRelease("archive", 1+index%30, index, "release", 7))
		}
	}
	interval, _ := time.ParseDuration(os.Getenv("INTERVAL"))
	runBeside(mesh, background, interval)
}
