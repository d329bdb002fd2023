package directory

import (
	"cmp"
	"fmt"
	"slices"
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
	// confirmed is the initial size, or 0 while that is unknown. It is written under mutex.
	confirmed atomic.Int64
	// hasAddedOwner never becomes false again. A false report of it could only make calls hold: four of
	// six votes include three of the initial five, so the collector then counts the votes of both sizes.
	hasAddedOwner atomic.Bool

	mutex sync.Mutex
	// configured is 0 if any size is allowed. setting is its name in errors.
	configured  int
	setting     string
	isCertified bool
	// growthReporters have voted as one of six while hasAddedOwner was false.
	growthReporters []topology.NodeID
}

func newGroupSize(certified int) *GroupSize {
	s := &GroupSize{isCertified: certified > 0}
	s.confirmed.Store(int64(certified))
	return s
}

func (s *GroupSize) getInitialReplicas() int { return int(s.confirmed.Load()) }

func (s *GroupSize) getLayout() topology.Layout {
	if s.hasAddedOwner.Load() {
		return topology.GrownLayout
	}
	return topology.Layout{Replicas: s.getInitialReplicas()}
}

// AddGrowthReport notes that node has voted with an added owner. A majority of five such nodes
// confirms the growth, so fewer liars cannot take a spare owner from a group that has not grown.
func (s *GroupSize) AddGrowthReport(node topology.NodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if layout := s.getLayout(); layout.Replicas == topology.GrowableReplicas && !slices.Contains(s.growthReporters, node) {
		s.growthReporters = append(s.growthReporters, node)
		s.hasAddedOwner.Store(len(s.growthReporters) >= layout.Majority())
	}
}

// RequireReplicas makes any size but configured an error that names setting. 0 allows any size, and a mesh that has grown has both 5 and 6.
func (s *GroupSize) RequireReplicas(configured int, setting string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.configured, s.setting = configured, setting
}

// AddCertified records the layout that the verified TLS certificate of node states, which is zero
// if it states none. After an error the driver must close the connection without sending.
func (s *GroupSize) AddCertified(node topology.NodeID, layout topology.Layout) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	replicas := layout.CountInitialOwners()
	if replicas == 0 {
		return nil
	}
	if layout.HasAddedOwner && s.configured == layout.Replicas {
		s.configured = replicas
	}
	if err := s.checkReplicas(replicas, "the certificate of "+node.String()+" states"); err != nil {
		return err
	}
	s.adoptLayout(layout)
	return nil
}

// adoptLayout needs mutex.
func (s *GroupSize) adoptLayout(layout topology.Layout) {
	s.isCertified = true
	if layout.HasAddedOwner {
		s.hasAddedOwner.Store(true)
	}
	s.confirmed.Store(int64(layout.CountInitialOwners()))
}

// ConfirmGrowth takes the growth from a source that no other node controls: the client's own certificate, or a verifier's address book.
// Node certificates from before the growth stay valid, so until then three liars could pass for a majority of five.
func (s *GroupSize) ConfirmGrowth() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.configured == topology.GrownLayout.Replicas {
		s.configured = topology.GrowableReplicas
	}
	s.adoptLayout(topology.GrownLayout)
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
	case s.isCertified && replicas != s.getInitialReplicas():
		return fmt.Errorf("%s groups of %d, but another node's certificate states %d", source, replicas, s.getInitialReplicas())
	case replicas != cmp.Or(s.configured, replicas):
		return fmt.Errorf("%w: %s is %d, but %s groups of %d; correct or remove that setting", outcome.ErrRejected, s.setting, s.configured, source, replicas)
	}
	return nil
}
