//go:build reproduction

// Shared harness: starts a temporary mesh and speaks the framed protocol. Standard library only.
package main

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

func getEnvInt(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}

func checkError(err error) {
	if err != nil {
		fmt.Println("harness error:", err)
		exitWithStatus(2)
	}
}

var activeMesh *Mesh

func exitWithStatus(status int) {
	if activeMesh != nil {
		activeMesh.KillAll()
	}
	os.Exit(status)
}

// reportResult prints the figure last, and exits 0 only if isPassed.
func reportResult(isPassed bool, format string, arguments ...any) {
	label, status := "FAIL", 1
	if isPassed {
		label, status = "PASS", 0
	}
	fmt.Printf(label+": "+format+"\n", arguments...)
	exitWithStatus(status)
}

type nodeProcess struct {
	command *exec.Cmd
	exited  chan struct{}
}

type Mesh struct {
	Root, Directory     string
	BasePort, NodeCount int
	nodes               []*nodeProcess
}

// spawnRequests keeps every fork on one thread, because Pdeathsig follows the parent thread.
var spawnRequests = make(chan func())

func init() {
	go func() {
		runtime.LockOSThread()
		for run := range spawnRequests {
			run()
		}
	}()
}

func CreateMesh(nodeCount int) *Mesh {
	root := os.Getenv("WORK_DIRECTORY")
	m := &Mesh{Root: root, Directory: filepath.Join(root, "mesh"), BasePort: getEnvInt("BASE_PORT", 16100), NodeCount: nodeCount, nodes: make([]*nodeProcess, nodeCount)}
	activeMesh = m
	m.MustRun("init", "--anchor-directory", filepath.Join(m.Directory, "anchors"), "--nodes", fmt.Sprint(nodeCount), "--base-port", fmt.Sprint(m.BasePort))
	return m
}

func StartMesh(nodeCount int) *Mesh {
	m := CreateMesh(nodeCount)
	m.StartAll()
	return m
}

func (m *Mesh) StartAll() {
	for index := range m.NodeCount {
		m.StartNode(index)
	}
	for index := range m.NodeCount {
		if !m.WaitUntilReady(index, 120*time.Second) {
			checkError(fmt.Errorf("node-%d is not ready after 120 s: %s", index, m.ReadLogTail(index, 5)))
		}
	}
}

