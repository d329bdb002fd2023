package simulation

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// manyKeyCount is more than one scan returns.
const manyKeyCount = 1100

func (s *scenario) acceptManyKeys() {
	x := certificateX
	for range manyKeyCount / 50 {
		var last *call
		for range 50 {
			x.key.Round++
			last = s.nodes[0].getProcess().submit(x)
		}
		s.expectVerdict(last, certificate.VerdictAccept)
	}
	s.runFor(3 * longWait)
}

// importedKeyCount keys fill several batches.
const importedKeyCount = 100

func runImportScenario(t *testing.T, replicas int, script func(*scenario)) {
	runConfiguredScenario(t, meshConfig{replicas: replicas, groupCount: 1, hasImports: true}, script)
}

// acceptImportedKeys accepts X in the rounds after that of scenarioKey.
func (s *scenario) acceptImportedKeys(coordinator *node) {
	var last *call
	for index := range uint64(importedKeyCount) {
		last = coordinator.getProcess().submit(buildXAt(scenarioKey.Round + 1 + index))
	}
	s.expectVerdict(last, certificate.VerdictAccept)
	s.runFor(3 * longWait)
}

func (s *scenario) requireImportedKeys(n *node) {
	for index := range uint64(importedKeyCount) {
		if x := buildXAt(scenarioKey.Round + 1 + index); !hasMark(s.checker.loadDurableRecord(n.current, x.key), x.digest) {
			reportViolation("P5", "%s has recovered without a mark for %s", n.id, x)
		}
	}
}

// startRefill starts n on an empty disk, and makes source the first peer to fence it.
func (s *scenario) startRefill(n, source *node) {
	replies := s.holdPackets(hasType[*wire.FenceReply], matchReceiver(n), func(p *packet) bool { return p.from.node != source })
	n.restartFrom(emptyImage)
	s.waitUntilHeld(replies)
	s.releasePackets(replies)
}

// dropRangesFrom stops an import at position.
func (s *scenario) dropRangesFrom(position storage.Position) *filter {
	return s.dropPackets(func(p *packet) bool {
		read, isRead := p.message.(*wire.RangeRead)
		return isRead && read.From >= position
	})
}

// limitComparison requires from now on that the scan replies which match have fewer than importedKeyCount / 2 summaries together.
func (s *scenario) limitComparison(predicates ...predicate) {
	comparedCount := 0
	s.network.onSend = func(p *packet) {
		if reply, isReply := p.message.(*wire.ScanReply); isReply && matchAll(predicates)(p) {
			if comparedCount += len(reply.Summaries); comparedCount >= importedKeyCount/2 {
				reportViolation("progress", "%s has listed %d records for %s, expected fewer than %d", p.from, comparedCount, p.to.Node, importedKeyCount/2)
			}
		}
	}
}

func TestRefillComparesOnlyWhatItsSourceLacks(t *testing.T) {
	runImportScenario(t, 6, func(s *scenario) {
		refilled, source := s.nodes[0], s.nodes[5]
		s.acceptImportedKeys(refilled)
		s.acceptAt(s.nodes[:4]...)
		s.limitComparison(matchReceiver(refilled))
		s.startRefill(refilled, source)
		s.waitForRecovery(refilled)
		s.requireImportedKeys(refilled)
		if !hasMark(s.checker.loadDurableRecord(refilled.current, scenarioKey), certificateX.digest) {
			reportViolation("P5", "%s has recovered without the record that its source lacks", refilled.id)
		}
	})
}

func TestRefilledOwnerDoesNotCompareAPeerThatWasDown(t *testing.T) {
	runImportScenario(t, 6, func(s *scenario) {
		refilled, absent := s.nodes[0], s.nodes[5]
		s.acceptImportedKeys(refilled)
		absent.crash()
		s.startRefill(refilled, s.nodes[1])
		s.waitForRecovery(refilled)
		s.limitComparison(matchReceiver(refilled))
		refilled.restartProcess()
		absent.start()
		s.waitUntilSettled()
		s.runFor(3 * longWait)
	})
}

