package loadgen

import (
	"context"
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// An audit sends at half of the run's rate, because every owner checks the signatures of a request that it
// refuses, and at least minAuditRate over all shards.
const auditRateDivisor, minAuditRate = 2, 10_000

// computeAuditInterval returns the time between two of one shard's requests in an audit.
func (c *Config) computeAuditInterval() time.Duration {
	return time.Duration(float64(c.ShardCount) / max(c.Rate/auditRateDivisor, minAuditRate) * float64(time.Second))
}

// RecordListing adds a verifier's answer to ListEvidence to the history. It may
// run concurrently with itself and with the load.
func (r *Run) RecordListing(ctx context.Context, endpoint string) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	signers := r.History.IndexSigners()
	listing := history.Listing{Start: time.Since(r.History.Origin)}
	for request := new(qcmeshv1.ListEvidenceRequest); ; {
		page, err := r.control.Service(endpoint).ListEvidence(ctx, request)
		if err != nil {
			return err
		}
		for _, listed := range page.Evidence {
			proof, err := apiconvert.EvidenceFromProto(listed)
			if err != nil {
				return err
			}
			if _, found := signers[proof.PublicKey]; found {
				stored := listed.State == qcmeshv1.EvidenceState_EVIDENCE_STATE_STORED
				listing.Evidence = append(listing.Evidence, history.ListedEvidence{Evidence: *proof, Stored: stored})
			}
		}
		request.PageToken = page.NextPageToken
		if request.PageToken == "" {
			break
		}
	}
	listing.End = time.Since(r.History.Origin)
	r.listingsMutex.Lock()
	defer r.listingsMutex.Unlock()
	r.History.Listings = append(r.History.Listings, listing)
	return nil
}

// SendAudit asks twice more about every digest of the timed part: with one
// signature, and then with all of them.
func (r *Run) SendAudit(ctx context.Context) error {
	var singles, rechecks []request
	seen, interval := make([]bool, len(r.subjects)), r.config.computeAuditInterval()
	for _, schedule := range [][]request{r.timed, r.followUps} {
		for _, sent := range schedule {
			if seen[sent.subject] || sent.valid == 0 {
				continue
			}
			seen[sent.subject] = true
			recheck := request{kind: history.KindUntimed, offset: time.Duration(len(rechecks)) * interval, subject: sent.subject, valid: sent.valid}
			singles, rechecks = append(singles, recheck.keepOneSignature()), append(rechecks, recheck)
		}
	}
	fmt.Fprintf(r.progress, "Auditing %d certificates over %v\n", len(rechecks), (2 * time.Duration(len(rechecks)) * interval).Round(time.Millisecond))
	for _, requests := range [][]request{singles, rechecks} {
		pass := dispatcher{workload: r.Workload, submit: r.Submit, requests: requests, timeout: r.config.Timeout}
		if err := pass.sendAll(ctx, time.Now()); err != nil {
			return err
		}
	}
	return nil
}
