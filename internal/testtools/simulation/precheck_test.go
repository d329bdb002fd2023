package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/precheck"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

func forgeSubmission(s submission) submission {
	s.valid, s.forged = 0, s.valid
	return s
}

// loadStored returns the durable value of key at n, without authenticating it.
func (s *scenario) loadStored(n *node, key certificate.Key) *record.Stored {
	stored := new(record.Stored)
	if found := n.current.findRecord(storage.Key{Space: s.checker.findEpoch(key).ID, Round: key.Round}); found != nil {
		requireDecoded(found.value, codec.Decode(found.value, stored))
	}
	return stored
}

// dateEpoch has every reachable owner verify a certificate, after which it may skip checks.
func (s *scenario) dateEpoch() {
	dating := certificateX
	dating.key.Round, dating.valid = 5000, selectSigners(1, 11)
	s.requireReason(s.addPrecheckingService().submit(s.moveToUnusedRound(dating)), certificate.ReasonQuorumMet)
	s.runFor(shortWait)
}

// submitPrecheckedAt has only owners see submitted as prechecked, from a new identity.
func (s *scenario) submitPrecheckedAt(submitted submission, owners ...*node) {
	client := s.addServiceWithoutLookups(s.layout.Replicas)
	client.precheckState, client.identity = precheckState{meshName, true}, fmt.Sprintf("forger-%d", len(s.services))
	client.addCut(cut{nodes: slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(owners, n) })})
	s.waitForResult(client.submitOnceToFirstGroup(submitted))
	s.runFor(shortWait)
	client.resetConnections()
}

// storeUnverifiedAt repeats submitted where a sample has caught it, or where a new interval has begun.
func (s *scenario) storeUnverifiedAt(submitted submission, owners ...*node) {
	for range 10 {
		s.dateEpoch()
		s.submitPrecheckedAt(submitted, owners...)
		owners = slices.DeleteFunc(slices.Clone(owners), func(n *node) bool { return !s.loadStored(n, submitted.key).IsEmpty() })
		if len(owners) == 0 {
			return
		}
	}
	reportViolation("progress", "%s has not stored %s", owners[0].id, submitted)
}

func (s *scenario) countUncheckedVotes() (count uint64) {
	for _, n := range s.nodes {
		count += n.getProcess().verifier.Auditor.GetStats().UncheckedVoteCount
	}
	return count
}

// listSubmitFuncs returns each way in which an honest caller can ask for a verdict.
func listSubmitFuncs() map[string]func(*scenario, submission) *call {
	return map[string]func(*scenario, submission) *call{
		"prechecked": func(s *scenario, c submission) *call { return s.addPrecheckingService().submitOnce(c) },
		"direct":     func(s *scenario, c submission) *call { return s.addService(serviceConfig{}).submitOnce(c) },
		"receipt": func(s *scenario, c submission) *call {
			return s.addService(serviceConfig{asksForReceipts: true}).submitOnce(c)
		},
		"coordinated": func(s *scenario, c submission) *call { return s.nodes[0].getProcess().submit(c) },
	}
}

func TestOwnersCheckFewPrecheckedCertificatesAndCopyNone(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		const certificateCount = 50
		client, fetchCount, submitted := s.addPrecheckingService(), 0, certificateX
		intervals := s.listIntervals()
		s.dateEpoch()
		s.runFor(longWait)
		s.network.onSend = func(p *packet) {
			if hasType[*wire.Fetch](p) {
				fetchCount++
			}
		}
		for range certificateCount {
			submitted = s.moveToUnusedRound(submitted)
			s.requireReason(client.submit(submitted), certificate.ReasonQuorumMet)
			s.requireReason(client.submit(submitted), certificate.ReasonQuorumMet)
		}
		s.runFor(2 * longWait)
		if count := s.countUncheckedVotes(); count < 2*certificateCount*6*9/10 {
			reportViolation("progress", "%d of %d votes needed no check, expected over 90%%", count, 2*certificateCount*6)
		}
		if fetchCount > 0 && slices.Equal(intervals, s.listIntervals()) {
			reportViolation("progress", "the owners sent %d fetches, expected equal fingerprints", fetchCount)
		}
	})
}