func TestInterruptedRefillResumes(t *testing.T) {
	for name, interrupt := range map[string]func(s *scenario){
		"target": func(s *scenario) { s.nodes[0].restartProcess() },
		"source": func(s *scenario) { s.nodes[1].restartProcess() },
		"repair of the source": func(s *scenario) {
			s.nodes[1].crash()
			s.nodes[1].restartFrom(s.nodes[1].disks[0].damageRecords(func(r *logRecord) bool { return r.Key.Round == scenarioKey.Round+importedKeyCount }))
		},
		"group": func(s *scenario) { s.crashAllNodes(); s.startAllNodes() },
	} {
		t.Run(name, func(t *testing.T) {
			runImportScenario(t, 6, func(s *scenario) {
				refilled, source := s.nodes[0], s.nodes[1]
				s.acceptImportedKeys(refilled)
				end := source.current.end
				ranges := s.dropRangesFrom(end * 3 / 4)
				s.startRefill(refilled, source)
				s.runFor(longWait / 2)
				if waitingFor := refilled.getProcess().verifier.Recovery.GetStatus().WaitingFor; !regexp.MustCompile(`imported [4-7]\d% of`).MatchString(waitingFor) {
					t.Fatalf("%s waits for %q, expected about two thirds of an import", refilled.id, waitingFor)
				}
				s.network.removeFilter(ranges)
				s.dropPackets(func(p *packet) bool {
					read, isRead := p.message.(*wire.RangeRead)
					return isRead && read.From < end/4
				})
				s.limitComparison(matchReceiver(refilled))
				interrupt(s)
				s.waitForRecovery(refilled)
				s.requireImportedKeys(refilled)
				s.network.onSend = nil
			})
		})
	}
}

func TestRefillContinuesWithoutItsSource(t *testing.T) {
	runImportScenario(t, 6, func(s *scenario) {
		refilled, source := s.nodes[0], s.nodes[1]
		s.acceptImportedKeys(refilled)
		s.dropRangesFrom(source.current.end / 2)
		s.startRefill(refilled, source)
		s.runFor(longWait / 2)
		s.isolateNodes(source)
		s.waitForRecovery(refilled)
		s.requireImportedKeys(refilled)
	})
}

// The early vote adds Y's statements to a record that the export has without them. The simulated store checks each replacement.
func TestImportKeepsEarlyVotes(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestarted=", isRestarted), func(t *testing.T) {
			runImportScenario(t, 6, func(s *scenario) {
				refilled := s.nodes[0]
				s.decideAll(certificateX)
				ranges := s.dropRangesFrom(0)
				s.startRefill(refilled, s.nodes[1])
				s.waitForEarlyVotes(refilled)
				s.requireReason(s.submitTo(submission{key: scenarioKey, digest: certificateX.digest, valid: selectSigners(1, 11)}, s.nodes[:4]...), certificate.ReasonQuorumMet)
				if isRestarted {
					refilled.restartProcess()
				}
				s.network.removeFilter(ranges)
				s.waitForRecovery(refilled)
			})
		})
	}
}

// Pruning moves the source's records behind the export, and a rollback moves them back into ranges that the import has found empty.
func TestRefillNoticesARollbackOfItsSourcesRelocation(t *testing.T) {
	for _, isImported := range []bool{false, true} {
		t.Run(fmt.Sprint("isImported=", isImported), func(t *testing.T) {
			runImportScenario(t, 6, func(s *scenario) {
				refilled, source := s.nodes[0], s.nodes[1]
				s.acceptImportedKeys(refilled)
				copies, ranges := s.stallCopies(refilled), s.dropRangesFrom(0)
				s.startRefill(refilled, source)
				backup := source.current.image
				source.getProcess().store.removePrefix(len(backup.records) * 3 / 4)
				s.network.removeFilter(ranges)
				if !isImported {
					ranges = s.dropRangesFrom(backup.end * 7 / 8)
				}
				s.runFor(longWait)
				source.restartFrom(backup)
				s.network.removeFilter(ranges)
				s.network.removeFilter(copies)
				s.waitForRecovery(refilled)
				s.requireImportedKeys(refilled)
			})
		})
	}
}

