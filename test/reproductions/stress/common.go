//go:build reproduction

package main

import (
	"context"
	"crypto/sha512"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"filippo.io/edwards25519"
	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/certificate"
	meshclient "github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

var scenarios = map[string]func(){}

func main() {
	run := scenarios[os.Args[1]]
	if run == nil {
		checkError(fmt.Errorf("scenario %q is unknown", os.Args[1]))
	}
	run()
	exitWithStatus(0)
}

func printLine(format string, arguments ...any) {
	fmt.Printf(time.Now().Format("15:04:05 ")+format+"\n", arguments...)
}

// openMesh runs init unless WORK_DIRECTORY already has a mesh.
func openMesh(nodeCount, replicaCount int) *Mesh {
	root := os.Getenv("WORK_DIRECTORY")
	m := &Mesh{Root: root, Directory: root + "/mesh", BasePort: getEnvInt("BASE_PORT", 25800), NodeCount: nodeCount, nodes: make([]*nodeProcess, nodeCount)}
	activeMesh = m
	if _, err := os.Stat(m.Directory); err != nil {
		m.MustRun("init", "--anchor-directory", filepath.Join(m.Directory, "anchors"), "--nodes", fmt.Sprint(nodeCount), "--replicas", fmt.Sprint(replicaCount), "--base-port", fmt.Sprint(m.BasePort))
	}
	return m
}

// StartPinned starts a node on NODE_CPUS with NODE_THREADS threads.
func (m *Mesh) StartPinned(index int, wrapper ...string) {
	if cpus := os.Getenv("NODE_CPUS"); cpus != "" {
		wrapper = append(wrapper, "taskset", "-c", cpus)
	}
	m.StartNode(index, append(wrapper, "env", fmt.Sprint("GOMAXPROCS=", getEnvInt("NODE_THREADS", 2)))...)
}

func (m *Mesh) StartAllPinned() time.Duration {
	start := time.Now()
	for index := range m.NodeCount {
		m.StartPinned(index)
	}
	for index := range m.NodeCount {
		if !m.WaitUntilReady(index, 240*time.Second) {
			checkError(fmt.Errorf("node-%d is not ready after 240 s: %s", index, m.ReadLogTail(index, 5)))
		}
	}
	return time.Since(start).Round(time.Millisecond)
}

func (m *Mesh) GetPID(index int) int { return m.nodes[index].command.Process.Pid }
func (m *Mesh) GetDataDirectory(index int) string {
	return fmt.Sprintf("%s/nodes/node-%d/data", m.Directory, index)
}

// EvictFiles removes only this mesh's store files from the page cache.
func (m *Mesh) EvictFiles() {
	paths, _ := filepath.Glob(m.Directory + "/nodes/*/data/*")
	RunParallel(len(paths), 4, func(index int) {
		if file, err := os.Open(paths[index]); err == nil {
			unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			file.Close()
		}
	})
}

func (m *Mesh) MeasureFiles(index int, pattern string) (count int, megabytes float64) {
	paths, _ := filepath.Glob(m.GetDataDirectory(index) + "/" + pattern)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			megabytes += float64(info.Size()) / 1e6
		}
	}
	return len(paths), megabytes
}

func (m *Mesh) DescribeStore(index int) string {
	logCount, logMB := m.MeasureFiles(index, "*.log")
	runCount, runMB := m.MeasureFiles(index, "*.run")
	return fmt.Sprintf("node-%d: %d segments %.0f MB, %d runs %.0f MB, %v", index, logCount, logMB, runCount, runMB, readUsage(m.GetPID(index)))
}

type Usage struct {
	RSSMiB, PeakMiB, DescriptorCount int
	CPUSeconds, ReadMB, WrittenMB    float64
}

func (u Usage) String() string {
	return fmt.Sprintf("RSS %d (peak %d) MiB, %d fds, CPU %.2f s, read %.0f MB, written %.0f MB", u.RSSMiB, u.PeakMiB, u.DescriptorCount, u.CPUSeconds, u.ReadMB, u.WrittenMB)
}

func (u Usage) SubtractCounters(earlier Usage) Usage {
	u.CPUSeconds, u.ReadMB, u.WrittenMB = u.CPUSeconds-earlier.CPUSeconds, u.ReadMB-earlier.ReadMB, u.WrittenMB-earlier.WrittenMB
	return u
}

