package registrylog

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
)

// revocationTimes has, by signer, the result of ObservePendingRevocation.
type revocationTimes map[certificate.PublicKey]time.Time

// ObservePendingRevocation returns when a request first met the pending revocation of signer at this node.
func (l *Log) ObservePendingRevocation(signer certificate.PublicKey) time.Time {
	if _, isObserved := l.revocations[signer]; !isObserved {
		l.revocations[signer] = l.host.Now()
	}
	return l.revocations[signer]
}