// StartNode runs the node under wrapper, such as prlimit, which must exec it.
func (m *Mesh) StartNode(index int, wrapper ...string) {
	arguments := append(slices.Clone(wrapper), os.Getenv("QCMESH"), "node", "--directory", m.Directory, "--id", fmt.Sprint("node-", index))
	command := exec.Command(arguments[0], arguments[1:]...)
	logFile, err := os.OpenFile(m.GetLogPath(index), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	checkError(err)
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	spawnRequests <- func() { started <- command.Start() }
	checkError(<-started)
	process := &nodeProcess{command, make(chan struct{})}
	m.nodes[index] = process
	go func() { command.Wait(); close(process.exited) }()
}

func (m *Mesh) GetLogPath(index int) string { return fmt.Sprintf("%s/node-%d.log", m.Root, index) }

func (m *Mesh) ReadLogTail(index, lineCount int) string {
	data, _ := os.ReadFile(m.GetLogPath(index))
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

func (m *Mesh) IsAlive(index int) bool {
	if m.nodes[index] == nil {
		return false
	}
	select {
	case <-m.nodes[index].exited:
		return false
	default:
		return true
	}
}

func (m *Mesh) SignalNode(index int, signal syscall.Signal) {
	m.nodes[index].command.Process.Signal(signal)
}

func (m *Mesh) KillNode(index int) {
	if m.IsAlive(index) {
		m.SignalNode(index, syscall.SIGKILL)
		<-m.nodes[index].exited
	}
}

func (m *Mesh) KillAll() {
	for index := range m.nodes {
		if m.IsAlive(index) {
			m.SignalNode(index, syscall.SIGKILL)
		}
	}
	for index := range m.nodes {
		m.KillNode(index)
	}
}

var metricsClient = &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func (m *Mesh) FetchPage(index int, path string) (int, string) {
	response, err := metricsClient.Get(fmt.Sprintf("http://127.0.0.1:%d%s", m.BasePort+3*index+2, path))
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, strings.TrimSpace(string(body))
}

func (m *Mesh) WaitUntilReady(index int, timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline) && m.IsAlive(index); time.Sleep(50 * time.Millisecond) {
		if status, _ := m.FetchPage(index, "/readyz"); status == 200 {
			return true
		}
	}
	return false
}

func (m *Mesh) GetMetric(index int, name string) float64 {
	_, page := m.FetchPage(index, "/metrics")
	for line := range strings.Lines(page) {
		if text, found := strings.CutPrefix(line, name+" "); found {
			value, _ := strconv.ParseFloat(strings.TrimSpace(text), 64)
			return value
		}
	}
	return -1
}

func (m *Mesh) readProcessField(index int, file, name string) int {
	data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", m.nodes[index].command.Process.Pid, file))
	for line := range strings.Lines(string(data)) {
		if fields := strings.Fields(line); fields[0] == name+":" {
			value, _ := strconv.Atoi(fields[1])
			return value
		}
	}
	return 0
}

func (m *Mesh) GetRSSMiB(index int) int { return m.readProcessField(index, "status", "VmRSS") >> 10 }
func (m *Mesh) GetPeakRSSMiB(index int) int {
	return m.readProcessField(index, "status", "VmHWM") >> 10
}

func (m *Mesh) GetCPUSeconds() (total float64) {
	for index, node := range m.nodes {
		if m.IsAlive(index) {
			data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.command.Process.Pid))
			if fields := strings.Fields(string(data)); len(fields) > 14 {
				user, _ := strconv.Atoi(fields[13])
				system, _ := strconv.Atoi(fields[14])
				total += float64(user+system) / 100
			}
		}
	}
	return total
}

type CommandResult struct {
	Output, Errors     string
	Status, PeakRSSMiB int
	Duration           time.Duration
}

func (r CommandResult) String() string {
	text := fmt.Sprintf("%.2f s, %d MiB, exit %d, %d output bytes", r.Duration.Seconds(), r.PeakRSSMiB, r.Status, len(r.Output))
	if r.Status != 0 {
		text += " | " + strings.TrimSpace(r.Errors[max(0, len(r.Errors)-400):])
	}
	return text
}

// RunCommand samples VmHWM, because ru_maxrss includes the parent's RSS at the fork.
func (m *Mesh) RunCommand(arguments ...string) CommandResult {
	command := exec.Command(os.Getenv("QCMESH"), append(arguments, "--directory", m.Directory)...)
	var output, errors bytes.Buffer
	command.Stdout, command.Stderr = &output, &errors
	start := time.Now()
	checkError(command.Start())
	var peakKiB atomic.Int64
	var isFinished atomic.Bool
	go func() {
		for ; !isFinished.Load(); time.Sleep(5 * time.Millisecond) {
			data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid))
			if _, rest, found := strings.Cut(string(data), "VmHWM:"); found {
				value, _ := strconv.Atoi(strings.Fields(rest)[0])
				peakKiB.Store(int64(value))
			}
		}
	}()
	command.Wait()
	isFinished.Store(true)
	return CommandResult{output.String(), errors.String(), command.ProcessState.ExitCode(), int(peakKiB.Load() >> 10), time.Since(start)}
}

func (m *Mesh) MustRun(arguments ...string) CommandResult {
	result := m.RunCommand(arguments...)
	if result.Status != 0 {
		checkError(fmt.Errorf("qcmesh %v: %v", arguments, result))
	}
	return result
}

