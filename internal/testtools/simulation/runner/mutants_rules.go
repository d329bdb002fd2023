package main

// These mutants each lack a part of a rule in docs/recovery.md. mutants_ballots.go has those of rule 5.
func init() {
	const counts, topology = "model/quorum/trust.go", "model/topology/topology.go"
	const run, disk, trust = "protocol/recovery/run.go", "protocol/recovery/disk.go", "protocol/recovery/trust.go"
	const ownDisk, diskTrust = "protocol/recovery/owndisk.go", "protocol/recovery/disktrust.go"
	const reserve, count = "protocol/recovery/reserve.go", "protocol/recovery/peerset/count.go"
	const disruption, groups, query = "protocol/recovery/disruption.go", "protocol/recovery/witness/groups.go", "protocol/recovery/witness/query.go"
	mutants = append(mutants,
		mutant{"rule 1: a quorum of three in a group of six", []edit{
			{topology, "Majority() int { return l.Replicas/2 + 1", "Majority() int { if l.Replicas == 6 { return 3 }; return l.Replicas/2 + 1"},
		}},

		mutant{"rule 2: one trusted owner too few", []edit{{counts, "s.TrustedCount >= majority ||", "s.TrustedCount >= max(layout.Replicas/2, 1) ||"}}},
		mutant{"rule 2: three trusted owners of four", []edit{{counts, "s.OriginalCount > majority", "s.OriginalCount >= majority"}}},
		mutant{"rule 2: two trusted owners of five", []edit{{counts, "s.TrustedCount >= layout.BlockingCount()", "s.TrustedCount >= max(layout.BlockingCount()-1, 1)"}}},
		mutant{"rule 2: no wait for further owners", []edit{{run, "missing&^a.absent == 0 && ", "true || missing&^a.absent == 0 && "}}},
		mutant{"rule 2: a reservation that is not durable", []edit{{reserve, "r.host.SendWhenDurable(getAddressedPeer", "r.host.Send(getAddressedPeer"}}},
		mutant{"rule 2: a fence that is not durable", []edit{{reserve, "h.SendWhenDurable(from, reply)", "h.Send(from, reply)"}}},
		mutant{"rule 2: fences that a recovery does not copy", []edit{{ownDisk, "s.Fenced.Join(&other.Fenced)", ""}}},
		mutant{"rule 2: an incarnation that is sent before it is stored", []edit{{ownDisk, "d.savedEnd = d.host.Store.GetEnd()", ""}}},
		mutant{"rule 2: a replaced owner counts toward the five", []edit{{counts, "trust != Replaced && trust != New", "true"}}},
		mutant{"rule 2: an owner without a journal is not replaced", []edit{{disk, "s.IsReplaced = true", ""}}},
		mutant{"rule 2: a foreign fence replaces no owner", []edit{{count, "return fence > progress.Incarnation && ", "return false && "}}},
		mutant{"rule 2: only a fence above the owner's incarnation is foreign", []edit{
			{count, "!slices.Contains(started, fence)", "fence > slices.Max(append(slices.Clone(started), 0))"},
		}},
		mutant{"rule 2: an owner does not store that it is replaced", []edit{{reserve, "; peerset.IsForeignFence(", "; false && peerset.IsForeignFence("}}},
		mutant{"rule 2: an owner that missed a restore is not replaced", []edit{{trust, "r.disk.hasMissedRestore() && !r.disk.IsNew()", "false"}}},
		mutant{"rule 2: distrust that a restart ends", []edit{{disk, "s.joinInterimStates(h)", "s.joinInterimStates(h); s.distrust = distrust{}"}}},
		mutant{"rule 2: no recovery after a pause", []edit{{disruption, "\t\tr.recoverAfterDisruption()\n", ""}}},
		mutant{"rule 2: no read of the journal after a pause", []edit{{disruption, "hasLaterFrame, err = h.Machine.HasLaterFrame()", ""}}},

		mutant{"rule 3: a mismatching journal is ignored", []edit{{disk, "case anchor.State == host.AnchorMismatched:", "case false:"}}},
		mutant{"rule 3: a missing journal is ignored", []edit{{disk, "host.AnchorMissing && !isNew", "host.AnchorMissing && !isNew && false"}}},
		mutant{"rule 3: an earlier journal outlasts the recovery", []edit{{ownDisk, "err = h.Machine.ReleaseAnchor()", ""}}},
		mutant{"rule 3: fences of another data directory are lost", []edit{{disk, "s.Fenced.Join(&interim.Fenced)", ""}}},
		mutant{"rule 3: an earlier release's anchor.bin is ignored", []edit{{disk, "disk.upgradeState(h, anchor.EarlierProgress)", "disk.upgradeState(h, nil)"}}},

		mutant{"rule 4: an undeclared anchor is trusted", []edit{{diskTrust, "case s.NeedsStatement || !d.host.Machine.GetAnchor().IsDeclared:", "case false:"}}},
		mutant{"rule 4: a declaration covers the time before it", []edit{{disk, " || !s.WasDeclared", ""}}},
		mutant{"rule 4: a statement for any boot ID", []edit{{trust, "statement.Group != h.Group || !slices", "statement.Group != h.Group && !slices"}}},
		mutant{"rule 4: a statement outlasts a pause", []edit{{diskTrust, "d.isVouched = false", ""}}},
		mutant{"rule 4: a statement overrides a stale disk", []edit{{diskTrust, "case s.IsReplaced:", "case d.isVouched:\nreturn quorum.Trusted\ncase s.IsReplaced:"}}},
		mutant{"rule 4: a statement vouches for a new disk", []edit{{trust, "case !r.disk.IsNew():", "default:"}}},
		mutant{"rule 4: a first start without every owner", []edit{
			{run, " || a.peers.GetReserved() != a.host.GetOtherOwners() {", " {"},
			{"protocol/recovery/peerset/firststart.go", "peers&agreeing != h.GetOtherOwners()", "peers&^agreeing != 0"},
		}},
		mutant{"rule 4: a first start despite an epoch", []edit{{run, " || a.query.HasHistory() ||", " ||"}}},
		mutant{"rule 4: a first start that asks only the next group", []edit{{groups, "{topology.RegistryGroup, witnessGroup}", "{witnessGroup}"}}},
		mutant{"rule 4: a first start on the answers of stale disks", []edit{{query, "(answers.intact|answers.unused).Count()", "answers.all.Count()"}}},
		mutant{"rule 4: a first start on the answers of unvouched disks", []edit{
			{"protocol/recovery/reports.go", "!h.Active && r.disk.GetTrust()", "r.IsKnownStale() || false && r.disk.GetTrust()"},
		}},
		mutant{"rule 4: a first start on the answers of new witnesses", []edit{{query, "answers.intact.Count()", "answers.all.Count()"}}},

		mutant{"rule 6: a copied journal is trusted", []edit{{disk, "anchor.State == host.AnchorCopied || ", ""}}},
		mutant{"rule 6: no wait for the witnesses", []edit{{run, "!needsWitnesses || a.hasAwaitedWitnesses", "true || a.hasAwaitedWitnesses"}}},
		mutant{"rule 6: late reports are ignored", []edit{{trust, "case h.Active && r.reports.HasLostReport(", "case false && r.reports.HasLostReport("}}},
		mutant{"rule 6: no reports to the previous group", []edit{{groups, "group != witnessGroup", "group != witnessGroup && false"}}},
		mutant{"rule 6: no query to a group that only the address book has", []edit{{query, "groups = append(groups, next)", ""}}},
	)
	progressMutants = append(progressMutants,
		mutant{"rule 2: a recovery needs a trusted majority", []edit{{counts, "s.TrustedCount >= layout.BlockingCount() &&", "false &&"}}},
		mutant{"rule 2: a recovery waits for every owner", []edit{{run, "if h.IsDue(deadline) {", "if h.IsDue(deadline) && !a.peers.IsColdStart() {"}}},
		mutant{"rule 2: a disk keeps only its last incarnation", []edit{{ownDisk, "appendStarted(s.Started, ", "appendStarted(nil, "}}},
		mutant{"rule 2: a recovery ignores a higher reservation", []edit{{ownDisk, "s.Reserved.Join(&other.Reserved)", ""}}},
		mutant{"rule 2: a pause marks the disk as stale", []edit{{disruption, "r.run.followsDisruption = true", "r.disk.markStale()"}}},
		mutant{"rule 4: a declared anchor needs a statement", []edit{{diskTrust, "case s.NeedsStatement || !d", "case true || !d"}}},
		mutant{"rule 4: a first start precedes the request for a statement", []edit{{"protocol/recovery/status.go", "return a.peers.NeedsResumeForFirstStart()", "return false"}}},
		mutant{"rule 6: a cold start waits for every witness", []edit{{run, "a.hasAwaitedWitnesses || a.query", "a.query"}}},
	)
}