func TestRecheckOfAVerifiedRecordNeedsNoSignatureCheck(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		const recheckCount = 20
		countChecks := func() (count int) {
			for _, n := range s.nodes {
				count += n.signatureCheckCount
			}
			return count
		}
		s.requireReason(s.addService(serviceConfig{}).submit(certificateX), certificate.ReasonQuorumMet)
		intervals := s.listIntervals()
		s.dateEpoch()
		client, initialCount := s.addPrecheckingService(), countChecks()
		for range recheckCount {
			s.requireReason(client.submit(certificateX), certificate.ReasonQuorumMet)
		}
		s.runFor(shortWait)
		if count, limit := countChecks()-initialCount, recheckCount*6*7/4; count > limit && slices.Equal(intervals, s.listIntervals()) {
			reportViolation("progress", "the owners checked %d signatures, expected only samples, and at most %d", count, limit)
		}
	})
}

func TestVerifiedRecordVouchesOnlyForItsOwnStatements(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		s.requireReason(s.addService(serviceConfig{}).submit(certificateX), certificate.ReasonQuorumMet)
		s.dateEpoch()
		extended := certificateX
		extended.forged = selectSigners(8, 11)
		s.submitPrecheckedAt(extended, s.nodes...)
		for _, n := range s.nodes {
			if count := s.loadStored(n, certificateX.key).Record.Sets[0].Members.Count(); count != 7 {
				reportViolation("P9", "%s has %d statements, expected the 7 valid ones", n.id, count)
			}
		}
	})
}

// After the seal, the repeated forgery is no endorsement, and its bytes equal those of the stored one.
func TestUnverifiedRecordVouchesForNoStatement(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		forgery := forgeSubmission(certificateX)
		s.storeUnverifiedAt(forgery, s.nodes...)
		s.applyUpdate(buildSealUpdate(scenarioKey.Round))
		s.runFor(shortWait)
		s.submitPrecheckedAt(forgery, s.nodes...)
		for _, n := range s.nodes {
			if stored := s.loadStored(n, scenarioKey); !stored.IsUnverified && len(stored.Record.Sets) > 0 {
				reportViolation("authentic statements", "%s has stored a forgery as verified", n.id)
			}
		}
	})
}

// listIntervals returns the precheck.DatingInterval that each node's clock is in.
func (s *scenario) listIntervals() (intervals []int64) {
	for _, n := range s.nodes {
		intervals = append(intervals, n.getProcess().getTime().Truncate(precheck.DatingInterval).Unix())
	}
	return intervals
}

func TestConflictWithAnUnverifiedRecordIsRefusedAndBecomesEvidence(t *testing.T) {
	for name, submit := range listSubmitFuncs() {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 6, 1, func(s *scenario) {
				s.dateEpoch()
				s.requireReason(s.addPrecheckingService().submit(certificateX), certificate.ReasonQuorumMet)
				s.runFor(shortWait)
				refusal := s.requireReason(submit(s, certificateY), certificate.ReasonBelowThreshold)
				if !slices.Equal(refusal.PossiblyAcceptedDigests, []certificate.Digest{certificateX.digest}) {
					reportViolation("possiblyAcceptedDigests", "the refusal lists %x, expected the first digest", refusal.PossiblyAcceptedDigests)
				}
				s.expectQuarantined(certificateX.valid & certificateY.valid)
			})
		})
	}
}