func (m *Mesh) TryApplyRegistry(writeLines func(io.Writer)) CommandResult {
	file, err := os.CreateTemp(m.Root, "registry-*.jsonl")
	checkError(err)
	defer os.Remove(file.Name())
	writer := bufio.NewWriterSize(file, 1<<20)
	writeLines(writer)
	writer.Flush()
	file.Close()
	return m.RunCommand("registry", "apply", "--yes", file.Name())
}

func (m *Mesh) ApplyRegistry(writeLines func(io.Writer)) CommandResult {
	result := m.TryApplyRegistry(writeLines)
	if result.Status != 0 {
		checkError(fmt.Errorf("registry apply: %v", result))
	}
	return result
}

func (m *Mesh) GetEndpoint(index int) string { return fmt.Sprint("127.0.0.1:", m.BasePort+3*index) }

func LoadIdentity(directory string) *tls.Config {
	pair, err := tls.LoadX509KeyPair(directory+"/cert.pem", directory+"/key.pem")
	checkError(err)
	authority, err := os.ReadFile(directory + "/ca.pem")
	checkError(err)
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(authority)
	return &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: pool, ServerName: "127.0.0.1"}
}

func (m *Mesh) IssueIdentity(name string) *tls.Config {
	directory := m.Root + "/identity-" + name
	m.MustRun("identity", "issue", name, "--output", directory)
	return LoadIdentity(directory)
}

func DialTLS(endpoint string, identity *tls.Config, protocol string) (*tls.Conn, error) {
	config := identity.Clone()
	config.NextProtos = []string{protocol}
	return tls.DialWithDialer(&net.Dialer{Timeout: 10 * time.Second}, "tcp", endpoint, config)
}

func NewHTTPClient(identity *tls.Config, usesHTTP2 bool) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: identity.Clone(), ForceAttemptHTTP2: usesHTTP2, DisableCompression: true, MaxIdleConnsPerHost: 256}, Timeout: 60 * time.Second}
}

func (m *Mesh) CallMethod(client *http.Client, index int, method, contentType string, body []byte) (int, []byte) {
	response, err := client.Post("https://"+m.GetEndpoint(index)+"/qcmesh.v1.VerifierService/"+method, contentType, bytes.NewReader(body))
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, []byte(err.Error())
	}
	return response.StatusCode, data
}

func RunParallel(count, workerCount int, work func(index int)) {
	var next atomic.Int64
	var group sync.WaitGroup
	for range workerCount {
		group.Go(func() {
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				work(index)
			}
		})
	}
	group.Wait()
}

type Signer struct {
	ID  string
	Key ed25519.PrivateKey
}

func CreateSigners(prefix string, count int) []Signer {
	signers := make([]Signer, count)
	RunParallel(count, runtime.NumCPU(), func(index int) {
		id := fmt.Sprintf("%s-%03d/signer-%d", prefix, index%400, index)
		seed := sha256.Sum256([]byte(id))
		signers[index] = Signer{id, ed25519.NewKeyFromSeed(seed[:])}
	})
	return signers
}

func encodeJSON(value any) []byte { data, _ := json.Marshal(value); return data }

func WriteSigner(w io.Writer, signer Signer, parents ...string) {
	fmt.Fprintf(w, `{"lineage":{"id":%q,"parents":%s,"publicKey":%q}}`+"\n", signer.ID, encodeJSON(append([]string{}, parents...)), base64.StdEncoding.EncodeToString(signer.Key[32:]))
}

func WriteSigners(w io.Writer, signers []Signer) {
	for _, signer := range signers {
		WriteSigner(w, signer)
	}
}

func WriteLineage(w io.Writer, id string, parents ...string) {
	fmt.Fprintf(w, `{"lineage":{"id":%q,"parents":%s}}`+"\n", id, encodeJSON(append([]string{}, parents...)))
}

