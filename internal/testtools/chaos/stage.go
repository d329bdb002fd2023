package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

const listingInterval = 250 * time.Millisecond

// stage is a load with committees of its own. A restore seals the committees that
// exist, so a run goes on with a new stage after each one.
type stage struct {
	*loadgen.Run
	start time.Time
	// seals has the commands on the stage's committees. A running task may write its End.
	seals []*history.Seal
}

// recordRestore adds seal for each committee that one of its erased groups serves.
func (s *stage) recordRestore(seal history.Seal) {
	for committee := range uint32(len(s.History.Committees)) {
		if slices.ContainsFunc(s.GetStripes(committee), func(group topology.GroupID) bool { return slices.Contains(seal.ErasedGroups, group) }) {
			seal.Committee = committee
			s.seals = append(s.seals, new(seal))
		}
	}
}

// progressError is a breach of RuleProgress after which a run cannot go on.
type progressError struct{ error }

func (i *injector) getStage() *stage { return i.stages[len(i.stages)-1] }

// runStages returns after the audit of the last stage, or at the first progressError.
func (i *injector) runStages(ctx context.Context) error {
	// Consecutive seeds begin with consecutive kinds of rollback, so few seeds cover all.
	rollbackIndex := int(i.config.Seed % uint64(len(rollbackKinds)))
	for index := range i.config.countStages() {
		if err := i.prepareStage(ctx, index); err != nil {
			return err
		}
		if err := i.runFaultsUnderLoad(ctx); err != nil {
			return err
		}
		fmt.Fprintln(i.config.Progress, "Faults ended; re-checking every certificate and all evidence")
		if err := i.auditMesh(ctx); err != nil {
			return &progressError{err}
		}
		if index == i.config.countStages()-1 {
			return i.checkStartWithDeadSite(ctx)
		}
		if err := i.rollBackAndRestore(ctx, rollbackKinds[rollbackIndex]); err != nil {
			return err
		}
		rollbackIndex = i.random.IntN(len(rollbackKinds))
	}
	return nil
}

// prepareStage registers a new load. The snapshots for the next rollback precede
// that, follow it, or stay those from before the last restore.
func (i *injector) prepareStage(ctx context.Context, index int) error {
	const beforeRegistration, afterRegistration, keepSnapshots = 0, 1, 2
	timing := i.random.IntN(keepSnapshots + min(index, 1))
	if timing == beforeRegistration {
		if err := i.takeSnapshots(); err != nil {
			return err
		}
	}
	load, err := loadgen.Prepare(ctx, i.directory, i.config.getLoadConfig(index), i.config.Progress)
	if err != nil {
		return &progressError{err}
	}
	load.History.Origin, load.History.RecordsSeals = i.start, true
	i.stages = append(i.stages, &stage{Run: load})
	if timing == afterRegistration {
		return i.takeSnapshots()
	}
	return nil
}

func (i *injector) runFaultsUnderLoad(ctx context.Context) error {
	current := i.getStage()
	current.start = time.Now()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return i.injectFaults(ctx, current.start.Add(current.History.Duration)) })
	tasks.Go(func() error {
		return i.sendWithListings(ctx, func(ctx context.Context) error { return current.SendTimed(ctx, current.start, current.Submit) })
	})
	return tasks.Wait()
}

// sendWithListings lists the evidence at random nodes until send returns.
func (i *injector) sendWithListings(ctx context.Context, send func(context.Context) error) error {
	current, sender := i.getStage(), startTask(ctx, send)
	var listings sync.WaitGroup
	defer listings.Wait()
	for ticks := time.Tick(listingInterval); ; {
		select {
		case <-sender.done:
			return sender.awaitResult(0)
		case <-ticks:
			// A listing may fail under faults. One that succeeds must be complete.
			listings.Go(func() { _ = current.RecordListing(ctx, i.addresses[rand.IntN(len(i.addresses))].API) })
		}
	}
}

// auditMesh asks the healed mesh about everything again, and returns the first
// breach of RuleProgress.
func (i *injector) auditMesh(ctx context.Context) error {
	if err := i.waitUntilReady(ctx, i.nodes); err != nil {
		return err
	}
	for _, s := range i.stages {
		if err := s.auditCertificates(ctx); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	for _, s := range i.stages {
		for id, address := range i.addresses {
			if err := retryUntilSuccess(ctx, func() error { return s.auditEvidence(ctx, address.API) }); err != nil {
				return fmt.Errorf("list the evidence at %s: %w", topology.NodeID(id), err)
			}
		}
	}
	var err error
	for _, directory := range i.revokedClientDirectories {
		err = errors.Join(err, checkClientIsRejected(ctx, directory))
	}
	return err
}

func (s *stage) auditCertificates(ctx context.Context) error {
	if err := s.SendAudit(ctx); err != nil {
		return err
	}
	for index := range s.History.Operations {
		if o := &s.History.Operations[index]; !o.IsDecided() && !o.IsSingleAttempt() {
			return fmt.Errorf("a request for %s in group %d was never decided (last reason: %s)", s.History.GetKey(o.Committee, o.Round), o.Group, o.Reason)
		}
	}
	return nil
}

// auditEvidence requires stored evidence from every contested key, unless a seal came
// before the decision of one of its digests. A sealed key need not record statements.
func (s *stage) auditEvidence(ctx context.Context, endpoint string) error {
	if err := s.RecordListing(ctx, endpoint); err != nil {
		return err
	}
	recorded := s.History
	stored := recorded.Listings[len(recorded.Listings)-1].IndexStored()
	unsealedDigests := s.findUnsealedDigests()
	for index := range recorded.Operations {
		o := &recorded.Operations[index]
		if o.Kind != history.KindConflict {
			continue
		}
		isSealed := slices.ContainsFunc(s.seals, func(seal *history.Seal) bool { return seal.Covers(o) })
		if isSealed && bits.OnesCount32(uint32(unsealedDigests[recorded.GetKey(o.Committee, o.Round)])) < 2 {
			continue
		}
		for _, member := range recorded.Committees[o.Committee].Members {
			if signer := &recorded.Lineage[member]; signer.Equivocator && !stored[string(signer.PublicKey)] {
				return fmt.Errorf("no evidence against %q is stored", signer.ID)
			}
		}
	}
	return nil
}

// findUnsealedDigests returns, for each contested key, the digests that were decided before any seal of it.
func (s *stage) findUnsealedDigests() map[certificate.Key]history.DigestSet {
	digests := make(map[certificate.Key]history.DigestSet)
	for index := range s.History.Operations {
		if o := &s.History.Operations[index]; o.Kind == history.KindConflict && o.IsDecided() && o.Reason != certificate.ReasonSealed {
			digests[s.History.GetKey(o.Committee, o.Round)] |= o.Digest.AsSet()
		}
	}
	return digests
}