func readUsage(pid int) (u Usage) {
	readField := func(file, name string) int {
		data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
		if _, rest, found := strings.Cut(string(data), name+":"); found {
			value, _ := strconv.Atoi(strings.Fields(rest)[0])
			return value
		}
		return 0
	}
	u.RSSMiB, u.PeakMiB = readField("status", "VmRSS")>>10, readField("status", "VmHWM")>>10
	u.ReadMB, u.WrittenMB = float64(readField("io", "rchar"))/1e6, float64(readField("io", "\nwrite_bytes"))/1e6
	if info, err := os.Stat(fmt.Sprintf("/proc/%d/fd", pid)); err == nil {
		u.DescriptorCount = int(info.Size())
	}
	data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := strings.Fields(string(data)); len(fields) > 14 {
		user, _ := strconv.Atoi(fields[13])
		system, _ := strconv.Atoi(fields[14])
		u.CPUSeconds = float64(user+system) / 100
	}
	return u
}

// fixedNonceKey reuses one nonce, which is acceptable only for disposable test keys.
type fixedNonceKey struct {
	secret, nonce edwards25519.Scalar
	prefix        [64]byte
}

type Population struct {
	Prefix                                 string
	CommitteeCount, MemberCount, Threshold int
	Signers                                []Signer
	keys                                   []fixedNonceKey
	names                                  []string
}

func createPopulation(prefix string, signerCount, committeeCount, memberCount, threshold int) *Population {
	p := &Population{Prefix: prefix, CommitteeCount: committeeCount, MemberCount: memberCount, Threshold: threshold, Signers: CreateSigners(prefix, signerCount), keys: make([]fixedNonceKey, signerCount)}
	RunParallel(signerCount, 4, func(index int) {
		key, hash := &p.keys[index], sha512.Sum512(p.Signers[index].Key[:32])
		key.secret.SetBytesWithClamping(hash[:32])
		key.nonce.SetUniformBytes(hash[:])
		copy(key.prefix[:], new(edwards25519.Point).ScalarBaseMult(&key.nonce).Bytes())
		copy(key.prefix[32:], p.Signers[index].Key[32:])
	})
	for index := range committeeCount {
		p.names = append(p.names, fmt.Sprint(prefix, index))
	}
	lastRound.Store(uint64(time.Now().UnixMicro()))
	return p
}

func (p *Population) getSignerIndex(committee, member int) int {
	return (committee*p.MemberCount + member) % len(p.Signers)
}

func (p *Population) WriteEpoch(w io.Writer, epoch int) {
	for committee := range p.CommitteeCount {
		var members []Signer
		for member := range p.MemberCount {
			members = append(members, p.Signers[p.getSignerIndex(committee, member)])
		}
		WriteCommittee(w, p.names[committee], epoch, p.Threshold, members)
	}
}

func (p *Population) RegisterEpoch(m *Mesh, epoch int) *Population {
	m.ApplyRegistry(func(w io.Writer) { WriteSigners(w, p.Signers); p.WriteEpoch(w, epoch) })
	return p
}

func (p *Population) SignRound(committee, epoch int, round uint64) *certificate.Certificate {
	c := &certificate.Certificate{Key: certificate.Key{Committee: p.names[committee], Epoch: uint64(epoch), Round: round}, HeadDigest: certificate.Digest{1}, Signatures: make([]certificate.Signature, p.Threshold)}
	var buffer [256]byte
	input := certificate.AppendSignedBytes(buffer[:64], "local", c.Key, c.HeadDigest)
	for member := range c.Signatures {
		key, signature := &p.keys[p.getSignerIndex(committee, member)], &c.Signatures[member]
		copy(input, key.prefix[:])
		hash := sha512.Sum512(input)
		var scalar edwards25519.Scalar
		scalar.SetUniformBytes(hash[:])
		copy(signature.PublicKey[:], key.prefix[32:])
		copy(signature.Signature[:], key.prefix[:32])
		copy(signature.Signature[32:], scalar.MultiplyAdd(&scalar, &key.secret, &key.nonce).Bytes())
	}
	return c
}

func (p *Population) NewGenerator(epoch int) func() *certificate.Certificate {
	return func() *certificate.Certificate {
		return p.SignRound(rand.IntN(p.CommitteeCount), epoch, lastRound.Add(1))
	}
}