func WriteCommittee(w io.Writer, name string, epoch, threshold int, members []Signer) {
	var ids []string
	for _, member := range members {
		ids = append(ids, member.ID)
	}
	fmt.Fprintf(w, `{"committee":{"name":%q,"epoch":%d,"threshold":%d,"members":%s}}`+"\n", name, epoch, threshold, encodeJSON(ids))
}

// WriteRange writes a line of kind "seal" or "prune" for a whole epoch.
func WriteRange(w io.Writer, kind, name string, epoch int) {
	fmt.Fprintf(w, `{%q:{"committee":%q,"epoch":%d}}`+"\n", kind, name, epoch)
}

// SelectMembers returns the 11 members of committee committeeIndex.
func SelectMembers(signers []Signer, committeeIndex int) (members []Signer) {
	for offset := range 11 {
		members = append(members, signers[(committeeIndex*11+offset)%len(signers)])
	}
	return members
}

type Certificate struct {
	Committee    string
	Epoch, Round uint64
	Digest       [32]byte
	Signatures   [][96]byte
}

func SignCertificate(committee string, epoch int, round uint64, variant byte, signers []Signer) *Certificate {
	c := &Certificate{Committee: committee, Epoch: uint64(epoch), Round: round, Digest: [32]byte{variant}}
	message := append([]byte("qcmesh/statement/v1\n\x05local"), byte(len(committee)))
	message = append(c.appendKey(message), c.Digest[:]...)
	for _, signer := range signers {
		c.Signatures = append(c.Signatures, [96]byte(slices.Concat([]byte(signer.Key[32:]), ed25519.Sign(signer.Key, message))))
	}
	return c
}

func (c *Certificate) appendKey(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(buffer, c.Committee...), c.Epoch), c.Round)
}

// HashKey is XXH64 for inputs under 32 bytes, so Committee must have at most 15 characters.
func (c *Certificate) HashKey() uint64 {
	const p1, p2, p3, p4, p5 uint64 = 11400714785074694791, 14029467366897019727, 1609587929392839161, 9650029242287828579, 2870177450012600261
	data := c.appendKey(nil)
	hash := p5 + uint64(len(data))
	for ; len(data) >= 8; data = data[8:] {
		hash = bits.RotateLeft64(hash^bits.RotateLeft64(binary.LittleEndian.Uint64(data)*p2, 31)*p1, 27)*p1 + p4
	}
	if len(data) >= 4 {
		hash, data = bits.RotateLeft64(hash^uint64(binary.LittleEndian.Uint32(data))*p1, 23)*p2+p3, data[4:]
	}
	for _, value := range data {
		hash = bits.RotateLeft64(hash^uint64(value)*p5, 11) * p1
	}
	hash = (hash ^ hash>>33) * p2
	hash = (hash ^ hash>>29) * p3
	return hash ^ hash>>32
}

func (c *Certificate) AppendFrame(buffer []byte, id uint64) []byte {
	start := len(buffer)
	buffer = append(binary.AppendUvarint(append(buffer, 0, 0, 0, 0), id), 0)
	buffer = append(binary.AppendUvarint(buffer, uint64(len(c.Committee))), c.Committee...)
	buffer = append(binary.AppendUvarint(binary.AppendUvarint(buffer, c.Epoch), c.Round), c.Digest[:]...)
	buffer = binary.AppendUvarint(buffer, uint64(len(c.Signatures)))
	for index := range c.Signatures {
		buffer = append(buffer, c.Signatures[index][:]...)
	}
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-4))
	return buffer
}

func (c *Certificate) EncodeJSON() []byte {
	signatures := []any{}
	for _, entry := range c.Signatures {
		signatures = append(signatures, map[string]any{"publicKey": entry[:32], "signature": entry[32:]})
	}
	return encodeJSON(map[string]any{"certificate": map[string]any{"committee": c.Committee, "epoch": fmt.Sprint(c.Epoch), "round": fmt.Sprint(c.Round), "headDigest": c.Digest[:], "signatures": signatures}})
}

