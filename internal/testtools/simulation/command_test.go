package simulation

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
)

// schedulesPerCommandSchedule scales -schedules down, because each of these schedules writes and syncs a mesh directory.
const schedulesPerCommandSchedule = 50

// commandSchedule is a random schedule in which the production commands change the mesh.
type commandSchedule struct {
	name                    string
	groupSizes, groupCounts []int
	run                     func(*commandHost, *workload)
}

var commandSchedules = []commandSchedule{
	{"restore the mesh", []int{3, 5, 6}, []int{1, 2}, (*commandHost).runMeshRestoreCommand},
	{"restore a group", []int{3, 5, 6}, []int{2}, (*commandHost).runGroupRestoreCommand},
	{"resume", []int{3, 5, 6}, []int{1, 2}, (*commandHost).runResumeCommand},
	{"revoke and replace", []int{3, 5, 6}, []int{1, 2}, (*commandHost).runReplaceCommands},
	{"add a group", []int{3, 5, 6}, []int{1, 2}, (*commandHost).runAddCommands},
	{"grow", []int{topology.GrowableReplicas}, []int{1, 2}, (*commandHost).runGrowCommand},
	{"retire", []int{3, 6}, []int{2, 3}, (*commandHost).runRetireCommands},
}

func (s commandSchedule) runSeed(t *testing.T, seed uint64, trace io.Writer) (eventCount uint64) {
	drawShape := func(random *rand.Rand) meshConfig {
		shape := drawMeshConfig(random, drawElement(random, s.groupSizes...))
		shape.groupCount = drawElement(random, s.groupCounts...)
		return shape
	}
	return runCommandSchedule(t, seed, trace, drawShape, func(h *commandHost) {
		w := &workload{mesh: h.mesh}
		h.addServices()
		h.isOperatorEager = true
		h.waitUntilSettled()
		h.applyWithCommand(w.addCommittee().update)
		if h.drawBool(0.5) {
			w.runFaults()
		}
		if h.bound.isExceeded {
			return // Older backups are from before a restore.
		}
		s.run(h, w)
		if h.bound.isExceeded {
			return
		}
		h.waitUntilSettled()
		h.compareVerdicts(w.submissions)
		h.applyWithCommand(w.addCommittee().update)
		w.runFaults()
	})
}

func TestSchedulesWithProductionCommands(t *testing.T) {
	seedCount, trace := (*scheduleCount+schedulesPerCommandSchedule-1)/schedulesPerCommandSchedule, io.Writer(nil)
	if *isReplay {
		seedCount, trace = 1, os.Stdout
	}
	for _, s := range commandSchedules {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
				s.runSeed(t, seed, trace)
			}
		})
	}
}

// After a silent rollback of all machines no group asks for a restore, so only --all selects group 1.
func TestRestoreOfAllGroupsSealsAGroupThatLooksIntact(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+scenarioSeedCount; seed++ {
		runCommandSchedule(t, seed, nil, func(*rand.Rand) meshConfig { return meshConfig{replicas: 6, groupCount: 2} }, func(h *commandHost) {
			h.addServices()
			h.waitUntilSettled()
			h.applyWithCommand((&workload{mesh: h.mesh}).addCommittee().update)
			erased := h.acceptInJournaledEpoch(1)
			backup := h.backUpMesh()
			backup.isSilent = true
			erased = h.moveToUnusedRound(erased)
			h.decideAll(erased)
			h.rollBackMesh(backup, h.nodes...)
			h.runFor(maxOutageDuration)
			h.requireCommand("restore --all", buildRestoreCommand(restore.Options{AllGroups: true}))
			h.requireSealed(erased)
		})
	}
}

func TestSeedDeterminesEveryEventOfACommand(t *testing.T) {
	for _, s := range commandSchedules {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			// The traces differ in the hashes of the keys that the commands generate.
			var first, second bytes.Buffer
			firstCount, secondCount := s.runSeed(t, *firstSeed, &first), s.runSeed(t, *firstSeed, &second)
			if firstLines, secondLines := bytes.Count(first.Bytes(), []byte("\n")), bytes.Count(second.Bytes(), []byte("\n")); firstCount != secondCount || firstLines != secondLines {
				t.Errorf("seed %d gave %d and %d events, and traces of %d and %d lines", *firstSeed, firstCount, secondCount, firstLines, secondLines)
			}
		})
	}
}

func (h *commandHost) requireCommand(name string, run command) {
	requireSuccess(name, h.runCommand(name, 0, run))
}

// runCommandUnderFaults may interrupt the command. If it fails, its rerun must succeed once the faults have stopped.
func (h *commandHost) runCommandUnderFaults(name string, run command) {
	duration := drawElement(h.random, 20*time.Millisecond, 200*time.Millisecond, 2*time.Second)
	end := h.now + duration
	if h.drawBool(0.7) {
		startFaults(h.mesh, duration)
	}
	h.schedule(duration, h.stopFaults)
	err := h.runCommand(name, drawElement(h.random, 0, 1+h.drawDuration(duration)), run)
	h.runFor(max(end-h.now, 0))
	if err != nil {
		h.runFor(maxOutageDuration)
		h.requireCommand(name, run)
	}
}

