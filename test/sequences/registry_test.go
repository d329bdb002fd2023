package sequences

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func (o *operator) writeRegistryFile(updates ...*registry.Update) string {
	var content strings.Builder
	for _, update := range updates {
		meshtest.RequireNoError(o.t, registryfile.Write(&content, update))
	}
	return meshtest.WriteFile(o.t, "registry.jsonl", content.String())
}

func (o *operator) applyUpdates(updates ...*registry.Update) {
	o.mesh.RunCommand(0, "registry", "apply", "--yes", o.writeRegistryFile(updates...))
}

func (o *operator) startApply(update *registry.Update) *exec.Cmd {
	command := exec.CommandContext(meshtest.NewContext(o.t), o.mesh.Executable, "--directory", o.mesh.Directory, "registry", "apply", "--yes", o.writeRegistryFile(update))
	command.Stderr = new(strings.Builder)
	meshtest.RequireNoError(o.t, command.Start())
	return command
}

func (o *operator) createCommittee() *demo.Committee {
	created := demo.NewCommittee(meshdirectory.DefaultMesh, fmt.Sprint("committee-", len(o.model.committees)))
	created.Epoch = max(created.Epoch, o.unusedEpoch)
	return created
}

// registerCommittee returns a new committee with an acceptance in round 1.
func (o *operator) registerCommittee() *committee {
	first := o.createCommittee()
	o.applyUpdates(first.BuildUpdate())
	added := o.model.addCommittee(first)
	o.model.submitRelease(added)
	return added
}

func (o *operator) registerNextEpochs() {
	var updates []*registry.Update
	for _, c := range o.model.committees {
		next := &epoch{Committee: c.getLatestEpoch().Committee}
		next.Epoch = max(next.Epoch+1, o.unusedEpoch)
		c.epochs = append(c.epochs, next)
		// The update has no lineage, which would hide a restore's loss of it.
		update := &registry.Update{Committees: next.BuildUpdate().Committees}
		update.Committees[0].StripeCount = o.random.IntN(2) // All groups, or one.
		updates = append(updates, update)
	}
	o.applyUpdates(updates...)
}

// applyConflictingFiles concurrently defines one epoch with independent signers and with clones.
func (o *operator) applyConflictingFiles() {
	independent := o.createCommittee()
	clones := *independent
	clones.Parent = clones.Name + "/image"
	updates := []*registry.Update{independent.BuildUpdate(), clones.BuildUpdate()}
	members := updates[1].Committees[0].Members
	members[0], members[1] = members[1], members[0]
	commands := make([]*exec.Cmd, len(updates))
	for _, index := range o.random.Perm(len(updates)) {
		commands[index] = o.startApply(updates[index])
	}
	independentErr, clonesErr := commands[0].Wait(), commands[1].Wait()
	if (independentErr == nil) == (clonesErr == nil) {
		o.t.Fatalf("errors are %v and %v, expected exactly one\n%s\n%s", independentErr, clonesErr, commands[0].Stderr, commands[1].Stderr)
	}
	o.model.addCommittee(independent).hasLostQuorum = clonesErr == nil
}

func (o *operator) interruptApply() {
	first := o.createCommittee()
	command := o.startApply(first.BuildUpdate())
	time.Sleep(time.Duration(o.random.IntN(80)) * time.Millisecond)
	meshtest.RequireNoError(o.t, command.Process.Kill())
	o.t.Logf("  the first apply ended with error %v", command.Wait())
	o.applyUpdates(first.BuildUpdate())
	o.model.addCommittee(first)
}

func (o *operator) sealRounds() {
	e := drawElement(o.random, drawElement(o.random, o.model.committees).epochs)
	o.applyUpdates(&registry.Update{Seals: []registry.Range{{Committee: e.Name, Epoch: e.Epoch, ThroughRound: e.lastRound}}})
	e.sealedThrough = max(e.sealedThrough, e.lastRound)
}

func (o *operator) pruneSupersededEpochs() {
	o.runCommand("registry", "prune", "--older-than=0", "--export-directory", o.t.TempDir())
	for _, c := range o.model.committees {
		for _, e := range c.epochs[:len(c.epochs)-1] {
			e.sealedThrough, e.isPruned = registry.AllRounds, true
		}
	}
}

func (o *operator) declareLateParent() {
	c := o.registerCommittee()
	clones := c.getLatestEpoch().Committee
	clones.Parent = clones.Name + "/image"
	o.applyUpdates(clones.BuildUpdate())
	c.hasLostQuorum = true
}

// storeEvidence submits a second digest until the signers of both are quarantined.
func (o *operator) storeEvidence() {
	c := o.registerCommittee()
	signers := &c.getLatestEpoch().Committee
	waitForQuarantine(o.t, func() *certificate.Result {
		result, err := o.model.clients[0].Verify(meshtest.NewContext(o.t), meshtest.SignConflict(signers, 1))
		meshtest.RequireNoError(o.t, err)
		meshtest.RequireConflictRefusal(o.t, result, signers, 1)
		return result
	})
	c.hasLostQuorum = true
}

// waitForQuarantine calls submitConflict until its result has the stored proofs.
func waitForQuarantine(t *testing.T, submitConflict func() *certificate.Result) {
	t.Helper()
	meshtest.WaitUntil(t, func() error {
		quarantinedCount := 0
		for _, signer := range submitConflict().Signers {
			if signer.Status == certificate.SignerStatusQuarantined {
				quarantinedCount++
			}
		}
		if expected := 2*demo.Threshold - demo.MemberCount; quarantinedCount != expected {
			return fmt.Errorf("%d signers are quarantined, expected %d", quarantinedCount, expected)
		}
		return nil
	})
}