// CreateGoClients returns one Go client per identity.
func (m *Mesh) CreateGoClients(prefix string, count int, connects bool) []*meshclient.Client {
	config, err := meshclient.LoadConfig(m.Directory + "/client")
	checkError(err)
	config.Coordinated = prefix == "coordinated"
	base, err := meshclient.New(config)
	checkError(err)
	authority, err := ca.Load(m.Directory + "/admin")
	checkError(err)
	clients := make([]*meshclient.Client, count)
	RunParallel(count, 8, func(index int) {
		issued, err := authority.NewCredentials(credentials.Identity{Role: credentials.RoleClient, Name: fmt.Sprint(prefix, "-", index)})
		checkError(err)
		clients[index] = base.WithIdentity(issued.ClientConfig())
		if connects {
			ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
			defer cancel()
			if err := clients[index].Connect(ctx); err != nil {
				printLine("Connect: %v", err)
			}
		}
	})
	return clients
}

func describeOutcome(result *certificate.Result, err error) string {
	if err != nil {
		return fmt.Sprintf("error(%.34s)", err)
	}
	return result.Reason.String()
}

type submitFunction func(c *certificate.Certificate, deadline time.Time, done func(outcome string))

func newGoSubmitter(clients []*meshclient.Client) submitFunction {
	return func(c *certificate.Certificate, deadline time.Time, done func(string)) {
		clients[rand.IntN(len(clients))].Submit(c, deadline, func(result *certificate.Result, err error) { done(describeOutcome(result, err)) })
	}
}

// measureOpenLoop sends rate certificates a second while action runs, for at most 15 minutes.
func measureOpenLoop(submit submitFunction, rate int, timeout time.Duration, create func() *certificate.Certificate, action func()) *Summary {
	summary, start := new(Summary), time.Now()
	var isStopped atomic.Bool
	summary.open.Go(func() {
		for index := 0; !isStopped.Load() && index < rate*900; index++ {
			c, scheduled := create(), start.Add(time.Duration(index)*time.Second/time.Duration(rate))
			if delay := time.Until(scheduled); delay > 0 {
				time.Sleep(delay)
			}
			summary.open.Add(1)
			submit(c, time.Now().Add(timeout), func(outcome string) {
				summary.AddSample(time.Since(scheduled), outcome, nil)
				summary.open.Done()
			})
		}
	})
	action()
	isStopped.Store(true)
	summary.open.Wait()
	return summary
}

// Timeline counts acceptances by the second of their answer.
type Timeline struct {
	mutex  sync.Mutex
	start  time.Time
	Counts []int
}

func (t *Timeline) WrapSubmitter(submit submitFunction) submitFunction {
	t.start = time.Now()
	return func(c *certificate.Certificate, deadline time.Time, done func(string)) {
		submit(c, deadline, func(outcome string) {
			if outcome == certificate.ReasonQuorumMet.String() {
				t.mutex.Lock()
				second := int(time.Since(t.start).Seconds())
				for len(t.Counts) <= second {
					t.Counts = append(t.Counts, 0)
				}
				t.Counts[second]++
				t.mutex.Unlock()
			}
			done(outcome)
		})
	}
}

func (m *Mesh) GetGatewaySocket() string { return m.Root + "/gateway.sock" }

func (m *Mesh) StartGateway(wrapper ...string) *nodeProcess {
	arguments := append(wrapper, os.Getenv("QCMESH"), "gateway", "--client-directory", m.Directory+"/client", "--listen", "unix:"+m.GetGatewaySocket())
	command := exec.Command(arguments[0], arguments[1:]...)
	logFile, err := os.Create(m.Root + "/gateway.log")
	checkError(err)
	defer logFile.Close()
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	spawnRequests <- func() { started <- command.Start() }
	checkError(<-started)
	process := &nodeProcess{command, make(chan struct{})}
	go func() { command.Wait(); close(process.exited) }()
	for range 500 {
		if data, _ := os.ReadFile(logFile.Name()); strings.Contains(string(data), "listening") {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	return process
}

func (p *nodeProcess) IsAlive() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *nodeProcess) StopProcess(signal syscall.Signal) {
	p.command.Process.Signal(signal)
	<-p.exited
}
func (p *nodeProcess) ReadUsage() Usage { return readUsage(p.command.Process.Pid) }