func TestCertificateWhoseKeyAForgeryHasTakenIsAcceptedAtOnce(t *testing.T) {
	partlyForged := certificateY
	partlyForged.valid, partlyForged.forged = selectSigners(8, 11), selectSigners(5, 7)
	for forgeryName, forgery := range map[string]submission{
		"other digest": forgeSubmission(certificateY), "same digest": forgeSubmission(certificateX), "partly forged": partlyForged,
	} {
		for name, submit := range listSubmitFuncs() {
			t.Run(forgeryName+"/"+name, func(t *testing.T) {
				runScenarioSeeds(t, 6, 1, 1, func(s *scenario) {
					s.storeUnverifiedAt(forgery, s.nodes...)
					start := s.now
					s.requireReason(submit(s, certificateX), certificate.ReasonQuorumMet)
					if s.now-start > 2*shortWait {
						reportViolation("progress", "the acceptance took %v, expected no wait for evidence", s.now-start)
					}
					s.requireMarkEverywhere(certificateX, true)
					s.expectQuarantined(0)
				})
			})
		}
	}
}

func TestForgeryForAnAcceptedKeyChangesNothing(t *testing.T) {
	for name, forgery := range map[string]submission{"other digest": forgeSubmission(certificateY), "same digest": forgeSubmission(certificateX)} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 6, 1, func(s *scenario) {
				s.storeUnverifiedAt(certificateX, s.nodes...)
				s.expectVerdict(s.addForger().submitOnce(forgery), certificate.VerdictRefuse)
				s.requireMarkEverywhere(certificateX, true)
				s.expectQuarantined(0)
			})
		})
	}
}

// The checker requires that every listed digest was endorsed with authentic signatures.
func TestForgedRecordIsNeitherListedNorRead(t *testing.T) {
	for name, submit := range listSubmitFuncs() {
		t.Run(name, func(t *testing.T) {
			runScenarioSeeds(t, 6, 1, 1, func(s *scenario) {
				s.storeUnverifiedAt(forgeSubmission(certificateY), s.nodes...)
				p, isRead := s.nodes[0].getProcess(), false
				p.runEvent(func() {
					p.verifier.Coordinator.Reader.ReadRecord(scenarioKey, func(view *coordinator.RecordView, err error) {
						isRead = err == nil && len(view.Marks)+len(view.Sets) == 0
					})
				})
				if s.runFor(longWait); !isRead {
					reportViolation("majority reads", "the read of a forged record did not return an empty one")
				}
				s.requireReason(submit(s, submission{key: scenarioKey, digest: certificateY.digest, valid: selectSigners(1, 1)}), certificate.ReasonBelowThreshold)
			})
		})
	}
}

func TestForgeryGetsNoReceipt(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		forger := s.addForger()
		forger.asksForReceipts = true
		s.dateEpoch()
		s.requireReason(forger.submitOnce(forgeSubmission(certificateX)), certificate.ReasonBelowThreshold)
		s.storeUnverifiedAt(forgeSubmission(certificateX), s.nodes...)
		forger.identity = "another forger"
		s.requireReason(forger.submitOnce(forgeSubmission(certificateX)), certificate.ReasonBelowThreshold)
	})
}

func TestForgeryThatWouldBeRefusedIsNotStored(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		s.applyUpdate(buildSealUpdate(scenarioKey.Round))
		s.dateEpoch()
		s.submitPrecheckedAt(forgeSubmission(certificateX), s.nodes...)
		partial := s.moveToUnusedRound(submission{key: scenarioKey, forged: selectSigners(1, 6)})
		s.submitPrecheckedAt(partial, s.nodes...)
		for _, n := range s.nodes {
			if !s.loadStored(n, scenarioKey).IsEmpty() || !s.loadStored(n, partial.key).IsEmpty() {
				reportViolation("authentic statements", "%s has stored a refused forgery", n.id)
			}
		}
	})
}

// A lying verifier can give an honest client the name of another mesh, in which the same signers have signed the certificate.
func TestPrecheckForAnotherMeshIsIgnored(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		s.dateEpoch()
		deceived := s.addForger()
		deceived.precheckedMesh = "staging"
		s.requireReason(deceived.submitOnce(forgeSubmission(certificateX)), certificate.ReasonBelowThreshold)
		if count := s.nodes[0].getProcess().verifier.Auditor.GetStats().ForgerCount; count != 0 {
			reportViolation("progress", "an owner counts %d forgers, expected 0", count)
		}
	})
}

