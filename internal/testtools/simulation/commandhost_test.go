package simulation

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// commandTimeout is no multiple of a command's other intervals, because a select draws one of two simultaneous timers at random.
const commandTimeout = progressTimeout + 7*time.Millisecond

var errConnectionFailed = errors.New("the connection was refused or reset")

// command is the production code behind one operator command.
type command func(context.Context, *admin.Admin) error

// commandHost runs commands against a simulated mesh, with a real admin directory. It must be in a synctest bubble, whose
// clock it keeps equal to the mesh's. The mesh runs only while every goroutine of the command is blocked, and takes their
// requests in a fixed order, so the seed still determines every event. The host opens no socket.
type commandHost struct {
	*mesh
	// initial is the mesh directory as loaded, with the simulator's authority.
	initial   *meshdirectory.Mesh
	startTime time.Time
	handler   http.ServeMux
	// completedSteps has, for each node, the last step of a growth at which a command has found it ready.
	completedSteps map[*node]topology.GrowthStep
	// wakeups gets a value when the command has sent a request or has ended.
	wakeups chan struct{}

	mutex  sync.Mutex
	unsent []*adminCall
}

// newCommandHost runs `qcmesh init`, and starts a simulated node for each of its addresses and keys.
func newCommandHost(directory string, shape meshConfig, random *rand.Rand, trace io.Writer) *commandHost {
	time.Sleep(time.Until(clockStart))
	h := &commandHost{mesh: newStoppedMesh(shape, random, trace), startTime: time.Now(), wakeups: make(chan struct{}, 1)}
	h.completedSteps = make(map[*node]topology.GrowthStep)
	h.handler.Handle(qcmeshv1connect.NewAdminServiceHandler(adminService{host: h}))
	h.handler.Handle(qcmeshv1connect.NewVerifierServiceHandler(adminService{host: h}))
	requireSuccess("init", meshdirectory.Init(meshdirectory.Options{Directory: directory, NodeCount: len(h.nodes), Replicas: shape.replicas, Mesh: meshName}))
	var err error
	h.initial, err = meshdirectory.LoadMesh(directory)
	requireSuccess("init", err)
	h.initial.Genesis, h.initial.Authority = h.genesis, meshAuthority
	h.addressBook, h.hasAdminDirectory = h.initial.AddressBook, true
	signed := meshAuthority.Sign(&h.addressBook)
	requireSuccess("init", os.WriteFile(filepath.Join(meshdirectory.GetAdminDirectory(directory), config.AddressBookFile), signed, 0o600))
	for _, n := range h.nodes {
		h.placeNode(n, signed)
	}
	h.startFormattedNodes()
	return h
}

func requireSuccess(name string, err error) {
	if err != nil {
		reportViolation("progress", "`qcmesh %s` failed: %v", name, err)
	}
}

// runCommandSchedule runs schedule in a bubble of its own, and returns the number of events.
func runCommandSchedule(t *testing.T, seed uint64, trace io.Writer, drawShape func(*rand.Rand) meshConfig, schedule func(*commandHost)) (eventCount uint64) {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(seed, 1))
	defer os.RemoveAll(directory)
	var err error
	synctest.Test(t, func(*testing.T) {
		err = catchViolation(func() {
			h := newCommandHost(directory, drawShape(random), random, trace)
			schedule(h)
			eventCount = h.eventCount
		})
		time.Sleep(2 * commandTimeout) // The bubble must outlast the timers of canceled calls.
	})
	if err != nil {
		t.Errorf("-seed %d -replay: %v", seed, err)
	}
	return eventCount
}

// placeNode gives the node's next machine what a command has written to its directory.
func (h *commandHost) placeNode(n *node, signed authority.Signed) {
	address := h.addressBook.Find(n.id)
	n.placement = placement{address: address.Peer, apiAddress: address.API, addressBook: signed, keyGeneration: address.Keys.MinGeneration, issuedKeyHash: address.Keys.Hash}
}

// readAddressBook returns the book in the admin directory.
func (h *commandHost) readAddressBook() (book topology.AddressBook, signed authority.Signed) {
	signed, err := config.ReadAddressBook(meshdirectory.GetAdminDirectory(h.initial.Directory), h.genesis.Anchor, &book)
	requireSuccess("topology", err)
	return book, signed
}

// startNewMachines starts a machine for each key that a command has issued. It tells no other node.
func (h *commandHost) startNewMachines() {
	book, signed := h.readAddressBook()
	if h.addressBook = book; book.Growth != topology.GrowthNone && !h.layout.HasAddedOwner {
		h.insertAddedOwners()
	}
	for id := topology.NodeID(len(h.nodes)); !h.layout.HasAddedOwner && book.Has(id); id++ {
		added := &node{mesh: h.mesh, id: id, group: h.layout.Group(id)}
		h.nodes = append(h.nodes, added)
		h.placeNode(added, signed)
		added.current = added.addDisk(image{})
		h.schedule(0, added.start)
	}
	if book.Growth > topology.GrowthCounted {
		h.requireCompletedStep(book.Growth - 1)
	}
	for _, n := range h.listUnretiredNodes() {
		if keys := book.GetKeys(n.id); !keys.AwaitsReplacement && keys.Hash != n.issuedKeyHash {
			h.placeNode(n, signed)
			n.addDisk(emptyImage)
			n.isDown = false
			n.start()
		}
	}
}

func (h *commandHost) requireCompletedStep(step topology.GrowthStep) {
	for _, n := range h.nodes {
		if h.completedSteps[n] < step {
			reportViolation("growth", "the command has passed step %d, but %s has completed only step %d", step, n.id, h.completedSteps[n])
		}
	}
}