// The lagging owner's scan shows the export. A reverted source then answers its fetch, without X.
func TestFetchFromARevertedSourceCoversNoExport(t *testing.T) {
	runImportScenario(t, 6, func(s *scenario) {
		refilled, source, lagging := s.nodes[0], s.nodes[1], s.nodes[5]
		snapshot := s.takeIdleSnapshots(source)[0]
		reports := s.dropPackets(hasType[*wire.Report])
		s.dropPackets(hasType[*wire.WitnessReply], matchReceiver(source))
		partition := s.isolateNodes(lagging)
		s.expectVerdict(source.getProcess().submit(certificateX), certificate.VerdictAccept)
		s.runFor(longWait)
		s.network.removeFilter(partition)
		s.startRefill(refilled, source)
		s.waitForRecovery(refilled)
		s.dropPackets(hasType[*wire.ScanReply], matchReceiver(lagging), func(p *packet) bool { return p.from.node != source })
		fetches := s.holdPackets(hasType[*wire.Fetch], matchSender(lagging))
		s.network.removeFilter(reports)
		s.waitUntilHeld(fetches)
		snapshot.resumeProcess(resumption{})
		s.releasePackets(fetches)
		s.runFor(copyTimeoutWait)
	})
}

// The refilled owner cannot prove the mark void again, as in a restored epoch.
func TestImportRevivesNoVoidMark(t *testing.T) {
	runImportScenario(t, 5, func(s *scenario) {
		s.isolateNodes(s.nodes[3:]...)
		s.requireReason(s.nodes[0].getProcess().submit(certificateX), certificate.ReasonQuorumMet)
		s.endorseAt(certificateY, s.nodes[3:]...)
		s.requireMarkEverywhere(certificateY, false)
		s.dropPackets(hasType[*wire.Read])
		s.startRefill(s.nodes[0], s.nodes[4])
		s.waitForRecovery(s.nodes[0])
		if stored := s.checker.loadDurableRecord(s.nodes[0].current, scenarioKey); stored.FindVoidMark(certificateY.digest) == nil {
			reportViolation("possiblyAcceptedDigests", "%s has imported %+v, expected a void mark for %s", s.nodes[0].id, stored.Marks, certificateY)
		}
	})
}

func TestSalvagedOwnerCoversNoExport(t *testing.T) {
	runImportScenario(t, 6, func(s *scenario) {
		s.decideAll(certificateX)
		s.startRefill(s.nodes[0], s.nodes[1])
		s.waitForRecovery(s.nodes[0])
		s.runFor(longWait)
		salvaged := s.nodes[2].current.removeRecords(func(key storage.Key) bool { return key.Space < host.FirstMetadataSpace })
		salvaged.origin = storage.OriginSalvaged
		s.nodes[2].restartFrom(salvaged)
		s.waitForRecovery(s.nodes[2])
	})
}

// No anti-entropy has compared the refilled log, and a registry change needs all four owners.
func TestColdStartThatNeedsARefilledOwnerDoesNotCompareItsImport(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		t.Run(fmt.Sprint("isInterrupted=", isInterrupted), func(t *testing.T) {
			runImportScenario(t, 6, func(s *scenario) {
				refilled, source := s.nodes[0], s.nodes[1]
				s.acceptImportedKeys(refilled)
				s.dropPackets(hasType[*wire.Report], matchSender(refilled))
				ranges := s.dropRangesFrom(source.current.end / 2)
				s.startRefill(refilled, source)
				if s.waitForEarlyVotes(refilled); isInterrupted {
					refilled.restartProcess()
				}
				s.network.removeFilter(ranges)
				s.waitForRecovery(refilled)
				s.crashAllNodes()
				s.limitComparison(matchSender(refilled))
				for _, owner := range s.nodes[:4] {
					owner.start()
				}
				for _, owner := range s.nodes[:4] {
					s.waitForRecovery(owner)
				}
				s.proposeValue(refilled.getProcess(), "after the cold start")
				s.network.onSend = nil
			})
		})
	}
}

