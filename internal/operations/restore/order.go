package restore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	orderFormatVersion = 1
	// maxResumptionAge separates the rerun of an interrupted restore from a run for a later rollback.
	maxResumptionAge = time.Hour
	// minSkippedEpochIDs exceeds the number of epochs that a rollback erases: it is a year's at 2,800 a day.
	minSkippedEpochIDs = 1 << 20
	// epochIDClockStart is 2025-01-01 in Unix seconds.
	epochIDClockStart = 1_735_689_600
	// clockStepPeriod, 4.9 hours in nanoseconds, bounds the step that the clock adds to a restore ID which is ahead of it.
	clockStepPeriod = 1 << 44
	// maxAwaitedClockLead bounds the lead of a restore ID for which a restore waits instead of taking that step.
	maxAwaitedClockLead = time.Minute
)

// orderRecord is the journal's record of a restore, from before its first order is sent.
type orderRecord struct {
	FormatVersion  int    `json:"formatVersion"`
	ID             uint64 `json:"id,string"`
	MinIncarnation uint64 `json:"minIncarnation,string"`
	Plan           Result `json:"plan"`
	// BootIDs has those of the nodes that answered for the plan. Earlier releases omit it.
	BootIDs map[topology.NodeID]uint64 `json:"bootIds,omitempty"`
	// PlanTime is when BootIDs was filled. Earlier releases omit it.
	PlanTime time.Time `json:"planTime,omitzero"`
	journal.OrderTime
	// minNextEpochID exceeds the epoch IDs of those nodes' orphans.
	minNextEpochID uint32
}

func (a *Restorer) getOrderPath(order *orderRecord, suffix string) string {
	return filepath.Join(a.Journal.Directory, fmt.Sprint(order.ID, suffix))
}

func (a *Restorer) appendOrder(order *orderRecord) error {
	content, err := json.Marshal(order)
	if err := cmp.Or(err, atomicfile.MakeDirectory(a.Journal.Directory, 0o700)); err != nil {
		return err
	}
	return atomicfile.WriteDurably(a.getOrderPath(order, journal.OrderSuffix), content)
}

func (a *Restorer) readOrders() ([]*orderRecord, error) {
	paths, err := a.Journal.ListPaths(journal.OrderSuffix)
	orders := make([]*orderRecord, len(paths))
	for index, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		orders[index] = new(orderRecord)
		if json.Unmarshal(content, orders[index]) != nil || orders[index].FormatVersion != orderFormatVersion || len(orders[index].Plan.Groups) == 0 {
			return nil, fmt.Errorf("%s is damaged or not in format version %d; take it from a backup, or move it away", path, orderFormatVersion)
		}
	}
	return orders, err
}

// readUnfinishedOrders returns those whose command did not report a result.
func (a *Restorer) readUnfinishedOrders() ([]*orderRecord, error) {
	orders, err := a.readOrders()
	return slices.DeleteFunc(orders, func(order *orderRecord) bool {
		return atomicfile.IsPresent(a.getOrderPath(order, journal.FinishedSuffix))
	}), err
}

func (o *orderRecord) listRestores() []registry.Restore {
	restores := make([]registry.Restore, len(o.Plan.Groups))
	for index, group := range o.Plan.Groups {
		restores[index] = registry.Restore{ID: o.ID, Group: group}
	}
	return restores
}

// findSealedOrder returns the last of the unfinished orders if its seal is in state. If the last ones are
// repetitions that were interrupted before their seals, it returns the order that they repeat. Otherwise it returns nil.
func findSealedOrder(orders []*orderRecord, state *registry.State, now time.Time) *orderRecord {
	last := orders[len(orders)-1]
	for _, order := range slices.Backward(orders) {
		if order != last && (!order.needsRepetition(now) || !slices.Equal(order.Plan.Groups, last.Plan.Groups)) {
			break
		}
		if state.Groups.GetRestoreID(order.Plan.Groups[0]) == order.ID {
			return order
		}
	}
	return nil
}