func (h *commandHost) applyWithCommand(update *registry.Update) {
	h.requireCommand("registry apply", func(ctx context.Context, session *admin.Admin) error {
		_, err := session.Apply(ctx, update)
		return err
	})
}

// acceptInJournaledEpoch is acceptInNewEpoch with `qcmesh registry apply`.
func (h *commandHost) acceptInJournaledEpoch(group topology.GroupID) submission {
	h.restores.lastEpoch++
	definition := registry.Committee{Name: "restore", Epoch: h.restores.lastEpoch, Threshold: restoreSigners.Count(), StripeCount: h.getGroupCount()}
	h.applyWithCommand(buildCommitteeUpdate(definition, restoreSigners))
	s := submission{key: certificate.Key{Committee: definition.Name, Epoch: definition.Epoch}, valid: restoreSigners}
	for h.checker.locateKey(s.key) != group {
		s.key.Round++
	}
	h.decideAll(s)
	h.waitUntilSettled()
	return s
}

func buildRestoreCommand(options restore.Options) command {
	return func(ctx context.Context, session *admin.Admin) error {
		_, err := restore.New(membership.New(session)).Restore(ctx, options)
		return err
	}
}

// requireSealed repeats a certificate whose acceptance a rollback has erased. With another digest, an abandoned disk would quarantine its signers.
func (h *commandHost) requireSealed(erased submission) {
	h.waitUntilSettled()
	if h.checker.findEpoch(erased.key) == nil {
		reportViolation("restore", "the epoch of %s was not replayed, so it can be registered again", erased.key)
	}
	if result := h.decideAll(erased)[0].result; result.Reason != certificate.ReasonSealed || !result.HistoryIncomplete {
		reportViolation("restore", "the erased key %s got %+v, expected a sealed key with an incomplete history", erased.key, result)
	}
}

// runMeshRestoreCommand erases an acceptance in an epoch that the backup has, and one in an epoch that only the journal has.
func (h *commandHost) runMeshRestoreCommand(*workload) {
	inOldEpoch := h.acceptInJournaledEpoch(h.drawGroup())
	backup := h.backUpMesh()
	backup.keepsAnchors, backup.isSilent = h.drawBool(0.4), h.drawBool(0.5)
	inOldEpoch = h.moveToUnusedRound(inOldEpoch)
	h.decideAll(inOldEpoch)
	inNewEpoch := h.acceptInJournaledEpoch(h.drawGroup())
	abandoned := h.rollBackMesh(backup, h.nodes...)
	h.runCommandUnderFaults("restore --all", buildRestoreCommand(restore.Options{AllGroups: true}))
	h.requireSealed(inOldEpoch)
	h.requireSealed(inNewEpoch)
	h.restores.isRolledBack = false
	h.acceptInJournaledEpoch(h.drawGroup())
	h.runFor(witnessDelay)
	h.restores.abandonedDisks = abandoned
}

// runGroupRestoreCommand rolls back a majority of the last group, which the command must select by itself.
func (h *commandHost) runGroupRestoreCommand(*workload) {
	group := topology.GroupID(h.getGroupCount() - 1)
	owners := h.getOwners(group)[:drawElement(h.random, h.layout.Majority(), h.layout.Replicas)]
	var backups []image
	for _, owner := range owners {
		backups = append(backups, owner.drawBackup())
	}
	erased := h.acceptInJournaledEpoch(group)
	h.runFor(witnessDelay)
	for slot, owner := range owners {
		owner.restartFrom(backups[slot])
	}
	h.runFor(maxOutageDuration)
	h.requireCommand("restore", buildRestoreCommand(restore.Options{}))
	h.requireSealed(erased)
	h.acceptInJournaledEpoch(group)
}

// runResumeCommand restarts every node without a declared anchor, so that each group waits for a statement.
func (h *commandHost) runResumeCommand(*workload) {
	accepted := h.acceptInJournaledEpoch(h.drawGroup())
	h.runFor(witnessDelay)
	h.hasDeclaredAnchors, h.isOperatorAbsent = false, true
	for _, n := range h.nodes {
		n.restartProcess()
	}
	h.runFor(maxOutageDuration)
	if h.countVoters(topology.RegistryGroup) > 0 {
		reportViolation("P5", "an owner has recovered before the statement")
	}
	h.requireCommand("resume", func(ctx context.Context, session *admin.Admin) error {
		_, err := restore.New(membership.New(session)).Resume(ctx, nil, func(*restore.Resumption) error { return nil })
		return err
	})
	h.waitUntilSettled()
	h.decideAll(accepted) // The checker rejects a refusal.
	h.isOperatorAbsent = false
}