func TestForgeriesOnNewRoundsStopBeingStored(t *testing.T) {
	runScenarioSeeds(t, 3, 1, 1, func(s *scenario) {
		const maxForgeryCount = 25 * precheck.SampleDivisor // reached with a probability of 10^-11 per owner
		// A restart draws a new clock, which must not be precheck.ForgerDuration ahead of this one.
		restarted := s.nodes[0].getProcess()
		restarted.clockBase = restarted.clockBase.Add(maxClockOffset)
		forger, forgery := s.addForger(), forgeSubmission(certificateX)
		s.dateEpoch()
		isCaught := func(n *node) bool { return n.getProcess().verifier.Auditor.IsForger(forger.identity) }
		for count := uint64(0); s.countOwners(0, isCaught) < len(s.nodes); count++ {
			if count == maxForgeryCount {
				reportViolation("disk space", "an owner has not caught the sender of %d forgeries", maxForgeryCount)
			}
			forgery.key.Round = 2000 + count
			forger.submitOnce(forgery)
			s.runFor(shortWait / 3)
		}
		s.runFor(longWait)
		s.nodes[0].restartProcess()
		if s.waitForRecovery(s.nodes[0]); !isCaught(s.nodes[0]) {
			reportViolation("disk space", "a restart has cleared the forger")
		}
		s.dateEpoch()
		uncheckedCount := s.countUncheckedVotes()
		s.waitForResult(forger.submit(forgeSubmission(certificateX)))
		s.requireReason(forger.submit(certificateX), certificate.ReasonQuorumMet)
		if s.countUncheckedVotes() != uncheckedCount {
			reportViolation("disk space", "an owner has skipped the check for a forger")
		}
	})
}

// The forgery differs from the acceptance in its signature bytes only. An endorser loses its disk, and copies the forgery first.
func TestForgeryHidesNoAcceptanceFromACopy(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		refilled := s.nodes[2]
		s.dropPackets(hasType[*wire.FetchReply], func(p *packet) bool { return !matchReceiver(refilled)(p) })
		copies := s.dropPackets(hasType[*wire.FetchReply])
		s.storeUnverifiedAt(forgeSubmission(certificateX), s.nodes[3:]...)
		s.storeUnverifiedAt(certificateX, s.nodes[:3]...)
		laterCopies := s.dropPackets(hasType[*wire.ScanReply], matchSender(s.nodes[:2]...), matchReceiver(refilled))
		refilled.restartFrom(emptyImage)
		s.network.removeFilter(copies)
		s.runFor(longWait)
		s.network.removeFilter(laterCopies)
		s.waitForRecovery(refilled)
		s.requireMarkEverywhere(certificateX, true)
	})
}

func TestDifferentForgeriesAtDifferentOwnersCauseNoEvidenceAndNoEndlessCopy(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		copies := s.dropPackets(hasType[*wire.FetchReply])
		s.storeUnverifiedAt(forgeSubmission(certificateX), s.nodes[:2]...)
		s.storeUnverifiedAt(forgeSubmission(certificateY), s.nodes[2:4]...)
		s.network.removeFilter(copies)
		s.requireMarkEverywhere(certificateX, false)
		s.expectQuarantined(0)
	})
}

