package collector

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// GroupSize is what a client knows of the number of owners in a group. A size that is too
// small would make a minority of votes a verdict, so a configured one is only ever compared
// with the mesh's. It is safe for concurrent use.
//
// The size comes from the CA, which states it in node certificates. Where it does not, the size
// comes from the verifiers' lookup replies, and one below defaultReplicas needs several of them.
type GroupSize struct {
	// confirmed is 0 while the size is unknown. It is written under mutex.
	confirmed atomic.Int64

	mutex sync.Mutex
	// configured is 0 if any size is allowed. setting is its name in errors.
	configured  int
	setting     string
	isCertified bool
	// claimed is the highest size that any of claimants has reported.
	claimed               int
	claimants             []topology.NodeID
	requiredClaimantCount int
}

func newGroupSize(certified, seedCount int) *GroupSize {
	confirmers := topology.Layout{Replicas: min(seedCount, defaultReplicas)}
	s := &GroupSize{isCertified: certified > 0, requiredClaimantCount: confirmers.Majority()}
	s.confirmed.Store(int64(certified))
	return s
}

// getReplicas returns the group size, or 0 while it is not confirmed.
func (s *GroupSize) getReplicas() int { return int(s.confirmed.Load()) }

// RequireReplicas makes any size but configured an error that names setting. 0 allows any size.
func (s *GroupSize) RequireReplicas(configured int, setting string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.configured, s.setting = configured, setting
}

// AddCertified records the size that the verified TLS certificate of node states, which is 0
// if it states none. After an error the driver must close the connection without sending.
func (s *GroupSize) AddCertified(node topology.NodeID, replicas int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if replicas == 0 {
		return nil
	}
	if err := s.checkReplicas(replicas, "the certificate of "+node.String()+" states"); err != nil {
		return err
	}
	s.isCertified = true
	s.confirmed.Store(int64(replicas))
	return nil
}

// addClaim records the size in a lookup reply of node. After an error the reply must not be used.
func (s *GroupSize) addClaim(node topology.NodeID, replicas int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkReplicas(replicas, node.String()+" reports"); err != nil || s.isCertified {
		return err
	}
	s.claimed = max(s.claimed, replicas)
	if len(s.claimants) < s.requiredClaimantCount && !slices.Contains(s.claimants, node) {
		s.claimants = append(s.claimants, node)
	}
	if s.claimed < defaultReplicas && len(s.claimants) < s.requiredClaimantCount {
		return fmt.Errorf("%w: %s reports %d", errUnconfirmedReplicas, node, replicas)
	}
	s.confirmed.Store(int64(s.claimed))
	return nil
}

// checkReplicas compares replicas with the certified size or, without one, with the configured size.
func (s *GroupSize) checkReplicas(replicas int, source string) error {
	switch {
	case s.isCertified && replicas != s.getReplicas():
		return fmt.Errorf("%s groups of %d, but another node's certificate states %d", source, replicas, s.getReplicas())
	case replicas != cmp.Or(s.configured, replicas):
		return fmt.Errorf("%w: %s is %d, but %s groups of %d; correct or remove that setting", ErrRejected, s.setting, s.configured, source, replicas)
	}
	return nil
}