var reasonNames = []string{"transport_error", "quorum_met", "below_threshold", "quorum_lost", "sealed", "no_majority", "unknown_committee", "evidence_pending", "overloaded"}

func isFinal(reason string) bool {
	return slices.Contains(reasonNames[1:5], reason) || reason == "rejected"
}

// FrameConnection pipelines requests. It dials on first use and after a failure.
type FrameConnection struct {
	Endpoint string
	Identity *tls.Config
	mutex    sync.Mutex
	wake     chan struct{}
	queued   []byte
	pending  map[uint64]func(string)
	lastID   uint64
}

func (f *FrameConnection) Submit(c *Certificate, done func(reason string)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.pending == nil {
		f.pending, f.wake = map[uint64]func(string){}, make(chan struct{}, 1)
		go f.serveConnection(f.wake)
	}
	f.lastID++
	f.pending[f.lastID], f.queued = done, c.AppendFrame(f.queued, f.lastID)
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

func (f *FrameConnection) Verify(c *Certificate) string {
	result := make(chan string, 1)
	f.Submit(c, func(reason string) { result <- reason })
	return <-result
}

func (f *FrameConnection) serveConnection(wake chan struct{}) {
	defer func() {
		f.mutex.Lock()
		pending := f.pending
		f.pending, f.queued = nil, nil
		close(wake)
		f.mutex.Unlock()
		for _, done := range pending {
			done("transport_error")
		}
	}()
	conn, err := DialTLS(f.Endpoint, f.Identity, "qcmesh-verify/3")
	if err != nil {
		return
	}
	defer conn.Close()
	go func() {
		for range wake {
			f.mutex.Lock()
			var data []byte
			if f.wake == wake {
				data, f.queued = f.queued, nil
			}
			f.mutex.Unlock()
			conn.Write(data)
		}
	}()
	reader, buffer := bufio.NewReader(conn), make([]byte, 4)
	for {
		if _, err := io.ReadFull(reader, buffer[:4]); err != nil {
			return
		}
		length := int(binary.LittleEndian.Uint32(buffer))
		buffer = slices.Grow(buffer[:0], length)[:length]
		if _, err := io.ReadFull(reader, buffer); err != nil {
			return
		}
		id, offset := binary.Uvarint(buffer)
		reason := "rejected"
		if buffer[offset] == 0 {
			reason = reasonNames[buffer[offset+2]]
		}
		f.mutex.Lock()
		done := f.pending[id]
		delete(f.pending, id)
		f.mutex.Unlock()
		if done != nil {
			done(reason)
		}
	}
}

// Client routes a certificate to its owners. It assumes that every epoch uses every group.
type Client struct{ Connections []*FrameConnection }

func (m *Mesh) NewClient(identity *tls.Config) *Client {
	client := new(Client)
	for index := range m.NodeCount {
		client.Connections = append(client.Connections, &FrameConnection{Endpoint: m.GetEndpoint(index), Identity: identity})
	}
	return client
}

func (client *Client) SelectOwner(c *Certificate) *FrameConnection {
	return client.Connections[int(c.HashKey()%uint64(len(client.Connections)/5))*5+rand.IntN(5)]
}

// SubmitWithRetry retries a hold at a random owner after 100 ms, until deadline.
func (client *Client) SubmitWithRetry(c *Certificate, deadline time.Time, holds []string, done func(reason string, holds []string)) {
	client.SelectOwner(c).Submit(c, func(reason string) {
		if isFinal(reason) || time.Now().After(deadline) {
			done(reason, holds)
			return
		}
		delay := 100 * time.Millisecond
		if reason == "transport_error" {
			delay = 5 * time.Millisecond
		}
		time.AfterFunc(delay, func() { client.SubmitWithRetry(c, deadline, append(holds, reason), done) })
	})
}

func (client *Client) Verify(c *Certificate) string {
	result := make(chan string, 1)
	client.SubmitWithRetry(c, time.Now().Add(60*time.Second), nil, func(reason string, _ []string) { result <- reason })
	return <-result
}

// Summary holds latencies from the scheduled send time to the final answer.
type Summary struct {
	mutex     sync.Mutex
	open      sync.WaitGroup
	Latencies []time.Duration
	Reasons   map[string]int
}

func (s *Summary) AddSample(latency time.Duration, reason string, holds []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.Reasons == nil {
		s.Reasons = map[string]int{}
	}
	s.Latencies = append(s.Latencies, latency)
	s.Reasons[reason]++
	for _, hold := range holds {
		s.Reasons["retried_"+hold]++
	}
}

func (s *Summary) GetQuantileMs(quantile float64) float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.Latencies) == 0 {
		return 0
	}
	slices.Sort(s.Latencies)
	return s.Latencies[int(quantile*float64(len(s.Latencies)-1))].Seconds() * 1000
}

