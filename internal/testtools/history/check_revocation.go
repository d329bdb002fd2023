package history

import (
	"slices"
	"time"
)

// Revocation is a command of the authority that revoked a lineage ID with its descendants.
type Revocation struct {
	Start, End time.Duration
	// IsStored reports that the command succeeded. Otherwise it may take effect at any time after Start.
	IsStored bool
	Lineage  int // index into Population.Lineage
}

// collectRevocations applies the commands of all shards to the signers below their IDs.
func (c *checker) collectRevocations() {
	children := make([][]int, len(c.Lineage))
	for child, declaration := range c.Lineage {
		for _, parent := range declaration.Parents {
			children[parent] = append(children[parent], child)
		}
	}
	for source, history := range c.histories {
		for _, revocation := range history.Revocations {
			isVisited := map[int]bool{}
			for queue := []int{revocation.Lineage}; len(queue) > 0; queue = queue[1:] {
				node := queue[0]
				if isVisited[node] {
					continue
				}
				isVisited[node], queue = true, append(queue, children[node]...)
				c.revocationSentSince[node] = c.revocationSentSince[node].add(instant{source, revocation.Start})
				if revocation.IsStored {
					c.revokedSince[node] = c.revokedSince[node].add(instant{source, revocation.End})
				}
			}
		}
	}
}

// mayBeRevoked reports whether a command to revoke signer may have started by the time limit. If the
// histories do not record the authority's commands, any answer that shows the signer as revoked suffices.
func (c *checker) mayBeRevoked(signer int, limit instant) bool {
	recordsCommands := slices.ContainsFunc(c.histories, func(history *History) bool { return history.RecordsSeals })
	return !recordsCommands && len(c.revokedSince[signer]) > 0 ||
		slices.ContainsFunc(c.revocationSentSince[signer], func(sent instant) bool { return !c.isBefore(limit, sent) })
}
