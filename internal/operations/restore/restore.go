// Package restore lets groups continue after a cold start or a loss of disks, by a statement or by an order that seals their epochs.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
)

// Restorer restores and resumes groups.
type Restorer struct{ *membership.Manager }

// New returns a restorer that reconciles the address book through members.
func New(members *membership.Manager) *Restorer { return &Restorer{members} }

// Options select what Restore does. It always includes the groups that
// wait for a restore, because they would block the barrier of the others.
type Options struct {
	Groups    []topology.GroupID
	AllGroups bool
	// Replaced lists nodes that will never run again on their current disks.
	Replaced []topology.NodeID
	// ConfirmedStopped lists replaced nodes whose old machines are off.
	ConfirmedStopped []topology.NodeID
	// ConfirmedLogs lists nodes whose stale disks and received-updates/ have this mesh's registry log, and not a rehearsal's.
	ConfirmedLogs []topology.NodeID
	// Evidence holds exported proofs that the backup may lack.
	Evidence []*certificate.Evidence
	// DryRun returns the planned result, and does not change the mesh.
	DryRun bool
	// Review, unless it is nil, gets the planned result before the first permanent step. Its error ends the restore.
	Review func(*Result) error
	// Report, unless it is nil, gets the result of a real restore. Until it has succeeded, a rerun reports that result too.
	Report func(*Result) error
}

// Result is the effect of a restore, planned or done.
type Result struct {
	Groups              []topology.GroupID `json:"groups"`
	ReplayedUpdateCount int                `json:"replayedUpdateCount"`
	ReplayedPruneCount  int                `json:"replayedPruneCount"`
	// ImportedProofCount counts the signers that the surviving log does not accuse.
	ImportedProofCount int `json:"importedProofCount"`
	// SealedEpochCount counts the open epochs that the restore seals, and the lost ones, which return sealed.
	SealedEpochCount int `json:"sealedEpochCount"`
	// SealedEpochs has the highest of those for each committee, or its latest epoch if an earlier restore sealed that.
	SealedEpochs    []meshclient.EpochName `json:"sealedEpochs"`
	ActivatedGroups []topology.GroupID     `json:"activatedGroups,omitempty"`
	// MayLackEpochs means that the rollback may have erased epochs of which nothing is left. No state
	// of the nodes rules that out, so it holds for every restore of the registry group.
	MayLackEpochs bool `json:"mayLackEpochs"`
	// UnusedEpoch is then a number that none of those epochs had. A dry run has none.
	UnusedEpoch uint64 `json:"unusedEpoch,omitempty,string"`
	// LostUpdates describes the updates for which the restore ends with ErrUpdateLost.
	LostUpdates []string `json:"lostUpdates,omitempty"`
	Warnings    []string `json:"warnings,omitempty"`
	// SuccessorFile is a registry file with the next epoch of SuccessorCount committees. ResultFile has this result. A dry run has neither.
	SuccessorFile  string `json:"successorFile,omitempty"`
	SuccessorCount int    `json:"successorCount,omitempty"`
	ResultFile     string `json:"resultFile,omitempty"`
	OmittedCommittees
}

// Restore activates groups that may have lost acknowledged records, after it has
// sealed every committee epoch that they served. An interrupted Restore leaves
// the groups on hold, and can run again. With ErrUpdateLost it also returns a result.
func (a *Restorer) Restore(ctx context.Context, options Options) (*Result, error) {
	for _, proof := range options.Evidence {
		if err := meshclient.CheckEvidence(proof, a.GetMeshName()); err != nil {
			return nil, fmt.Errorf("evidence against %s: %w", proof.PublicKey, err)
		}
	}
	if options.DryRun {
		a = &Restorer{a.WithAdmin(a.WithVolatileAddressBook())}
	}
	for deadline := time.Now().Add(min(a.Timeout, participantTimeout)); ; {
		result, err := a.restoreSelectedGroups(ctx, options)
		switch {
		case errors.Is(err, errSelectionChanged):
			a.ReportProgress("Selecting the groups again, because %v.", errSelectionChanged)
		case errors.Is(err, errNoAnswer) && time.Now().Before(deadline) && ctx.Err() == nil:
			time.Sleep(meshclient.RetryInterval)
		default:
			return result, err
		}
	}
}

