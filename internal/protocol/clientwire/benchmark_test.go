package clientwire

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
)

// BenchmarkVote measures an owner's decoding of a request and its encoding of the vote.
func BenchmarkVote(b *testing.B) {
	const signatureCount = 9
	request := &VoteRequest{ID: 1 << 40, Certificate: certificate.Certificate{
		Key: certificate.Key{Committee: "committee-1234", Epoch: 3, Round: 100_000}, Signatures: make([]certificate.Signature, signatureCount),
	}}
	var signers SignerList
	for index := range signatureCount {
		signers = append(signers, certificate.SignerResult{Status: certificate.SignerStatusCounted, ID: fmt.Sprint("signer-1234", index)})
	}
	var coder codec.Coder
	var decoder Decoder
	var reply []byte
	frame, vote := Append(&coder, nil, request), &Vote{ID: request.ID, Verdict: certificate.VerdictAccept, Threshold: 7}
	for b.Loop() {
		if _, err := decoder.Decode(frame); err != nil {
			b.Fatal(err)
		}
		vote.Signers = coder.Append(vote.Signers[:0], &signers)
		reply = Append(&coder, reply[:0], vote)
	}
}
