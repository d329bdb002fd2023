package keys

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// Authority describes the mesh's keys after a change.
type Authority struct {
	Generation   int                   `json:"generation"`
	AuthorityKey certificate.PublicKey `json:"authorityKey"`
	RecoveryKey  certificate.PublicKey `json:"recoveryKey"`
	Warnings     []string              `json:"warnings,omitempty"`
}

// RotationOptions are the inputs of RotateAuthority.
type RotationOptions struct {
	RecoveryKeyPath string
	// NextRecoveryKeyPath, if it is not empty, names the key that replaces the recovery key.
	NextRecoveryKeyPath string
	// DiscardNewerAddressBook overrides a book that the old key signed and the admin directory lacks.
	DiscardNewerAddressBook bool
	// ReinstatedNodes get new keys for their existing disks, if theirs are revoked.
	ReinstatedNodes []topology.NodeID
	Confirm         membership.ConfirmFunc
}

// EnrollRecoveryKey makes the key at path, which it creates if needed, the only one that
// can replace the authority key, which changes too. The log comes first, because it admits only one enrollment.
func (a *Manager) EnrollRecoveryKey(ctx context.Context, path string, confirm membership.ConfirmFunc) (*Authority, error) {
	statuses, err := a.FetchStatusesForChange(ctx, confirm)
	if err != nil {
		return nil, err
	}
	enrolled := a.Mesh.Authority.Chain
	if len(enrolled) == 0 {
		// A new generation drops the revocations that its book lacks. A report may be false, so the operator decides.
		if reported := a.buildReportedBook(statuses, &a.Mesh.AddressBook, nil); reported != nil {
			return nil, fmt.Errorf("the enrollment would undo the revocations of %v, which nodes or client/ report and this admin directory lacks; "+
				"first run `qcmesh topology replace` for each", a.Mesh.AddressBook.ListMissingRevocations(reported))
		}
		if enrolled, err = a.fetchLoggedChain(ctx, statuses); err != nil {
			return nil, err
		}
		if question := a.describeUnreadRevocations(&a.Mesh.AddressBook, statuses, nil); question != "" {
			if err := confirm(ctx, question); err != nil {
				return nil, err
			}
		}
	}
	if len(enrolled) > 0 {
		expected := enrolled[len(enrolled)-1].RecoveryKey
		if key, err := credentials.ReadPrivateKey[ed25519.PrivateKey](path); err != nil || authority.GetPublicKey(key) != expected {
			return nil, fmt.Errorf("the mesh already has the recovery key %s, which only `qcmesh authority rotate --next-recovery-key` can replace", expected)
		}
	}
	logChain := func(signer authority.Signer) error {
		if err := a.logGeneration(ctx, signer); err != nil {
			return fmt.Errorf("the enrollment is not confirmed; run the command again, after a restore if group 0 needs one: %w", err)
		}
		return nil
	}
	if len(a.Mesh.Authority.Chain) == 0 {
		key, err := a.Mesh.LoadOrCreateRecoveryKey(path)
		if err != nil {
			return nil, err
		}
		if key.Equal(a.Mesh.Authority.PrivateKey) {
			return nil, errors.New("the recovery key must differ from the authority key")
		}
		if err := a.Mesh.EnrollRecoveryKey(key, enrolled, logChain); err != nil {
			return nil, err
		}
		if err := a.keepLateRevocations(ctx); err != nil {
			return nil, err
		}
	}
	result := a.publishGeneration(ctx)
	if err := logChain(a.Mesh.Authority); err != nil || a.Mesh.Contains(path) {
		return result, err
	}
	return result, a.Mesh.RemoveInitialRecoveryKey()
}

// fetchLoggedChain needs a majority only to show that the log has no chain. One node can show that it has
// one, which lets an interrupted enrollment finish before the restore that needs its key.
func (a *Manager) fetchLoggedChain(ctx context.Context, statuses []meshclient.StatusReply) (authority.Chain, error) {
	isServing := slices.Contains(a.ListGroupsWithMajority(statuses, (*qcmeshv1.GetStatusResponse).GetReady), topology.RegistryGroup)
	if longest := meshclient.FindLongestLog(statuses); !isServing && longest.Err == nil {
		if state, err := a.WithLogSource(longest.Node).FetchState(ctx); err == nil && len(state.GetAuthorityChain()) > 0 {
			return state.GetAuthorityChain(), nil
		}
	}
	state, err := a.FetchRegistry(ctx)
	if err != nil {
		return nil, err
	}
	return state.GetAuthorityChain(), nil
}