func (a *Restorer) restoreSelectedGroups(ctx context.Context, options Options) (*Result, error) {
	statuses, err := a.ReconcileAddressBook(ctx)
	if err != nil {
		return nil, err
	}
	groups, err := a.selectRestoreGroups(statuses, options)
	if errors.Is(err, errNoGroupWaits) && !options.DryRun {
		order, state, err := a.findResumableOrder(ctx, statuses)
		if err != nil {
			return nil, err
		}
		if !order.needsRepetition(time.Now()) {
			return a.resumeRestore(ctx, order, state, options)
		}
		a.ReportProgress("Repeating the interrupted restore %d of groups %v.", order.ID, order.Plan.Groups)
		options.Groups = order.Plan.Groups
		return a.restoreSelectedGroups(ctx, options)
	}
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(a.checkRestoreParticipants(statuses, groups, options.Replaced), a.CheckReplacedMachines(groups, options.ConfirmedStopped)); err != nil {
		return nil, err
	}
	usesConfirmation, err := a.checkDisputedUpdates(ctx, statuses, options)
	if err != nil {
		return nil, err
	}
	if options.DryRun {
		return a.previewRestore(ctx, statuses, groups, options, usesConfirmation)
	}
	if len(options.ConfirmedLogs) > 0 && options.Review != nil {
		// An approval cannot be undone, so the review precedes it.
		plan, err := a.previewRestore(ctx, statuses, groups, options, usesConfirmation)
		if err != nil {
			return nil, err
		}
		if err := options.Review(plan); err != nil {
			return nil, err
		}
		options.Review = nil
	}
	order, approver, err := a.planOnSurvivingLog(ctx, statuses, groups, options)
	if err != nil {
		return nil, err
	}
	if options.Review != nil {
		if err := options.Review(&order.Plan); err != nil {
			return nil, err
		}
	}
	return a.executeRestore(ctx, order, meshclient.ListAnswering(statuses), approver)
}

