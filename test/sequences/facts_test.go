package sequences

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

var factSteps = []struct {
	name string
	run  func(*factOperator)
}{
	{"image", (*factOperator).saveImage},
	{"moved anchors", (*factOperator).moveAnchors},
	{"rollback of machines", (*factOperator).rollBackMachines},
	{"restore without the import", (*factOperator).abandonLog},
	{"late import", (*factOperator).importBackup},
	{"disaster", (*factOperator).recoverFromDisaster},
}

// facts is what the mesh must have.
type facts struct {
	// isRestricted has the committees in which a proof, a revocation or a parent keeps meshtest.SignFirst below the threshold.
	isRestricted, isEnded map[string]bool
	keys                  map[string]certificate.PublicKey
}

func (f facts) clone() facts {
	return facts{maps.Clone(f.isRestricted), maps.Clone(f.isEnded), maps.Clone(f.keys)}
}

// factOperator adds facts to a mesh of one group, and restores it with steps that are omitted or late.
type factOperator struct {
	t      *testing.T
	random *rand.Rand
	mesh   *meshtest.Mesh
	facts

	committees []*demo.Committee
	// usedCount counts the first committees, each of which has had one fact.
	usedCount int
	// backedUp has every restriction that was ever stored. Those that facts lacks await an import.
	backedUp  map[string]bool
	lastRound uint64
	// volumes is the parent of all anchor volumes.
	volumes, backupDirectory string
	images                   []meshImage
}

func TestFactsOutliveOmittedAndLateSteps(t *testing.T) {
	for _, seed := range listSeeds(t) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			runFactSequence(t, seed)
		})
	}
}

func runFactSequence(t *testing.T, seed uint64) {
	const factsPerStep = 2
	o := &factOperator{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), volumes: t.TempDir(), backupDirectory: t.TempDir(), backedUp: map[string]bool{},
		facts: facts{map[string]bool{}, map[string]bool{}, map[string]certificate.PublicKey{}},
	}
	o.mesh = meshtest.CreateMesh(t, meshdirectory.Options{NodeCount: 6, AnchorDirectory: filepath.Join(o.volumes, "first")}, 6)
	o.mesh.StartNodes(o.mesh.ListOwners(0)...)
	all := new(registry.Update)
	for index := range factsPerStep**factStepCount + 1 { // The last one is never ended.
		o.committees = append(o.committees, demo.NewCommittee(meshdirectory.DefaultMesh, fmt.Sprint("committee-", index)))
		update := o.committees[index].BuildUpdate()
		all.Lineage, all.Committees = append(all.Lineage, update.Lineage...), append(all.Committees, update.Committees...)
	}
	o.mesh.ApplyUpdate(all)
	o.saveImage()
	for index, drawn := range o.random.Perm(*factStepCount) {
		for range factsPerStep {
			o.addFact()
		}
		o.declareKey()
		step := factSteps[drawn%len(factSteps)]
		t.Logf("step %d: %s", index, step.name)
		step.run(o)
		o.checkFacts()
	}
	o.importBackup()
	o.checkFacts()
}

func (o *factOperator) addFact() {
	c := o.committees[o.usedCount]
	o.usedCount++
	kind := drawElement(o.random, []string{"proof", "revocation", "parent", "end"})
	o.t.Logf("  %s in %s", kind, c.Name)
	switch kind {
	case "end":
		o.endCommittee(c)
		return
	case "proof":
		o.lastRound++
		o.mesh.RequireReason(meshtest.SignFirst(c, o.lastRound), certificate.ReasonQuorumMet)
		waitForQuarantine(o.t, func() *certificate.Result { return o.mesh.RequireConflictRefused(c, o.lastRound) })
	case "revocation":
		o.mesh.ApplyUpdate(&registry.Update{RevokedSigners: []string{c.GetMemberID(0)}})
	case "parent":
		o.mesh.ApplyUpdate(&registry.Update{Lineage: []registry.Declaration{{ID: c.GetMemberID(0), Parents: []string{c.GetMemberID(1)}}}})
	}
	o.isRestricted[c.Name], o.backedUp[c.Name] = true, true
}

func (o *factOperator) endCommittee(c *demo.Committee) {
	o.mesh.ApplyUpdate(&registry.Update{Seals: []registry.Range{{Committee: c.Name, Epoch: c.Epoch, ThroughRound: registry.AllRounds}}})
	o.isEnded[c.Name] = true
}

// declareKey uses the first free ID, to which an abandoned log may have given another key.
func (o *factOperator) declareKey() {
	state := o.fetchState()
	for index := 0; ; index++ {
		id := fmt.Sprint("spare/", index)
		if _, isDeclared := state.Lineage().FindNode(id); !isDeclared {
			publicKey, _, err := ed25519.GenerateKey(nil)
			meshtest.RequireNoError(o.t, err)
			o.keys[id] = certificate.PublicKey(publicKey)
			o.mesh.ApplyUpdate(&registry.Update{Lineage: []registry.Declaration{{ID: id, PublicKey: o.keys[id]}}})
			return
		}
	}
}

func (o *factOperator) fetchState() *registry.State {
	state, err := o.mesh.OpenAdmin().FetchState(meshtest.NewContext(o.t))
	meshtest.RequireNoError(o.t, err)
	return state
}

// runDailyJob requires a successor for exactly the committees that are not ended.
func (o *factOperator) runDailyJob() {
	path := filepath.Join(o.t.TempDir(), "next.jsonl")
	o.mesh.RunCommand(0, "registry", "successors", "--output", path)
	o.mesh.RunCommand(0, "registry", "apply", path)
	content, err := os.ReadFile(path)
	meshtest.RequireNoError(o.t, err)
	file, err := registryfile.Parse(path, strings.NewReader(string(content)))
	meshtest.RequireNoError(o.t, err)
	for _, c := range o.committees {
		index := slices.IndexFunc(file.Update.Committees, func(next registry.Committee) bool { return next.Name == c.Name })
		meshtest.RequireEqual(o.t, c.Name+" has no successor", index < 0, o.isEnded[c.Name])
		if index >= 0 {
			c.Epoch = file.Update.Committees[index].Epoch
		}
	}
}

// checkFacts also brings the backup up to date, as a follower would.
func (o *factOperator) checkFacts() {
	o.runDailyJob()
	o.lastRound++
	for _, c := range o.committees {
		expected := certificate.ReasonQuorumMet
		if o.isEnded[c.Name] {
			expected = certificate.ReasonSealed
		} else if o.isRestricted[c.Name] {
			expected = certificate.ReasonBelowThreshold
		}
		o.mesh.RequireReason(meshtest.SignFirst(c, o.lastRound), expected)
	}
	state := o.fetchState()
	meshtest.RequireEqual(o.t, "group count", state.GroupCount(), 1)
	for expected, publicKey := range o.keys {
		id, _ := state.Signers.FindSignerID(publicKey)
		meshtest.RequireEqual(o.t, "ID of a key", id, expected)
	}
	o.mesh.RunCommand(0, "backup", "create", o.backupDirectory)
	expectedStatus := 0
	if len(o.isRestricted) < len(o.backedUp) {
		expectedStatus = 1
	}
	o.mesh.RunCommand(expectedStatus, "backup", "verify", o.backupDirectory)
}