// checkResumable fails if a report of this restore, whose seal is in state, could pass for that of a new one.
func (o *orderRecord) checkResumable(state *registry.State, now time.Time) error {
	for _, group := range o.Plan.Groups {
		if state.Groups.GetUsage(group).OpenEpochCount > 0 {
			return fmt.Errorf("the interrupted restore %d has stored its seal, but group %d has served new epochs since", o.ID, group)
		}
	}
	if o.ID < uint64(max(now.Add(-maxResumptionAge).UnixNano(), 0)) {
		return fmt.Errorf("the interrupted restore %d has stored its seal, but is older than %s", o.ID, maxResumptionAge)
	}
	return nil
}

// checkNotRestarted fails if a group that a rerun of order would not seal may have been rolled back since.
func (a *Restorer) checkNotRestarted(order *orderRecord, statuses []meshclient.StatusReply) error {
	for _, group := range a.ListGroups() {
		restarted := order.listPossiblyRestarted(a.ListOwners(group), statuses, time.Now())
		if !slices.Contains(order.Plan.Groups, group) && len(restarted) >= a.Layout.BlockingCount() {
			return fmt.Errorf("the interrupted restore %d of groups %v has stored its seal, but %v of group %d have restarted since, or did not answer", order.ID, order.Plan.Groups, restarted, group)
		}
	}
	return nil
}

// listPossiblyRestarted returns those of one group's owners that may have restarted since the plan. It omits an owner that answers
// only now, as after a pause, if its boot is older than the plan. In case the clock has gone back, another owner must also have run throughout.
func (o *orderRecord) listPossiblyRestarted(owners []topology.NodeID, statuses []meshclient.StatusReply, now time.Time) []topology.NodeID {
	getBootID := func(owner topology.NodeID) uint64 { return meshclient.FindStatus(statuses, owner).Response.GetBootId() }
	hasSameBoot := func(owner topology.NodeID) bool { return getBootID(owner) != 0 && getBootID(owner) == o.BootIDs[owner] }
	if !slices.ContainsFunc(owners, hasSameBoot) {
		return owners
	}
	planAge := now.Sub(o.PlanTime)
	return slices.DeleteFunc(owners, func(owner topology.NodeID) bool {
		bootAge := time.Duration(meshclient.FindStatus(statuses, owner).Response.GetBootAgeMillis()) * time.Millisecond
		return hasSameBoot(owner) || o.BootIDs[owner] == 0 && planAge >= 0 && bootAge > planAge
	})
}

// needsRepetition reports whether the rerun of this restore, whose seal is in the log, must be a new restore. A rollback may
// have erased an earlier rerun and the use of its unused epoch. The age of an ID that is ahead of now is unknown.
func (o *orderRecord) needsRepetition(now time.Time) bool {
	return o.Plan.MayLackEpochs || o.ID > uint64(max(now.UnixNano(), 0))
}

// chooseNextEpochID returns an ID above those of the epochs that the rollback has erased from state. The ID grows by one for
// each second since state's last restore, which puts it above those that followed an erased restore of the same backup.
// That estimate is for the disks that start later. The others have reported their orphans.
func (o *orderRecord) chooseNextEpochID(state *registry.State) uint32 {
	seconds := countEpochIDSeconds(o.ID)
	elapsedSeconds := seconds - min(seconds, countEpochIDSeconds(state.Groups.GetRestoreID(topology.RegistryGroup)))
	return uint32(min(max(uint64(state.EpochCount())+minSkippedEpochIDs+elapsedSeconds, seconds, uint64(o.minNextEpochID)), uint64(registry.MaxNextEpochID)))
}

func countEpochIDSeconds(restoreID uint64) uint64 {
	return min(max(restoreID/uint64(time.Second), epochIDClockStart)-epochIDClockStart, math.MaxInt32)
}

// chooseRestoreID exceeds knownID, and always depends on now: two restores of one backup have the same knownID, and must name different epochs.
func chooseRestoreID(knownID uint64, now time.Time) uint64 {
	clock := uint64(max(now.UnixNano(), 0))
	if knownID > clock {
		return knownID + registry.MinRestoreInterval + clock%clockStepPeriod
	}
	return max(knownID+registry.MinRestoreInterval, clock)
}

