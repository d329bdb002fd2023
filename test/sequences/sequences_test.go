// Package sequences runs seeded sequences of operator commands on real processes,
// and compares the mesh's verdicts with a model after each step.
package sequences

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

var (
	seedRange     = flag.String("seeds", "1-2", "`FIRST-LAST` seeds to run")
	stepCount     = flag.Int("steps", len(steps), "number of steps per seed")
	factStepCount = flag.Int("fact-steps", len(factSteps)+2, "number of steps per seed in TestFactsOutliveOmittedAndLateSteps")
)

var steps = []struct {
	name string
	run  func(*operator)
}{
	{"next epochs", (*operator).registerNextEpochs},
	{"overlapping applies", (*operator).applyConflictingFiles},
	{"interrupted apply", (*operator).interruptApply},
	{"seal", (*operator).sealRounds},
	{"prune", (*operator).pruneSupersededEpochs},
	{"late parent", (*operator).declareLateParent},
	{"evidence", (*operator).storeEvidence},
	{"authority rotation", (*operator).rotateAuthority},
	{"CA rotation", (*operator).rotateCA},
	{"addition", (*operator).addGroup},
	{"drain", (*operator).drainGroup},
	{"retirement", (*operator).retireGroup},
	{"replacement", (*operator).replaceNode},
	{"backup", (*operator).backUpDisks},
	{"older journal", (*operator).rollBackJournal},
	{"minority rollback", (*operator).rollBackMinority},
	{"group restore", (*operator).restoreGroup},
	{"mesh restore", (*operator).restoreMesh},
}

// operator runs commands on a mesh, and records their confirmed effects in model.
type operator struct {
	t      *testing.T
	random *rand.Rand
	mesh   *meshtest.Mesh
	model  *model

	replicas                    int
	activeGroups, drainedGroups []topology.GroupID
	nextGroup                   topology.GroupID
	// backupDirectories starts with one that stands for empty disks.
	backupDirectories []string
	// journalBackups has copies of admin/journal/, starting with an empty one.
	journalBackups  []string
	mayJournalBeOld bool
	recoveryKeyPath string
	// unusedEpoch is the number that the last restore of the registry group has printed.
	unusedEpoch uint64
}

func TestMain(m *testing.M) { meshtest.Main(m) }

func listSeeds(t *testing.T) (seeds []uint64) {
	t.Helper()
	var firstSeed, lastSeed uint64
	if _, err := fmt.Sscanf(*seedRange, "%d-%d", &firstSeed, &lastSeed); err != nil || firstSeed > lastSeed {
		t.Fatalf("-seeds is %q, expected a range such as 1-200", *seedRange)
	}
	for seed := firstSeed; seed <= lastSeed; seed++ {
		seeds = append(seeds, seed)
	}
	return seeds
}

func TestPromisesHoldAfterEachCommand(t *testing.T) {
	for _, seed := range listSeeds(t) {
		for _, replicas := range []int{5, 6} {
			t.Run(fmt.Sprintf("seed-%d/replicas-%d", seed, replicas), func(t *testing.T) {
				t.Parallel()
				runSequence(t, seed, replicas)
			})
		}
	}
}

func runSequence(t *testing.T, seed uint64, replicas int) {
	mesh := meshtest.StartMesh(t, 2*replicas)
	o := &operator{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), mesh: mesh, replicas: replicas, model: newModel(t, mesh.Directory),
		activeGroups: []topology.GroupID{0, 1}, nextGroup: 2, backupDirectories: []string{t.TempDir()},
		journalBackups: []string{t.TempDir()}, recoveryKeyPath: filepath.Join(t.TempDir(), "recovery.pem"),
	}
	o.registerCommittee()
	// A permutation runs all kinds of step about equally often.
	for index, drawn := range o.random.Perm(*stepCount) {
		step := steps[(drawn+int(seed))%len(steps)]
		t.Logf("step %d: %s, with active groups %v and drained groups %v", index, step.name, o.activeGroups, o.drainedGroups)
		step.run(o)
		meshtest.RequireNoError(t, mesh.WaitUntilReady(meshtest.NewContext(t), o.listNodes()...))
		o.model.checkPromises()
	}
}

func (o *operator) runCommand(arguments ...string) meshtest.Output {
	o.t.Helper()
	o.t.Logf("  qcmesh %q", arguments)
	return o.mesh.RunCommand(0, arguments...)
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
