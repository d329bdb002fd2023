package peer

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/bench/internal/frame"
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

const (
	queueCapacity = 8192
	// maxCertificatesPerEquation makes about 290 signatures, beyond which a batch
	// gets no cheaper and a forgery repeats more work.
	maxCertificatesPerEquation = 32
)

var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// verifierConfig is the content of the JSON file that a verifier starts from.
type verifierConfig struct {
	Mesh        string
	Population  history.Population
	EtcdAddress string
	Packing     Packing
}

// request is a certificate in a verifier. Its wire form is the certificate alone.
type request struct {
	certificate.Certificate
	conn *frame.Conn
	id   uint64
	// value is what etcd stores: the digest, and then member index | signature for
	// each counted member.
	value   []byte
	counted history.Members
}

func (r *request) Code(c *codec.Coder) { codec.Certificate(&r.Certificate, c) }

func (r *request) sendVerdict(verdict certificate.Verdict) { r.conn.Send(r.id, []byte{byte(verdict)}) }

type committeeEpoch struct {
	name  string
	epoch uint64
}

type committee struct {
	threshold    int
	publicKeys   []certificate.PublicKey
	expandedKeys []*ed25519.ExpandedPublicKey
}

type verifier struct {
	mesh                string
	committees          map[committeeEpoch]committee
	unchecked, unstored chan *request
}

// ServeVerifier runs one verifier on address until ctx ends or etcd fails.
func ServeVerifier(ctx context.Context, configPath, address string) error {
	data, err := os.ReadFile(configPath)
	if err != nil {
		return err
	}
	var config verifierConfig
	if err := json.Unmarshal(data, &config); err != nil {
		return fmt.Errorf("%s: %w", configPath, err)
	}
	v := &verifier{mesh: config.Mesh, unchecked: make(chan *request, queueCapacity), unstored: make(chan *request, queueCapacity)}
	v.committees, err = expandCommittees(&config.Population)
	if err != nil {
		return err
	}
	etcd, err := connectEtcd(config.EtcdAddress)
	if err != nil {
		return err
	}
	defer etcd.Close()

	workers, ctx := errgroup.WithContext(ctx)
	for range runtime.GOMAXPROCS(0) {
		checker := &signatureChecker{verifier: v, equation: ed25519.NewBatchVerifier()}
		workers.Go(func() error { return consumeBatches(ctx, v.unchecked, maxCertificatesPerEquation, checker.checkBatch) })
	}
	store := newStore(etcd)
	for range config.Packing.Concurrency {
		workers.Go(func() error { return consumeBatches(ctx, v.unstored, config.Packing.Size, store.decideBatch) })
	}
	workers.Go(func() error { return frame.Serve(ctx, address, v.newHandler) })
	return workers.Wait()
}

// expandCommittees precomputes every member's key, so no lookup misses or locks.
func expandCommittees(population *history.Population) (map[committeeEpoch]committee, error) {
	committees := make(map[committeeEpoch]committee)
	for _, definition := range population.Committees {
		expanded := committee{threshold: definition.Threshold}
		for _, signer := range definition.Members {
			declaration := population.Lineage[signer]
			key, err := ed25519.NewExpandedPublicKey(declaration.PublicKey)
			if err != nil {
				return nil, fmt.Errorf("public key of %s: %w", declaration.ID, err)
			}
			expanded.publicKeys = append(expanded.publicKeys, certificate.PublicKey(declaration.PublicKey))
			expanded.expandedKeys = append(expanded.expandedKeys, key)
		}
		committees[committeeEpoch{definition.Name, definition.Epoch}] = expanded
	}
	return committees, nil
}

func (v *verifier) newHandler(conn *frame.Conn) frame.Handler {
	var coder codec.Coder
	return func(id uint64, payload []byte) error {
		received := &request{conn: conn, id: id}
		if err := coder.Decode(payload, received); err != nil {
			return err
		}
		v.unchecked <- received
		return nil
	}
}

// consumeBatches passes process whatever is queued, up to maxSize requests at a
// time. It never waits to fill a batch.
func consumeBatches(ctx context.Context, queue <-chan *request, maxSize int, process func(context.Context, []*request) error) error {
	batch := make([]*request, 0, maxSize)
	for {
		select {
		case first := <-queue:
			batch = append(batch[:0], first)
		case <-ctx.Done():
			return ctx.Err()
		}
		for isEmpty := false; !isEmpty && len(batch) < maxSize; {
			select {
			case next := <-queue:
				batch = append(batch, next)
			default:
				isEmpty = true
			}
		}
		if err := process(ctx, batch); err != nil {
			return err
		}
	}
}

// signatureChecker holds the buffers of one worker.
type signatureChecker struct {
	*verifier
	equation *ed25519.BatchVerifier
	terms    []term
	message  []byte
}

// term is a member's signature in the batch equation.
type term struct {
	request   *request
	member    int
	signature []byte
}

// checkBatch refuses the requests below their threshold, and queues the others
// for etcd.
func (c *signatureChecker) checkBatch(ctx context.Context, batch []*request) error {
	c.equation.Reset()
	c.terms = c.terms[:0]
	for _, r := range batch {
		c.addTerms(r)
	}
	_, validities := c.equation.Verify(nil)
	for index, t := range c.terms {
		if r := t.request; validities[index] && r.counted&(1<<t.member) == 0 {
			r.counted |= 1 << t.member
			r.value = append(append(r.value, byte(t.member)), t.signature...)
		}
	}
	for _, r := range batch {
		if committee, found := c.committees[committeeEpoch{r.Committee, r.Epoch}]; !found || r.counted.Count() < committee.threshold {
			r.sendVerdict(certificate.VerdictRefuse)
			continue
		}
		select {
		case c.unstored <- r:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (c *signatureChecker) addTerms(r *request) {
	committee := c.committees[committeeEpoch{r.Committee, r.Epoch}]
	c.message = certificate.AppendSignedBytes(c.message[:0], c.mesh, r.Key, r.HeadDigest)
	r.value = append(make([]byte, 0, len(r.HeadDigest)+len(r.Signatures)*(1+ed25519.SignatureSize)), r.HeadDigest[:]...)
	for index := range r.Signatures {
		signature := &r.Signatures[index]
		if member := slices.Index(committee.publicKeys, signature.PublicKey); member >= 0 {
			c.equation.AddExpandedWithOptions(committee.expandedKeys[member], c.message, signature.Signature[:], zip215Options)
			c.terms = append(c.terms, term{r, member, signature.Signature[:]})
		}
	}
}