// An endorser returns to an image with a forgery whose signers overlap the acceptance's. Its recovery first copies a re-check of that forgery.
func TestForgeryInAnImageVoidsNoAcceptance(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		forgery, restored := forgeSubmission(certificateY), s.nodes[2]
		s.storeUnverifiedAt(forgery, s.nodes...)
		s.runFor(2 * longWait)
		s.dropPackets(hasType[*wire.Report], matchSender(restored))
		s.dropPackets(hasType[*wire.FetchReply], matchReceiver(s.nodes[3:]...))
		backup := s.listCurrentDisks()[2]
		s.endorseAt(certificateX, s.nodes[:3]...)
		s.dateEpoch()
		s.submitPrecheckedAt(forgery, s.nodes[3:]...)
		s.applyAtFirstOwner(buildSealUpdate(scenarioKey.Round))
		laterCopies := s.dropPackets(hasType[*wire.ScanReply], matchSender(s.nodes[:2]...), matchReceiver(restored))
		restored.restartFrom(backup)
		s.runFor(shortWait)
		s.network.removeFilter(laterCopies)
		s.waitForRecovery(restored)
		s.requireMarkEverywhere(certificateX, true)
	})
}

func TestForgedOrphanDoesNotDiscardASalvagedStore(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.applyUpdate(buildScenarioEpoch(2))
		registration, n := s.checker.log.FindRegistration(s.checker.log.EpochCount()-1), s.nodes[2]
		valid, forgery := certificateX, forgeSubmission(certificateX)
		valid.key.Epoch, forgery.key.Epoch, forgery.key.Round = 2, 2, scenarioKey.Round+1
		s.waitUntilSettled()
		s.submitPrecheckedAt(valid, s.nodes...)
		s.storeUnverifiedAt(forgery, s.nodes...)
		n.crash()
		validKey := storage.Key{Space: s.checker.findEpoch(valid.key).ID, Round: valid.key.Round}
		n.restartFrom(removeSnapshot(n.current.loseEntry(registration).removeRecords(func(key storage.Key) bool { return key == validKey })))
		process := n.getProcess()
		if s.waitForRecovery(n); n.getProcess() != process {
			reportViolation("progress", "%s has discarded its store because of a forged record", n.id)
		}
	})
}

func TestEveryOwnerHasAVerifiedMarkOfEachMinute(t *testing.T) {
	runScenarioSeeds(t, 5, 1, 1, func(s *scenario) {
		client, submitted := s.addPrecheckingService(), certificateX
		for range 2 {
			submitted = s.moveToUnusedRound(submitted)
			s.requireReason(client.submit(submitted), certificate.ReasonQuorumMet)
			s.runFor(precheck.DatingInterval)
			for _, n := range s.nodes {
				if stored := s.loadStored(n, submitted.key); stored.IsUnverified || stored.IsEmpty() {
					reportViolation("retention", "%s has no verified record of the first certificate of an interval", n.id)
				}
			}
		}
	})
}

// Retention counts an unverified record as a use of its epoch.
func TestForgeryIsNoUseOfAnEpochWithoutARecentAcceptance(t *testing.T) {
	runScenarioSeeds(t, 5, 1, 1, func(s *scenario) {
		s.dateEpoch()
		s.runFor(precheck.DatingInterval)
		forgery := forgeSubmission(certificateX)
		for range 3 {
			forgery = s.moveToUnusedRound(forgery)
			s.submitPrecheckedAt(forgery, s.nodes...)
			for _, n := range s.nodes {
				if !s.loadStored(n, forgery.key).IsEmpty() {
					reportViolation("retention", "%s has stored %s a minute after the epoch's last acceptance", n.id, forgery)
				}
			}
		}
	})
}

func TestOwnerTakesAPeersVerifiedRecordInPlaceOfItsUnverifiedOne(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		copies := s.dropPackets(hasType[*wire.FetchReply])
		s.storeUnverifiedAt(certificateX, s.nodes[:3]...)
		s.endorseAt(certificateX, s.nodes[3:]...)
		s.network.removeFilter(copies)
		s.requireMarkEverywhere(certificateX, true)
		if s.countOwners(0, func(n *node) bool { return s.loadStored(n, scenarioKey).IsUnverified }) > 0 {
			reportViolation("retention", "an owner has kept its unverified record")
		}
	})
}