func (s *Summary) String() string {
	return fmt.Sprintf("p50 %.1f, p99 %.1f, max %.1f ms %v", s.GetQuantileMs(.5), s.GetQuantileMs(.99), s.GetQuantileMs(1), s.Reasons)
}

// MeasureLoad sends rate certificates a second, open loop, while action runs.
func MeasureLoad(client *Client, rate int, createCertificate func() *Certificate, action func()) *Summary {
	summary, start := new(Summary), time.Now()
	var isStopped atomic.Bool
	summary.open.Go(func() {
		for index := 0; !isStopped.Load(); index++ {
			c, scheduled := createCertificate(), start.Add(time.Duration(index)*time.Second/time.Duration(rate))
			time.Sleep(time.Until(scheduled))
			summary.open.Add(1)
			client.SubmitWithRetry(c, scheduled.Add(60*time.Second), nil, func(reason string, holds []string) {
				summary.AddSample(time.Since(scheduled), reason, holds)
				summary.open.Done()
			})
		}
	})
	action()
	isStopped.Store(true)
	summary.open.Wait()
	return summary
}

func sleepSeconds(seconds float64) func() {
	return func() { time.Sleep(time.Duration(seconds * float64(time.Second))) }
}

var lastRound atomic.Uint64

// Probe is a client with its own identity, signers and committee: the unrelated traffic.
type Probe struct {
	Client   *Client
	Identity *tls.Config
	Signers  []Signer
}

func (m *Mesh) CreateProbe() *Probe {
	p := &Probe{Identity: m.IssueIdentity("probe"), Signers: CreateSigners("probe", 11)}
	p.Client = m.NewClient(p.Identity)
	m.ApplyRegistry(func(w io.Writer) { WriteSigners(w, p.Signers); WriteCommittee(w, "probe", 1, 7, p.Signers) })
	p.Measure(sleepSeconds(1))
	return p
}

func (p *Probe) CreateCertificate() *Certificate {
	return SignCertificate("probe", 1, lastRound.Add(1), 1, p.Signers[:7])
}

func (p *Probe) Measure(action func()) *Summary {
	return MeasureLoad(p.Client, getEnvInt("PROBE_RATE", 500), p.CreateCertificate, action)
}

// RunClosedLoop keeps openCount single attempts in flight for duration, and counts their reasons.
func RunClosedLoop(duration time.Duration, openCount int, submit func(done func(string))) (reasons map[string]int, total int) {
	var mutex sync.Mutex
	reasons = map[string]int{}
	slots := make(chan struct{}, openCount)
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); total++ {
		slots <- struct{}{}
		submit(func(reason string) { mutex.Lock(); reasons[reason]++; mutex.Unlock(); <-slots })
	}
	for range openCount {
		slots <- struct{}{}
	}
	return reasons, total
}