func confirmAnyStep(context.Context, string) error { return nil }

// runReplaceCommands revokes a node while no gossip flows and some owners of group 0 are down, and then replaces it.
func (h *commandHost) runReplaceCommands(*workload) {
	n := drawElement(h.random, h.nodes...)
	revoke := func(ctx context.Context, session *admin.Admin) error {
		_, err := membership.New(session).RevokeNode(ctx, n.id, confirmAnyStep)
		return err
	}
	gossip := h.network.dropPackets(func(*packet) bool { return true })
	n.isDown = true
	n.crash()
	for _, owner := range h.getOwners(topology.RegistryGroup)[:h.random.IntN(h.layout.Majority()+1)] {
		owner.isDown = true
		owner.crash()
	}
	h.lossRate = drawElement(h.random, 0, 0.3)
	err := h.runCommand("identity revoke", witnessDelay, revoke)
	if count := h.countOwners(topology.RegistryGroup, func(owner *node) bool {
		p := owner.findProcess(0)
		return p != nil && p.verifier.Log.Members.GetKeys(n.id).IsRevoked(n.keyGeneration)
	}); err == nil && count < h.layout.Majority() {
		reportViolation("revocation", "the revocation of %s succeeded with %d owners of group 0, expected %d", n.id, count, h.layout.Majority())
	}
	h.network.removeFilter(gossip)
	for _, other := range h.nodes {
		other.isDown = other == n
	}
	h.repairEnvironment()
	h.runFor(maxOutageDuration)
	if err != nil {
		h.requireCommand("identity revoke", revoke)
	}
	replacement := meshdirectory.Replacement{Node: n.id, Host: meshdirectory.Host{Name: drawElement(h.random, "", "127.0.0.2")}}
	h.requireCommand("topology replace", func(ctx context.Context, session *admin.Admin) error {
		plan := func(*topology.AddressBook) ([]meshdirectory.Replacement, error) {
			return []meshdirectory.Replacement{replacement}, nil
		}
		_, err := membership.New(session).ReplaceNodes(ctx, plan, confirmAnyStep)
		return err
	})
}

// runAddCommands adds and activates a group, which must then accept a certificate.
func (h *commandHost) runAddCommands(*workload) {
	added := topology.GroupID(h.getGroupCount())
	h.requireCommand("topology add", func(ctx context.Context, session *admin.Admin) error {
		_, err := membership.New(session).AddNodes(ctx, h.layout.Replicas, nil)
		return err
	})
	h.requireCommand("topology activate", func(ctx context.Context, session *admin.Admin) error {
		_, err := membership.New(session).ActivateGroups(ctx)
		return err
	})
	h.acceptInJournaledEpoch(added)
}

// runGrowCommand starts the faults and the requests once the added owners are listed, because five owners tolerate more stale disks.
func (h *commandHost) runGrowCommand(w *workload) {
	grow := func(ctx context.Context, session *admin.Admin) error {
		_, err := membership.New(session).GrowGroups(ctx, nil)
		return err
	}
	for lifetime := time.Millisecond; !h.layout.HasAddedOwner; lifetime *= 2 {
		_ = h.runCommand("topology grow", lifetime, grow)
	}
	w.start(witnessDelay)
	h.runCommandUnderFaults("topology grow", grow)
	h.requireCompletedStep(topology.GrowthComplete)
	h.runFor(witnessDelay)
	if h.bound.isExceeded {
		return
	}
	h.waitForGrowth()
	w.finishUpdates()
	h.decideAll(w.submissions...)
}

// runRetireCommands retires the last group, and may then restore the mesh from a backup that still uses it.
func (h *commandHost) runRetireCommands(*workload) {
	groups := []topology.GroupID{topology.GroupID(h.getGroupCount() - 1)}
	placed := h.acceptInJournaledEpoch(groups[0])
	backup := h.backUpMesh()
	h.requireCommand("topology drain", func(ctx context.Context, session *admin.Admin) error {
		return membership.New(session).DrainGroups(ctx, groups, confirmAnyStep)
	})
	h.applyWithCommand(h.buildPrunesOfGroups(groups))
	h.waitUntilSettled()
	h.requireCommand("topology retire", func(ctx context.Context, session *admin.Admin) error {
		_, err := membership.New(session).RetireGroups(ctx, groups, confirmAnyStep)
		return err
	})
	if h.drawBool(0.5) {
		// No restore reaches the retired machines, so they could recover among themselves with the abandoned log.
		for _, n := range h.getOwners(groups[0]) {
			n.replaceDisk(emptyImage)
		}
		h.rollBackMesh(backup, h.listUnretiredNodes()...)
		h.requireCommand("restore --all", buildRestoreCommand(restore.Options{AllGroups: true}))
		h.restores.isRolledBack = false
	}
	h.requireSealed(placed)
}
