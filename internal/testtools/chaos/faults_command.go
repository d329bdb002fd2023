package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// commandTimeout is the --timeout of a command during faults. It is short, so that
// commands are also abandoned and repeated.
const commandTimeout = "--timeout=1s"

// The faults of this file are the administrator's commands.
var (
	replacedNode = faultKind{
		name: "replaced node", scope: scopeRecoveredOwner, inject: startReplacement, heal: applyToEach(installReplacement),
		next: &faultKind{name: "return of a replaced machine", scope: scopeOwners, inject: applyToEach(bootReplacedMachine), heal: applyToEach(killSpareMachine)},
	}
	revokedNode   = faultKind{name: "revoked node", scope: scopeRecoveredOwner, inject: startNodeRevocation, next: &replacedNode}
	revokedClient = faultKind{name: "revoked client", scope: scopeRegistry, inject: startClientRevocation}
)

func startReplacement(i *injector, fault *Fault) error {
	n := fault.targets[0]
	n.getMachine().killProcess()
	fault.task = startTask(i.network.ctx, func(ctx context.Context) error {
		i.addressBookMutex.Lock()
		defer i.addressBookMutex.Unlock()
		if err := i.retryCommand(ctx, "", "topology", "replace", n.id.String(), "--yes", "--without-quorum", commandTimeout); err != nil {
			return err
		}
		return i.copyIssuedDirectory(n)
	})
	i.replacedNodes[n.id] = true
	return nil
}

func installReplacement(i *injector, n *node) error {
	if err := replaceDirectory(n.getSpareMachine().getNodeDirectory(), n.identityDirectory); err != nil {
		return err
	}
	i.moveAddress(n, n.getSpareMachine())
	return restartNode(i, n)
}

func bootReplacedMachine(i *injector, n *node) error {
	return i.startMachine(n.getSpareMachine(), i.getStrayRules())
}

// startNodeRevocation revokes a running node. The replacement follows even if the
// command fails, because the group may need that owner to confirm anything.
func startNodeRevocation(i *injector, fault *Fault) error {
	n := fault.targets[0]
	n.getMachine().process.rules.allowedExitStatus = exitSuperseded
	fault.task = startTask(i.network.ctx, func(ctx context.Context) error {
		i.addressBookMutex.Lock()
		defer i.addressBookMutex.Unlock()
		if _, err := i.runCommand(ctx, "", "identity", "revoke", n.id.String(), "--force", "--without-quorum", commandTimeout); err != nil {
			fmt.Fprintf(i.config.Progress, "          %v\n", err)
		}
		return nil
	})
	return nil
}

func startClientRevocation(i *injector, fault *Fault) error {
	name := fmt.Sprintf("revoked-%d", len(i.revokedClientDirectories))
	directory := filepath.Join(i.directory, "clients", name)
	i.revokedClientDirectories = append(i.revokedClientDirectories, directory)
	fault.task = startTask(i.network.ctx, func(ctx context.Context) error {
		if _, err := i.runCommand(ctx, "", "identity", "issue", name, "--output", directory); err != nil {
			return err
		}
		return i.retryCommand(ctx, "", "identity", "revoke", name, commandTimeout)
	})
	return nil
}

// checkClientIsRejected asks every node. A revocation spreads by gossip, so a node
// that has just recovered may need a moment.
func checkClientIsRejected(ctx context.Context, clientDirectory string) error {
	config, err := client.LoadConfig(clientDirectory)
	if err != nil {
		return err
	}
	revoked, err := client.New(config)
	if err != nil {
		return err
	}
	defer revoked.Close()
	return retryUntilSuccess(ctx, func() error {
		for _, endpoint := range config.Endpoints {
			_, err := revoked.Service(endpoint).GetStatus(ctx, &qcmeshv1.GetStatusRequest{})
			if connect.CodeOf(err) != connect.CodePermissionDenied {
				return errors.Join(fmt.Errorf("%s does not reject the revoked identity in %s", endpoint, clientDirectory), err)
			}
		}
		return nil
	})
}

// newSealCommand returns the fault "seal" or "prune". Its range ends at a key that
// is about to be requested: a valid one, usually of a busy committee, or a contested one.
func newSealCommand(name string) faultKind {
	inject := func(i *injector, fault *Fault) error {
		current := i.getStage()
		kind := [...]history.Kind{history.KindNew, history.KindConflict}[i.random.IntN(2)]
		committee, round, _ := current.FindScheduledKey(kind, time.Since(current.start)+i.chooseDuration(0, time.Second))
		seal := &history.Seal{Start: time.Since(i.start), End: math.MaxInt64, Committee: committee, ThroughRound: round}
		key := current.History.GetKey(committee, round)
		sealedRange := fmt.Sprintf(`{"committee": %q, "epoch": %d, "throughRound": %d}`, key.Committee, key.Epoch, key.Round)
		lines := `{"seal": ` + sealedRange + "}\n"
		if name == "prune" {
			lines, seal.ErasedGroups = lines+`{"prune": `+sealedRange+"}\n", current.GetStripes(committee)
		}
		current.seals = append(current.seals, seal)
		fault.task = startTask(i.network.ctx, func(ctx context.Context) error {
			err := i.retryCommand(ctx, lines, "registry", "apply", "--yes", "-", commandTimeout)
			if err == nil {
				seal.End = time.Since(i.start)
			}
			return err
		})
		return nil
	}
	return faultKind{name: name, scope: scopeRegistry, inject: inject}
}
