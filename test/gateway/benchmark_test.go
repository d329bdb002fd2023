package gateway

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

const (
	latencySampleCount = 2000
	warmUpCount        = 50
	requestInterval    = 3 * time.Millisecond
)

// BenchmarkPythonAgainstGo runs the Python example and the Go client at the same time, so
// that both see the same disk and the same other load. Each sends new certificates, one at a time.
func BenchmarkPythonAgainstGo(b *testing.B) {
	for _, state := range []string{"healthy", "paused"} {
		b.Run(state, func(b *testing.B) {
			mesh := meshtest.StartMesh(b, 5)
			committee := mesh.RegisterCommittee("eur")
			gateway := meshtest.StartGateway(b, meshdirectory.GetClientDirectory(mesh.Directory), "unix:"+meshtest.NewSocketPath(b))
			verifier, _ := mesh.OpenClient()
			var forGo []*certificate.Certificate
			var forPython strings.Builder
			for round := range uint64(warmUpCount + latencySampleCount) {
				forGo = append(forGo, meshtest.SignFirst(committee, 2*round))
				fmt.Fprintln(&forPython, protojson.MarshalOptions{}.Format(apiconvert.CertificateToProto(meshtest.SignFirst(committee, 2*round+1))))
			}
			var output strings.Builder
			python := exec.CommandContext(b.Context(), "python3", "-B", "testdata/latency.py",
				gateway.Address, meshtest.WriteFile(b, "certificates.jsonl", forPython.String()), fmt.Sprint(requestInterval.Seconds()))
			python.Env, python.Stdout, python.Stderr = append(os.Environ(), "PYTHONPATH=../../examples/python"), &output, os.Stderr
			meshtest.RequireNoError(b, python.Start())
			defer mesh.KillNodes(0)

			var goLatencies, pythonLatencies []time.Duration
			for index, signed := range forGo {
				if state == "paused" && index == latencySampleCount/10 {
					mesh.GetProcess(0).Pause()
				}
				time.Sleep(requestInterval)
				start := time.Now()
				result, err := verifier.Verify(b.Context(), signed)
				goLatencies = append(goLatencies, time.Since(start))
				meshtest.RequireNoError(b, err)
				meshtest.RequireEqual(b, "verdict", result.Verdict, certificate.VerdictAccept)
			}
			meshtest.RequireNoError(b, python.Wait())
			meshtest.RequireNoError(b, json.Unmarshal([]byte(output.String()), &pythonLatencies))
			reportPercentiles(b, "go", goLatencies[warmUpCount:])
			reportPercentiles(b, "python", pythonLatencies[warmUpCount:])
		})
	}
}

func reportPercentiles(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	for _, percent := range []int{50, 99} {
		b.ReportMetric(latencies[len(latencies)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
	}
}