// previewRestore returns the plan of a dry run. Disputed updates go to a copy of the journal, because every later restore would replay them.
func (a *Restorer) previewRestore(ctx context.Context, statuses []meshclient.StatusReply, groups []topology.GroupID, options Options, hasDisputedUpdates bool) (*Result, error) {
	if hasDisputedUpdates {
		directory, err := os.MkdirTemp("", "qcmesh-journal-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(directory)
		if a, err = a.withJournalCopy(directory); err != nil {
			return nil, fmt.Errorf("copy the authority's journal: %w", err)
		}
	}
	options.DryRun = true
	order, _, err := a.planOnSurvivingLog(ctx, statuses, groups, options)
	if err != nil {
		return nil, err
	}
	return &order.Plan, nil
}

func (a *Restorer) planOnSurvivingLog(ctx context.Context, statuses []meshclient.StatusReply, groups []topology.GroupID, options Options) (*orderRecord, *logApprover, error) {
	received, err := a.collectReceivedFiles(ctx, statuses)
	if err != nil {
		return nil, nil, err
	}
	index, err := a.Journal.ReadIndex()
	if err != nil {
		return nil, nil, err
	}
	saved, err := index.ReadProofs()
	if err != nil {
		return nil, nil, err
	}
	options.Evidence = slices.Concat(received.proofs, saved.Proofs, options.Evidence)
	approver := &logApprover{admin: a, index: index, groups: groups, options: options}
	if statuses, err = a.waitForSurvivingLog(ctx, meshclient.ListAnswering(statuses), approver); err != nil {
		return nil, nil, err
	}
	order, err := a.planRestore(ctx, statuses, approver, received)
	return order, approver, err
}

// waitForSurvivingLog returns the statuses of nodes once their logs agree and, except in a dry run, all have the longest.
func (a *Restorer) waitForSurvivingLog(ctx context.Context, nodes []topology.NodeID, approver *logApprover) (statuses []meshclient.StatusReply, err error) {
	checkLogs := meshclient.CheckSingleView
	if !approver.options.DryRun {
		// The backup may predate a topology change, without which the log cannot spread.
		if _, err := a.PublishAddressBook(ctx); err != nil {
			return nil, err
		}
		if err := a.WaitForAddressBook(ctx, nodes); err != nil {
			return nil, err
		}
		a.ReportProgress("Waiting for the longest registry log to reach every node.")
		checkLogs = meshclient.NewLogTarget().CheckReached
	}
	err = a.WaitUntil(ctx, func() error {
		statuses = a.FetchStatuses(ctx, nodes)
		if err := a.checkSelectionCurrent(ctx, statuses, approver.groups); err != nil {
			return err
		}
		return cmp.Or(approver.approveLongestLog(ctx, statuses), checkLogs(statuses))
	})
	return statuses, err
}

func (a *Restorer) executeRestore(ctx context.Context, order *orderRecord, nodes []topology.NodeID, approver *logApprover) (*Result, error) {
	options := approver.options
	if err := a.RecordStoppedMachines(ctx, options.ConfirmedStopped); err != nil {
		return nil, err
	}
	if err := a.appendOrder(order); err != nil {
		return nil, fmt.Errorf("write the authority's journal: %w", err)
	}
	a.ReportProgress("Recovering groups %v from their surviving data.", order.Plan.Groups)
	if err := a.beginRestores(ctx, order, nodes, approver); err != nil {
		return nil, err
	}
	a.ReportProgress("Replaying %d journal entries and importing %d proofs.", order.Plan.ReplayedUpdateCount, order.Plan.ImportedProofCount)
	index, err := a.Journal.ReadIndex()
	if err != nil {
		return nil, err
	}
	state, err := a.FetchState(ctx)
	if err != nil {
		return nil, err
	}
	run, proofs := newRestoreRun(a.NewMeshReplayer(ctx, state), index, order.Plan.Groups), journal.ListNewProofs(state, options.Evidence)
	run.result.ImportedProofCount = len(proofs)
	skipped, err := run.replayJournal(index.MarkLost)
	if err != nil {
		return nil, err
	}
	if err := a.ImportEvidence(ctx, proofs); err != nil {
		return nil, err
	}
	a.ReportProgress("Sealing the groups' committee epochs.")
	if err := run.sealEpochs(order, skipped); err != nil {
		return nil, err
	}
	run.addSkipped(skipped)
	return a.finishRestore(ctx, state, &run.result, options)
}

// findResumableOrder returns the restore that was interrupted after its seal had entered the log, and that log.
func (a *Restorer) findResumableOrder(ctx context.Context, statuses []meshclient.StatusReply) (*orderRecord, *registry.State, error) {
	orders, err := a.readUnfinishedOrders()
	if err != nil || len(orders) == 0 {
		return nil, nil, cmp.Or(err, errNoGroupWaits)
	}
	state, err := a.FetchState(ctx)
	if err != nil {
		return nil, nil, err
	}
	order := findSealedOrder(orders, state, time.Now())
	if order == nil {
		return nil, nil, errNoGroupWaits
	}
	if err := cmp.Or(order.checkResumable(state, time.Now()), a.checkNotRestarted(order, statuses)); err != nil {
		return nil, nil, fmt.Errorf("%w; %w", errNoGroupWaits, err)
	}
	return order, state, nil
}

// resumeRestore completes a result of findResumableOrder.
func (a *Restorer) resumeRestore(ctx context.Context, order *orderRecord, state *registry.State, options Options) (*Result, error) {
	a.ReportProgress("Finishing the interrupted restore %d. This seals nothing more; after a later rollback, use --group or --all.", order.ID)
	if err := a.ImportEvidence(ctx, journal.ListNewProofs(state, options.Evidence)); err != nil {
		return nil, err
	}
	// The log has these facts, so the call only waits for their barrier.
	if err := a.SendUpdate(ctx, a.Mesh.Authority.Sign(&registry.Update{Restores: order.listRestores()})); err != nil {
		return nil, err
	}
	return a.finishRestore(ctx, state, &order.Plan, options)
}

// finishRestore waits for the groups, and reports result together with what interrupted restores have sealed.
func (a *Restorer) finishRestore(ctx context.Context, state *registry.State, result *Result, options Options) (*Result, error) {
	if err := a.recordEnds(ctx, state); err != nil {
		return nil, err
	}
	skipped, err := a.SyncWithJournal(ctx, state)
	if err != nil {
		return nil, err
	}
	if err := a.WaitForNodes(ctx, a.ListOwners(result.Groups...), meshclient.CheckReady); err != nil {
		return nil, err
	}
	if result.MayLackEpochs {
		result.UnusedEpoch = registry.GetUnusedEpoch(state.Groups.GetRestoreID(topology.RegistryGroup))
	}
	orders, err := a.readUnfinishedOrders()
	if err != nil {
		return nil, err
	}
	for _, order := range orders {
		result.addSealedEpochs(slices.DeleteFunc(order.Plan.SealedEpochs, func(name meshclient.EpochName) bool {
			epoch := state.FindEpoch(name.Committee, name.Epoch)
			return epoch == nil || !epoch.IsRestored() && !isCompacted(epoch)
		}))
		// A run does not warn again about an epoch that an interrupted run has sealed.
		result.Warnings = append(result.Warnings, slices.DeleteFunc(order.Plan.Warnings, func(warning string) bool {
			return slices.Contains(result.Warnings, warning)
		})...)
	}
	if err := a.saveRestoreFiles(state, result); err != nil {
		return nil, fmt.Errorf("the groups are restored, but the result is not saved (it is safe to run the command again): %w", err)
	}
	if options.Report != nil {
		if err := options.Report(result); err != nil {
			return nil, err
		}
	}
	for _, order := range orders {
		if err := atomicfile.WriteDurably(a.getOrderPath(order, journal.FinishedSuffix), nil); err != nil {
			return nil, err
		}
	}
	// A lost update does not keep the groups on hold, because its correction needs them.
	return result, admin.CheckSkippedResolved(skipped)
}