// Only the refilled disk keeps X, and one of its peers has never had it.
func TestPeerThatLacksARefillsSourceCopiesTheRefill(t *testing.T) {
	runImportScenario(t, 3, func(s *scenario) {
		backup := s.nodes[1].current.image
		partition := s.isolateNodes(s.nodes[2])
		s.acceptManyKeys()
		s.dropPackets(hasType[*wire.Report])
		s.network.removeFilter(partition)
		s.startRefill(s.nodes[0], s.nodes[1])
		s.waitForRecovery(s.nodes[0])
		s.nodes[1].restartFrom(backup)
		s.waitForRecovery(s.nodes[1])
	})
}

// Only the refilled disk keeps the keys. Its source has since reused their positions, and must not take them for its own.
func TestResumedSourceOfARefillCopiesTheRefill(t *testing.T) {
	runImportScenario(t, 3, func(s *scenario) {
		refilled, source, next := s.nodes[0], s.nodes[1], certificateX
		snapshot := s.takeIdleSnapshots(source)[0]
		partition := s.isolateNodes(s.nodes[2])
		s.acceptManyKeys()
		reports := s.dropPackets(hasType[*wire.Report])
		s.network.removeFilter(partition)
		s.startRefill(refilled, source)
		s.waitForRecovery(refilled)
		lostEnd, partition := source.current.end, s.isolateNodes(source)
		snapshot.resumeProcess(resumption{})
		for next.key.Round += manyKeyCount; snapshot.process.disk.end <= lostEnd; s.runFor(longWait) {
			for range 50 {
				next.key.Round++
				snapshot.process.submit(next)
			}
		}
		s.network.removeFilter(reports)
		s.dropPackets(hasType[*wire.Report], matchSender(refilled)) // The third owner must not copy the keys first.
		s.network.removeFilter(partition)
		s.waitForResumeError(snapshot.process)
		s.waitForRecovery(source)
	})
}

// Only the refilled disk keeps the keys. The third owner has copied the reverted source's log beyond the export's end, in the same start.
func TestPeerOfASilentlyRevertedSourceCopiesTheRefill(t *testing.T) {
	runImportScenario(t, 3, func(s *scenario) {
		refilled, source, third, next := s.nodes[0], s.nodes[1], s.nodes[2], buildXAt(2*importedKeyCount)
		snapshot := s.takeIdleSnapshots(source)[0]
		s.dropPackets(hasType[*wire.Report])
		partition := s.isolateNodes(third)
		s.acceptImportedKeys(refilled)
		s.network.removeFilter(partition)
		s.startRefill(refilled, source)
		s.waitForRecovery(refilled)
		lostEnd, partition := source.current.end, s.isolateNodes(source)
		for snapshot.resumeProcess(resumption{}); snapshot.process.disk.end <= lostEnd; s.runFor(shortWait) {
			next.key.Round++
			snapshot.process.submit(next)
		}
		s.runFor(3 * longWait)
		s.network.removeFilter(partition)
		scans := s.dropPackets(hasType[*wire.Scan], matchReceiver(refilled))
		third.restartProcess()
		s.runFor(longWait)
		s.network.removeFilter(scans)
		s.waitForRecovery(third)
		s.requireImportedKeys(third)
		source.restartFrom(emptyImage) // Its peers' reports no longer show the revert.
	})
}

// Y's statements are only in the refilled log, between two batches.
func TestPeerOfARefillCopiesItsEarlyVotesWithoutAComparison(t *testing.T) {
	runImportScenario(t, 3, func(s *scenario) {
		refilled, source := s.nodes[0], s.nodes[1]
		s.acceptImportedKeys(refilled)
		s.dropPackets(hasType[*wire.Report])
		ranges := s.dropRangesFrom(source.current.end / 2)
		s.startRefill(refilled, source)
		s.waitForEarlyVotes(refilled)
		s.endorseAt(certificateY, refilled)
		s.network.removeFilter(ranges)
		s.waitForRecovery(refilled)
		s.limitComparison(matchSender(refilled), matchReceiver(source))
		source.restartProcess()
		if s.waitForRecovery(source); !hasMark(s.checker.loadDurableRecord(source.current, scenarioKey), certificateY.digest) {
			reportViolation("P5", "%s has recovered without the record of a peer's early vote", source.id)
		}
	})
}
