package interfaces

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// burstRefillTime is how long a verifier takes to regain its burst of majority reads.
const burstRefillTime = 1600 * time.Millisecond

// prepareConflicts has all members sign a second digest for an accepted key. That
// disables the committee, so each request needs a new one.
func (b *benchmark) prepareConflicts(ctx context.Context, template workload, requestCount int) (load, error) {
	committees, err := b.registerWorkload(ctx, template.shape, requestCount)
	if err != nil {
		return load{}, err
	}
	accepted, err := b.storeNewCertificates(ctx, committees, requestCount)
	if err != nil {
		return load{}, err
	}
	firstRound := accepted[0].Round
	checkRefused := newResultCheck(certificate.ReasonBelowThreshold, certificate.SignerStatusQuarantined)
	verify, err := b.connectGoClient(ctx)
	return newVerifyLoad(committees.signRounds(int(firstRound), requestCount), func(signed *certificate.Certificate, result *certificate.Result) error {
		if digest := accepted[signed.Round-firstRound].HeadDigest; !slices.Contains(result.PossiblyAcceptedDigests, digest) {
			return fmt.Errorf("%s: possiblyAcceptedDigests is %v, expected it to contain %s", signed.Key, result.PossiblyAcceptedDigests, digest)
		}
		b.proofCount.Add(int64(committees.memberCount))
		return checkRefused(signed, result)
	}, repeatUntilStored(verify)), err
}

// repeatUntilStored repeats a request while it shows pending evidence. A verifier
// gives that answer at once when the evidence is more than a second old.
func repeatUntilStored(verify verifyFunc) verifyFunc {
	const timeout, pollInterval = 30 * time.Second, 20 * time.Millisecond
	isPending := func(signer certificate.SignerResult) bool {
		return signer.Status == certificate.SignerStatusEvidencePending
	}
	return func(signed *certificate.Certificate) (result *certificate.Result, err error) {
		for start := time.Now(); time.Since(start) < timeout; time.Sleep(pollInterval) {
			result, err = verify(signed)
			if err != nil || !slices.ContainsFunc(result.Signers, isPending) {
				break
			}
		}
		return result, err
	}
}

// prepareEvidenceReads checks the whole list once, and expects its first page from
// every timed request.
func (b *benchmark) prepareEvidenceReads(ctx context.Context, requestCount int) (load, error) {
	conn, err := b.getVerifier(ownerNode).dialGRPC(ctx)
	if err != nil {
		return load{}, err
	}
	readPage := func(token string) (*qcmeshv1.ListEvidenceResponse, error) {
		page := new(qcmeshv1.ListEvidenceResponse)
		return page, conn.Invoke(ctx, qcmeshv1connect.VerifierServiceListEvidenceProcedure, &qcmeshv1.ListEvidenceRequest{PageToken: token}, page)
	}
	time.Sleep(burstRefillTime)
	var pages [][]*qcmeshv1.Evidence
	for token := ""; token != "" || len(pages) == 0; {
		page, err := readPage(token)
		if err != nil {
			return load{}, err
		}
		pages, token = append(pages, page.Evidence), page.NextPageToken
	}
	if err := checkProofs(slices.Concat(pages...), int(b.proofCount.Load())); err != nil {
		return load{}, err
	}
	return load{requestCount, func(_, _ int) error {
		page, err := readPage("")
		if err == nil && !slices.EqualFunc(page.Evidence, pages[0], func(a, b *qcmeshv1.Evidence) bool { return bytes.Equal(a.PublicKey, b.PublicKey) }) {
			return fmt.Errorf("page has %d proofs, expected the signers of the %d that it had before", len(page.Evidence), len(pages[0]))
		}
		return err
	}}, nil
}

func checkProofs(messages []*qcmeshv1.Evidence, expectedCount int) error {
	if len(messages) != expectedCount {
		return fmt.Errorf("ListEvidence returned %d proofs, expected %d", len(messages), expectedCount)
	}
	for _, message := range messages {
		proof, err := apiconvert.EvidenceFromProto(message)
		if err == nil {
			err = proof.Verify()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