// getClockDelay returns how long a restore waits for the clock to pass knownID, so that its own ID is below those of later restores.
// The delay is twice the lead: two restores that start at different times must also end their waits at different times.
func getClockDelay(knownID uint64, now time.Time) time.Duration {
	if clock := uint64(max(now.UnixNano(), 0)); knownID > clock && knownID-clock <= uint64(maxAwaitedClockLead) {
		return 2 * time.Duration(knownID-clock)
	}
	return 0
}

// checkClock fails if now is further ahead of most nodes' clocks than a later restore would wait. The restore's ID would force those of its
// successors ahead too, where they are not in the order of time. The check precedes the order's file, whose ID each later restore exceeds.
func checkClock(statuses []meshclient.StatusReply, now time.Time) error {
	clocks := meshclient.ListClocks(statuses)
	if len(clocks) == 0 {
		return nil
	}
	if lead := now.Sub(clocks[len(clocks)/2]); lead > maxAwaitedClockLead {
		return fmt.Errorf("this machine's clock is %s ahead of most nodes' clocks, expected at most %s; correct the clocks, because a restore's ID is its time",
			lead.Round(time.Second), maxAwaitedClockLead)
	}
	return nil
}

// chooseOrder exceeds every restore ID in the journal, in the log and at the owners, even if the clock has gone
// back: an earlier restore in the log would otherwise activate the groups unsealed. The ID stays at the clock if
// it can, so that it is also below that of a later restore which knows nothing of this one.
func (a *Restorer) chooseOrder(ctx context.Context, statuses []meshclient.StatusReply, owners []topology.NodeID, loggedID uint64, mayWait bool) (*orderRecord, error) {
	journal, err := a.Journal.ReadEntries()
	if err != nil {
		return nil, err
	}
	orders, err := a.readOrders()
	if err != nil {
		return nil, err
	}
	id, incarnation := loggedID, uint64(0)
	for _, entry := range journal {
		id = max(id, entry.RestoreID)
	}
	for _, order := range orders {
		id, incarnation = max(id, order.ID), max(incarnation, order.MinIncarnation)
	}
	chosen := &orderRecord{FormatVersion: orderFormatVersion, BootIDs: map[topology.NodeID]uint64{}, PlanTime: time.Now()}
	for _, status := range statuses {
		id, incarnation = max(id, status.Response.GetRestoreId()), max(incarnation, status.Response.GetIncarnation())
		chosen.BootIDs[status.Node], chosen.minNextEpochID = status.Response.GetBootId(), max(chosen.minNextEpochID, status.Response.GetMinNextEpochId())
	}
	if clocks := meshclient.ListClocks(statuses); len(clocks) > 0 {
		chosen.NodeTime = clocks[len(clocks)/2]
	}
	for _, owner := range owners {
		saved, err := meshclient.CallAny(ctx, &a.Observer, []topology.NodeID{owner}, meshclient.NodeClient.ListReceivedUpdates, &qcmeshv1.ListReceivedUpdatesRequest{OmitFiles: true})
		if err != nil {
			return nil, fmt.Errorf("list the earlier restore orders: %w", err)
		}
		id, incarnation = max(id, saved.RestoreId), max(incarnation, saved.MinIncarnation)
	}
	if incarnation = max(id, incarnation); incarnation > math.MaxUint64-2*registry.MinRestoreIDStep-clockStepPeriod {
		return nil, fmt.Errorf("a node or the journal has the restore ID or incarnation %d, which leaves no room for a higher one", incarnation)
	}
	if err := checkClock(statuses, time.Now()); err != nil {
		return nil, err
	}
	if delay := getClockDelay(id, time.Now()); delay > 0 && mayWait {
		a.ReportProgress("Waiting %s, because restore %d is ahead of the clock.", delay.Round(time.Millisecond), id)
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	chosen.ID = chooseRestoreID(id, time.Now())
	chosen.MinIncarnation = max(chosen.ID, incarnation+registry.MinRestoreIDStep)
	return chosen, nil
}

// orderSender delivers restore orders. An order is valid for one boot of a node, so a node
// that restarts or sets its store aside needs another.
type orderSender struct {
	admin *Restorer
	order *orderRecord
	// results has nil for a boot that has stored its order, and otherwise its rejection.
	results map[nodeBoot]error
}

type nodeBoot struct {
	node   topology.NodeID
	bootID uint64
}

// beginRestores returns once the order's groups have recovered from their surviving
// data. They decide nothing until the registry log holds its restores.
func (a *Restorer) beginRestores(ctx context.Context, order *orderRecord, answering []topology.NodeID, approver *logApprover) error {
	sender, target := orderSender{admin: a, order: order, results: map[nodeBoot]error{}}, meshclient.NewLogTarget()
	owners := a.ListOwners(order.Plan.Groups...)
	nodes := owners
	if slices.Contains(order.Plan.Groups, topology.RegistryGroup) {
		nodes = answering
	}
	return a.WaitUntil(ctx, func() error {
		statuses := a.FetchStatuses(ctx, nodes)
		// Rolled-back acceptors without the longest log could choose a second entry for an index.
		if err := cmp.Or(approver.approveLongestLog(ctx, statuses), target.CheckReached(statuses)); err != nil {
			return err
		}
		var recovering error
		// The registry group is last: once it appends entries, no other group may adopt an abandoned log.
		for _, owner := range slices.Backward(owners) {
			status := meshclient.FindStatus(statuses, owner).Response
			boot := nodeBoot{owner, status.BootId}
			switch rejection, hasAnswered := sender.results[boot]; {
			case rejection != nil: // The boot ID is unchanged, so no restart caused the rejection.
				return fmt.Errorf("begin the restore of group %d: %s %w: %w", a.Layout.Group(owner), owner, meshclient.ErrRejected, rejection)
			case !hasAnswered:
				if err := a.checkLogShared(statuses, owner); err != nil {
					recovering = err
					continue
				}
				if err := sender.sendOrder(ctx, boot); err != nil {
					return fmt.Errorf("%s: %w", owner, err)
				}
				recovering = fmt.Errorf("%s: its recovery has not finished", owner)
			case !status.NeedsRestore && !status.Ready: // After its order, a node needs only the seal once it has recovered.
				recovering = fmt.Errorf("%s: %w", owner, meshclient.CheckReady(status))
			}
		}
		return recovering
	})
}

// checkLogShared fails for an owner of the registry group whose log differs from that of the group's majority.
// An order makes its log a part of the restore, and one that has just started may have an abandoned log.
func (a *Restorer) checkLogShared(statuses []meshclient.StatusReply, owner topology.NodeID) error {
	if a.Layout.Group(owner) != topology.RegistryGroup {
		return nil
	}
	own := meshclient.FindStatus(statuses, owner).Response.Checkpoint
	holders := slices.DeleteFunc(a.ListOwners(topology.RegistryGroup), func(other topology.NodeID) bool {
		return !bytes.Equal(meshclient.FindStatus(statuses, other).Response.GetCheckpoint().GetHeadHash(), own.GetHeadHash())
	})
	if len(holders) < a.Layout.Majority() {
		return fmt.Errorf("%s: only %v have its registry log of %d entries, expected %d owners", owner, holders, own.GetSize(), a.Layout.Majority())
	}
	return nil
}

func (s *orderSender) sendOrder(ctx context.Context, boot nodeBoot) error {
	a := s.admin
	order := &registry.RestoreOrder{
		Restore: registry.Restore{ID: s.order.ID, Group: a.Layout.Group(boot.node)}, BootIDs: []uint64{boot.bootID}, MinIncarnation: s.order.MinIncarnation,
	}
	request := &qcmeshv1.BeginRestoreRequest{SignedOrder: a.Mesh.Authority.Sign(order)}
	err := meshclient.CallEach(ctx, &a.Observer, []topology.NodeID{boot.node}, meshclient.NodeClient.BeginRestore, request)[0].Err
	if err == nil || meshclient.IsPermanent(err) {
		s.results[boot] = err
	}
	return err
}
