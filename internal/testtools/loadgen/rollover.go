package loadgen

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

const maxRolloverCount = 1000

func (c *Config) validateRollovers() error {
	err := errors.Join(
		validateRange("rollover count", len(c.RolloverOffsets), 0, maxRolloverCount),
		validateRange("rollover lead", c.RolloverLead, 0, time.Hour),
	)
	var earliest time.Duration
	for _, offset := range c.RolloverOffsets {
		// Offsets ascend, and a registration falls within the timed part.
		err = errors.Join(err, validateRange("rollover offset", offset, max(earliest, c.RolloverLead), c.Duration))
		earliest = offset
	}
	return err
}

// getFirstRolloverCommittee returns the index in committees of the first epoch
// that the run registers during its timed part.
func (c *Config) getFirstRolloverCommittee(committees []history.Committee) int {
	return len(committees) - len(c.RolloverOffsets)*c.CommitteeCount
}

// addRolloverEpochs appends, for each rollover, the next epoch of every committee of
// the valid load. The checker treats each epoch as a committee of its own.
func (p *population) addRolloverEpochs(config *Config) {
	for index := range config.RolloverOffsets {
		for _, committee := range p.Committees[:config.CommitteeCount] {
			committee.Epoch += uint64(index) + 1
			p.Committees = append(p.Committees, committee)
		}
	}
}

// chooseCommittee returns a committee of the valid load, in the epoch that is
// current at offset. Re-checks and probes continue to use the earlier epochs.
func (p *planner) chooseCommittee(offset time.Duration) int {
	committee := int(p.zipf.Uint64())
	rolloverCount, _ := slices.BinarySearch(p.config.RolloverOffsets, offset+1)
	if rolloverCount == 0 {
		return committee
	}
	return p.config.getFirstRolloverCommittee(p.population.Committees) + (rolloverCount-1)*p.config.CommitteeCount + committee
}

// registerRollovers registers each rollover's epochs RolloverLead before their first use.
func (r *Run) registerRollovers(ctx context.Context, start time.Time) error {
	if r.config.ShardIndex != 0 {
		return nil
	}
	committees := r.History.Committees[r.config.getFirstRolloverCommittee(r.History.Committees):]
	for index, offset := range r.config.RolloverOffsets {
		update := &registry.Update{Committees: r.buildCommittees(committees[index*r.config.CommitteeCount:][:r.config.CommitteeCount])}
		due := start.Add(offset - r.config.RolloverLead)
		if err := SleepUntil(ctx, due); err != nil {
			return err
		}
		if _, err := r.administrator.Apply(ctx, update); err != nil {
			return fmt.Errorf("register the epochs of the rollover at %v: %w", offset, err)
		}
		fmt.Fprintf(r.progress, "Registered %d epochs for the rollover at %v in %v\n", len(update.Committees), offset, time.Since(due).Round(time.Millisecond))
	}
	return nil
}

// locateRolloverOperations sets the group of the operations whose epoch had no
// known placement when they were sent.
func (r *Run) locateRolloverOperations(ctx context.Context) error {
	if len(r.config.RolloverOffsets) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.config.Timeout)
	defer cancel()
	if err := r.waitForPlacements(ctx, r.History.Committees[len(r.stripes):]); err != nil {
		return err
	}
	for index := range r.History.Operations {
		r.setOperationGroup(&r.History.Operations[index])
	}
	return nil
}

// setOperationGroup sets the group of operation, if the placement of its epoch is known.
func (r *Run) setOperationGroup(operation *history.Operation) {
	if int(operation.Committee) < len(r.stripes) {
		operation.Group = r.stripes[operation.Committee].Locate(r.History.GetKey(operation.Committee, operation.Round))
	}
}
