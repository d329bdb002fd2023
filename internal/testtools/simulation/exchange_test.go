package simulation

import (
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// Two identical calls end at one timeout. Only the second exchange has brought a proof, and its verdict comes first.
func TestCheckerPairsIdenticalCallsWithTheExchangesThatExplainThem(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		client := s.addService(serviceConfig{})
		for id, proven := range []signerSet{0, selectSigners(1, 1)} {
			client.exchanges[clientwire.RequestID(id)] = &exchange{submission: certificateX, voters: s.nodes, proven: proven}
		}
		findExchange := func(status certificate.SignerStatus) *exchange {
			result := &certificate.Result{Signers: []certificate.SignerResult{{PublicKey: signers[1].publicKey, Status: status}}}
			return client.findUnusedMajority(&call{submission: certificateX, result: result})
		}
		findExchange(certificate.SignerStatusEvidencePending)
		require.Equal(t, "proven signers of the verdict that counts signer 1", findExchange(certificate.SignerStatusCounted).proven, 0)
		require.Equal(t, "exchange of a third verdict", findExchange(certificate.SignerStatusEvidencePending), nil)
	})
}
