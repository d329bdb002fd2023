package simulation

import (
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// readMarks returns the marks of scenarioKey that a read at owner finds.
func (s *scenario) readMarks(owner *node) (marks []record.Mark) {
	p := owner.getProcess()
	p.runEvent(func() {
		p.verifier.Coordinator.Reader.ReadRecord(scenarioKey, func(view *coordinator.RecordView, err error) {
			if err == nil {
				marks = view.Marks
			}
		})
	})
	s.runFor(coordinator.RequestTimeout)
	if len(marks) != 1 {
		reportViolation("reads", "a read at %s found the marks %+v, expected one", owner.id, marks)
	}
	return marks
}

// Each simulated process has its own clock offset, so the owners' marks differ.
func TestEveryReadShowsTheSameMark(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		owners := s.getKeyOwners()
		s.expectVerdict(owners[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		s.runFor(longWait)
		expected := s.readMarks(owners[0])
		for _, owner := range owners {
			s.expectVerdict(owner.getProcess().submit(certificateX), certificate.VerdictAccept)
			if actual := s.readMarks(owner); !slices.Equal(actual, expected) {
				reportViolation("reads", "a read at %s found %+v, expected %+v", owner.id, actual, expected)
			}
		}
		owners[3].crash()
		owners[4].crash()
		s.readMarks(owners[0])
	})
}

func TestMarkOfAReadOutlivesItsOwner(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.decideAll(certificateX)
		s.runFor(longWait)
		expected := s.readMarks(s.nodes[0])
		for index, n := range s.nodes {
			n.crash()
			if actual := s.readMarks(s.nodes[(index+1)%len(s.nodes)]); !slices.Equal(actual, expected) {
				reportViolation("reads", "a read without %s found %+v, expected %+v", n.id, actual, expected)
			}
			n.restartFrom(emptyImage)
			s.waitUntilSettled()
		}
	})
}

func TestReadCountsNoOwnerThatLacksTheMark(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		copies := s.dropPackets(hasType[*wire.FetchReply])
		keyFetches := s.dropPackets(hasType[*wire.ReadReply], matchReceiver(s.nodes[3:]...))
		s.endorseAt(certificateX, s.nodes[:3]...)
		s.isolateNodes(s.nodes[:2]...)
		p := s.nodes[2].getProcess()
		p.runEvent(func() {
			p.verifier.Coordinator.Reader.ReadRecord(scenarioKey, func(_ *coordinator.RecordView, err error) {
				if err == nil {
					reportViolation("reads", "a read returned a stamp that only one owner can have saved")
				}
			})
		})
		s.runFor(2 * coordinator.RequestTimeout)
		s.network.removeFilter(copies)
		s.network.removeFilter(keyFetches)
		s.runFor(10 * longWait)
		s.readMarks(s.nodes[2])
	})
}

func TestReadDoesNotWaitForAntiEntropy(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.dropPackets(hasType[*wire.FetchReply])
		s.endorseAt(certificateX, s.nodes[:3]...)
		partition := s.isolateNodes(s.nodes[:2]...)
		expected := s.readMarks(s.nodes[3])
		s.network.removeFilter(partition)
		s.isolateNodes(s.nodes[1:3]...)
		if actual := s.readMarks(s.nodes[4]); actual[0].UnixMilli > expected[0].UnixMilli {
			reportViolation("reads", "a second read found %+v, expected no later stamp than in %+v", actual, expected)
		}
	})
}

func TestPeekAsksNoOwnerToWrite(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.decideAll(certificateX)
		s.runFor(longWait)
		s.dropPackets(func(p *packet) bool {
			if read, isRead := p.message.(*wire.Read); isRead && len(read.Reported) > 0 {
				reportViolation("reads", "a peek asked an owner to save the stamps %+v", read.Reported)
			}
			return false
		})
		markCount, p := 0, s.nodes[0].getProcess()
		p.runEvent(func() {
			p.verifier.Coordinator.Reader.PeekRecord(scenarioKey, func(view *coordinator.RecordView, err error) {
				if err == nil {
					markCount = len(view.Marks)
				}
			})
		})
		s.runFor(coordinator.RequestTimeout)
		if markCount != 1 {
			reportViolation("reads", "a peek found %d marks, expected one", markCount)
		}
	})
}
