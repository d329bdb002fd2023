package isolation

import (
	"context"
	"crypto/tls"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// flooderVariable makes the test binary call runFlooder instead of the tests.
const flooderVariable = "QCMESH_TEST_FLOODER"

// flooder runs one flood in a child process. In the test's own process, thousands of its
// goroutines would precede those of the bystander, whatever the verifiers do.
type flooder struct {
	FloodIndex      int
	ClientDirectory string
	Addresses       []topology.Address
	// Certificates belong to group 0.
	Certificates []*certificate.Certificate

	config      client.Config
	acceptCount atomic.Int64
}

// start returns once the flood begins. stop ends it, and returns the number of its acceptances.
func (f *flooder) start(t testing.TB, floodIndex int) (stop func() (acceptCount int)) {
	f.FloodIndex = floodIndex
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env, child.Stderr = append(os.Environ(), flooderVariable+"=1"), os.Stderr
	input, err := child.StdinPipe()
	meshtest.RequireNoError(t, err)
	output, err := child.StdoutPipe()
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, child.Start())
	meshtest.RequireNoError(t, gob.NewEncoder(input).Encode(f))
	_, err = fmt.Fscanln(output)
	meshtest.RequireNoError(t, err)
	return func() (acceptCount int) {
		meshtest.RequireNoError(t, input.Close())
		_, err := fmt.Fscanln(output, &acceptCount)
		meshtest.RequireNoError(t, child.Wait())
		meshtest.RequireNoError(t, err)
		return acceptCount
	}
}

// runFlooder decodes a flooder from standard input, and prints an empty line. It floods until
// the end of that input, and then prints acceptCount.
func runFlooder() (err error) {
	var f flooder
	if err := gob.NewDecoder(os.Stdin).Decode(&f); err != nil {
		return err
	}
	if f.config, err = client.LoadConfig(f.ClientDirectory); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	fmt.Println()
	floods[f.FloodIndex].run(ctx, &f)
	fmt.Println(f.acceptCount.Load())
	return nil
}

func (f *flooder) getCertificate(index int) *certificate.Certificate {
	return f.Certificates[index%len(f.Certificates)]
}

func (f *flooder) getTLSConfig(protocol string) *tls.Config {
	config := f.config.TLS.Clone()
	config.NextProtos = []string{protocol}
	return config
}