// openAdmin is admin.Open, with the host as its network.
func (h *commandHost) openAdmin() *admin.Admin {
	directory := new(*h.initial)
	directory.AddressBook, _ = h.readAddressBook()
	requireSuccess("topology", directory.LoadCA())
	observer := meshclient.NewOffline(directory)
	observer.HTTP, observer.Timeout = &http.Client{Transport: h}, commandTimeout
	return admin.New(directory, observer)
}

// runCommand returns the result of run. If lifetime is not 0, it interrupts the command after that time.
func (h *commandHost) runCommand(name string, lifetime time.Duration, run command) error {
	h.logf("`qcmesh %s` starts", name)
	time.Sleep(time.Until(h.startTime.Add(h.now)))
	ctx, cancel := context.WithCancel(context.Background())
	session, result := h.openAdmin(), make(chan error, 1)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	if lifetime > 0 {
		h.schedule(lifetime, func() { cancel(); synctest.Wait() })
	}
	running.Go(func() { result <- run(ctx, session); h.wakeUp() })
	for synctest.Wait(); len(result) == 0; synctest.Wait() {
		h.runFor(max(time.Since(h.startTime)-h.now, 0))
		h.sendCalls()
		delay := commandTimeout
		if len(h.events) > 0 {
			delay = time.Until(h.startTime.Add(h.events[0].time))
		}
		select {
		case <-time.After(delay):
		case <-h.wakeups:
		}
	}
	h.takeUnsentCalls()
	err := <-result
	h.logf("`qcmesh %s` ends, failed: %t", name, err != nil)
	return err
}

func (h *commandHost) wakeUp() {
	select {
	case h.wakeups <- struct{}{}:
	default:
	}
}

// adminCall is one request of a command.
type adminCall struct {
	endpoint, procedure string
	// handle runs on the event loop of the process at endpoint, and calls respond at most once.
	handle func(p *process, respond func(response any, err error))
	// outcomes gets the first of the response, the handler's error and errConnectionFailed.
	outcomes              chan callOutcome
	isAnswered, hasFailed bool
}

type callOutcome struct {
	response any
	err      error
}

type adminCallKey struct{}

// RoundTrip implements http.RoundTripper. It runs on a goroutine of the command.
func (h *commandHost) RoundTrip(request *http.Request) (*http.Response, error) {
	c, recorder := &adminCall{endpoint: request.URL.Host, procedure: request.URL.Path, outcomes: make(chan callOutcome, 1)}, httptest.NewRecorder()
	request = request.Clone(context.WithValue(request.Context(), adminCallKey{}, c))
	request.Header.Del("Accept-Encoding")
	h.handler.ServeHTTP(recorder, request)
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	if c.hasFailed {
		return nil, errConnectionFailed
	}
	return recorder.Result(), nil
}

// waitForOutcome sends the call of ctx. It runs on a goroutine of the command.
func (h *commandHost) waitForOutcome(ctx context.Context, handle func(*process, func(any, error))) (any, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	c := ctx.Value(adminCallKey{}).(*adminCall)
	c.handle = handle
	h.mutex.Lock()
	h.unsent = append(h.unsent, c)
	h.mutex.Unlock()
	h.wakeUp()
	select {
	case outcome := <-c.outcomes:
		c.hasFailed = errors.Is(outcome.err, errConnectionFailed)
		return outcome.response, outcome.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (h *commandHost) takeUnsentCalls() (calls []*adminCall) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	calls, h.unsent = h.unsent, nil
	return calls
}

func (h *commandHost) sendCalls() {
	calls := h.takeUnsentCalls()
	slices.SortStableFunc(calls, func(a, b *adminCall) int {
		return cmp.Or(cmp.Compare(a.endpoint, b.endpoint), cmp.Compare(a.procedure, b.procedure))
	})
	if slices.ContainsFunc(calls, func(c *adminCall) bool { return c.procedure == qcmeshv1connect.AdminServiceInstallAddressBookProcedure }) {
		h.startNewMachines()
	}
	for _, c := range calls {
		h.schedule(h.drawDuration(h.maxNetworkDelay), func() { h.deliverCall(c) })
	}
}

// deliverCall loses the request, and then the response, with the probability lossRate.
func (h *commandHost) deliverCall(c *adminCall) {
	respond := func(response any, err error) {
		if c.isAnswered {
			return
		}
		if c.isAnswered = true; h.drawBool(h.lossRate) {
			response, err = nil, errConnectionFailed
		}
		h.schedule(h.drawDuration(h.maxNetworkDelay), func() {
			c.outcomes <- callOutcome{response, err}
			synctest.Wait()
		})
	}
	p := h.findProcessByEndpoint(c.endpoint)
	if p == nil || h.drawBool(h.lossRate) {
		respond(nil, errConnectionFailed)
		return
	}
	h.logf("%s gets %s", p, c.procedure)
	resumeCount, deadline := p.resumeCount, h.now+commandTimeout
	var detectReset func()
	detectReset = func() {
		if !p.isRunning() || p.resumeCount != resumeCount || h.now > deadline {
			respond(nil, errConnectionFailed)
		} else if !c.isAnswered {
			h.schedule(pollInterval, detectReset)
		}
	}
	h.schedule(pollInterval, detectReset)
	p.runEvent(func() { c.handle(p, respond) })
}

// findProcessByEndpoint omits a machine with a revoked key, which the command's TLS handshake rejects.
func (h *commandHost) findProcessByEndpoint(endpoint string) *process {
	for _, n := range h.nodes {
		if address := h.addressBook.Find(n.id); address.API == endpoint {
			if p := n.findProcessAt(address.Peer, int(n.routes&1)); p != nil && !address.Keys.IsRevoked(p.disk.keyGeneration) {
				return p
			}
		}
	}
	return nil
}
