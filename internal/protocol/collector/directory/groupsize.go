package directory

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/outcome"
)

// uncertifiedReplicas is the only size that a mesh may have while no node certificate states one.
// The first release issued such certificates.
const uncertifiedReplicas = 5

// GroupSize is what a client knows of the number of owners in a group. A size that is too small would
// make a minority of votes a verdict, so it comes from the CA, which states it in node certificates.
// A configured or a reported size is only ever compared with that one. It is safe for concurrent use.
type GroupSize struct {
	// confirmed is 0 while the size is unknown. It is written under mutex.
	confirmed atomic.Int64

	mutex sync.Mutex
	// configured is 0 if any size is allowed. setting is its name in errors.
	configured  int
	setting     string
	isCertified bool
}

func newGroupSize(certified int) *GroupSize {
	s := &GroupSize{isCertified: certified > 0}
	s.confirmed.Store(int64(certified))
	return s
}

// GetReplicas returns the group size, or 0 while it is not confirmed.
func (s *GroupSize) GetReplicas() int { return int(s.confirmed.Load()) }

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

// CheckReported checks the size in a lookup reply of node. After an error the reply must not be used.
func (s *GroupSize) CheckReported(node topology.NodeID, replicas int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkReplicas(replicas, node.String()+" reports"); err != nil || s.isCertified {
		return err
	}
	if replicas != uncertifiedReplicas {
		return fmt.Errorf("%s reports groups of %d, but %w", node, replicas, outcome.ErrUncertifiedReplicas)
	}
	s.confirmed.Store(uncertifiedReplicas)
	return nil
}

// checkReplicas compares replicas with the certified size or, without one, with the configured size.
func (s *GroupSize) checkReplicas(replicas int, source string) error {
	switch {
	case s.isCertified && replicas != s.GetReplicas():
		return fmt.Errorf("%s groups of %d, but another node's certificate states %d", source, replicas, s.GetReplicas())
	case replicas != cmp.Or(s.configured, replicas):
		return fmt.Errorf("%w: %s is %d, but %s groups of %d; correct or remove that setting", outcome.ErrRejected, s.setting, s.configured, source, replicas)
	}
	return nil
}