// RotateAuthority replaces the authority key. The address book comes first, because it
// disables the old key without the registry group, whose restore may need the new key.
func (a *Manager) RotateAuthority(ctx context.Context, options RotationOptions) (*Authority, error) {
	if len(a.Mesh.Authority.Chain) == 0 && !a.Mesh.Genesis.Anchor.HasRecoveryKey() {
		return nil, errors.New("this admin directory knows of no recovery key; run `qcmesh authority enroll` or, if another copy has done so, " + meshdirectory.StaleAdminAdvice)
	}
	recoveryKey, err := credentials.ReadPrivateKey[ed25519.PrivateKey](options.RecoveryKeyPath)
	if err != nil {
		return nil, err
	}
	plan, err := a.planRotation(ctx, options, recoveryKey)
	if err := cmp.Or(err, ctx.Err()); err != nil { // The plan takes a canceled call for a stopped node.
		return nil, err
	}
	nextRecoveryKey := recoveryKey
	if options.NextRecoveryKeyPath != "" {
		nextRecoveryKey, err = a.Mesh.LoadOrCreateRecoveryKey(options.NextRecoveryKeyPath)
		if err != nil {
			return nil, err
		}
	}
	if chain := a.Mesh.Authority.Chain; len(chain) > 0 && a.Mesh.Genesis.Anchor.GetExtendingKey(chain[:len(chain)-1]) == authority.GetPublicKey(recoveryKey) &&
		chain[len(chain)-1].RecoveryKey == authority.GetPublicKey(nextRecoveryKey) {
		recoveryKey = nextRecoveryKey // An earlier run of this command has replaced the recovery key.
	}
	if err := a.Mesh.RotateAuthority(recoveryKey, nextRecoveryKey, meshdirectory.Rotation{
		Book: plan.book, DiscardedGroups: plan.unusedGroups, Reinstated: plan.reinstated, Redated: plan.redated, DroppedGeneration: plan.droppedGeneration,
	}); err != nil {
		return nil, err
	}
	if err := a.keepLateRevocations(ctx); err != nil {
		return nil, err
	}
	result := a.publishGeneration(ctx)
	if len(plan.reinstated) > 0 {
		result.Warnings = slices.Concat(result.Warnings, a.ListSigningWarnings(plan.reinstated), []string{fmt.Sprintf(
			"%v have new keys; copy key.pem, cert.pem and address-book.bin from each one's directory under %s to its machine, keep its other files, and start it",
			plan.reinstated, config.GetNodesDirectory(a.Mesh.Directory))})
	}
	if err := a.logGeneration(ctx, a.Mesh.Authority); err != nil {
		for _, warning := range result.Warnings {
			a.ReportProgress("warning: %s", warning)
		}
		if pending := slices.Concat(plan.unusedGroups, plan.keptGroups); len(pending) > 0 {
			a.ReportProgress("warning: groups %v of the discarded address book are still active; run this command again before you register an epoch", pending)
		}
		return nil, fmt.Errorf("the admin directory has the key of generation %d, but the registry log does not confirm it; "+
			"a restore, or this command with the current recovery key, completes the rotation: %w", result.Generation, err)
	}
	if len(plan.unusedGroups) > 0 {
		warning, err := a.retireUnusedGroups(ctx, plan.unusedGroups)
		if err != nil {
			return nil, err
		}
		result.Warnings = append(result.Warnings, warning)
	}
	if len(plan.keptGroups) > 0 {
		result.Warnings = append(result.Warnings, fmt.Sprintf("groups %v of the discarded address book stay, because they may have got records since the interrupted rotation; "+
			"unless those machines are yours, replace their nodes and restore them", plan.keptGroups))
	}
	if pending := a.Mesh.ListDiscardedGroups(); len(pending) > 0 && !options.DiscardNewerAddressBook {
		result.Warnings = append(result.Warnings, fmt.Sprintf("an interrupted rotation has not retired groups %v; "+
			"run this command with --discard-address-book or, if they are yours, delete admin/group-N.discarded", pending))
		return result, nil
	}
	return result, a.Mesh.ForgetDiscardedGroups()
}

// checkNotEnrolled precedes the first rotation, which would conflict with an enrollment that only the registry log has.
// It reads the longest log without a majority, because a thief may have revoked that.
func (a *Manager) checkNotEnrolled(ctx context.Context, statuses []meshclient.StatusReply, recoveryKey ed25519.PrivateKey) error {
	if len(a.Mesh.Authority.Chain) > 0 || len(meshclient.ListAnswering(statuses)) == 0 {
		return nil
	}
	state, err := a.withAuthorityClaim(recoveryKey).WithLogSource(meshclient.FindLongestLog(statuses).Node).FetchState(ctx)
	if err == nil && len(state.GetAuthorityChain()) > 0 {
		return errors.New("the registry has an enrollment that this admin directory lacks; run `qcmesh authority enroll` again or, if another copy has done so, " + meshdirectory.StaleAdminAdvice)
	}
	return err
}

// logGeneration stores an empty update, from which the log learns signer's chain. It then
// completes the journal, which later accepts no update of an earlier generation outside the log.
func (a *Manager) logGeneration(ctx context.Context, signer authority.Signer) error {
	if err := a.CheckNotRolledBack(ctx); err != nil {
		return err
	}
	if err := a.SendUpdate(ctx, signer.Sign(new(registry.Update))); err != nil {
		return err
	}
	_, err := a.FetchRegistry(ctx)
	return err
}

func (a *Manager) publishGeneration(ctx context.Context) *Authority {
	a.SignKeyHolder()
	chain := a.Mesh.Authority.Chain
	a.UseOwnAddressBook()
	a.Source.Chain = chain
	result := &Authority{Generation: len(chain), AuthorityKey: chain[len(chain)-1].AuthorityKey, RecoveryKey: chain[len(chain)-1].RecoveryKey}
	for _, installed := range a.InstallAddressBook(ctx) {
		if installed.Err != nil {
			result.Warnings = append(result.Warnings, fmt.Sprintf(
				"%s has not confirmed generation %d; copy address-book.bin to its directory before it starts: %v", installed.Node, len(chain), installed.Err))
		}
	}
	return result
}
