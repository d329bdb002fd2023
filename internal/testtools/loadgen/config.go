// Package loadgen sends open-loop load to a mesh and records every answer.
//
// A run has three stages. NewWorkload generates a population and a schedule from
// a seed, and signs everything. Prepare also registers the population and opens
// the connections. Run.Execute sends the schedule. Only the last stage is timed,
// and it works on pointer-free arrays, because it shares cores with the mesh.
package loadgen

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// SprayKind selects what a spray sends to its key.
type SprayKind string

// The kinds of spray.
const (
	SprayNone        SprayKind = ""
	SprayConflicting SprayKind = "conflicting" // authentic quorums for different digests
	SprayForged      SprayKind = "forged"      // invalid signatures, and then a valid certificate
	SprayReplayed    SprayKind = "replayed"    // one valid certificate
)

const (
	// maxRequestsPerShard keeps a shard under about 40 GB of signatures.
	maxRequestsPerShard = 50_000_000
	maxPopulation       = 1_000_000
	maxAgedEpochCount   = 100_000_000
)

// Config describes a run. Rates and counts are totals over all shards.
type Config struct {
	// Rate is the number of new valid certificates per second. All other requests
	// come on top of it.
	Rate     float64
	Duration time.Duration
	// WarmUp is the length of the untimed load before the timed part.
	WarmUp time.Duration
	// Timeout is how long a client retries one request.
	Timeout time.Duration
	// Seed fixes the shape of the population and the schedule, but no key or name.
	Seed uint64

	ClientCount    int
	CommitteeCount int
	SignerCount    int
	// StripeCount is 0 for the registry's default.
	StripeCount int
	// AgedEpochCount epochs are registered, sealed and pruned before the run. It is
	// rounded up to a multiple of CommitteeCount.
	AgedEpochCount int
	// RolloverOffsets are the times in the timed part at which every committee of the
	// valid load starts its next epoch, which is registered RolloverLead earlier.
	RolloverOffsets []time.Duration
	RolloverLead    time.Duration

	// ConflictRate is the number of contested keys per second.
	ConflictRate float64
	// MaxConflictGap bounds the time between a contested key's two certificates.
	MaxConflictGap time.Duration
	// EquivocatorCommitteeCount is the number of other committees that one
	// equivocator of each contested key belongs to.
	EquivocatorCommitteeCount int
	// RecheckShare and DirectShare are the numbers of re-checks per new
	// certificate that the client routes, and that go once to a random verifier.
	// Half of the latter have only one signature.
	RecheckShare, DirectShare float64

	Spray      SprayKind
	SprayCount int
	// SprayAt is the offset of the spray, which lasts one second.
	SprayAt time.Duration
	// RetryWithoutBackoff makes clients resend at once after a hold. It is off
	// because it amplifies overload; turn it on to test admission control. See
	// journal/decisions/load-generator.md.
	RetryWithoutBackoff bool
	// Coordinated and DisablePrecheck are those of client.Config.
	Coordinated, DisablePrecheck bool
	// Receipts asks for a receipt with each acceptance, except in a spray or at a chosen verifier.
	Receipts bool

	ShardIndex, ShardCount int
	// StartAt is the start of the timed part, or zero to start when ready. Shards
	// derive their common keys and names from it.
	StartAt time.Time
}

// DefaultConfig returns the realistic mix, at a low rate.
func DefaultConfig() Config {
	return Config{
		Rate: 1000, Duration: 10 * time.Second, WarmUp: 500 * time.Millisecond, Timeout: 30 * time.Second, Seed: 1,
		ClientCount: 16, CommitteeCount: 2000, SignerCount: 20_000, RolloverLead: 3 * time.Second,
		ConflictRate: 1, MaxConflictGap: 500 * time.Millisecond, EquivocatorCommitteeCount: 3,
		RecheckShare: 0.05, SprayCount: 5000, SprayAt: time.Second, ShardCount: 1,
	}
}

// Validate names each setting that is out of range.
func (c *Config) Validate() error {
	const day = 24 * time.Hour
	err := errors.Join(
		validateRange("rate", c.Rate, 0.001, maxRequestsPerShard),
		validateRange("duration", c.Duration, time.Millisecond, day),
		validateRange("warm-up", c.WarmUp, 0, day),
		validateRange("timeout", c.Timeout, time.Millisecond, day),
		validateRange("client count", c.ClientCount, 1, 100_000),
		validateRange("committee count", c.CommitteeCount, 1, maxPopulation),
		validateRange("signer count", c.SignerCount, memberCount, maxPopulation),
		validateRange("stripe count", c.StripeCount, 0, maxPopulation),
		validateRange("conflict rate", c.ConflictRate, 0, 100),
		validateRange("equivocator committee count", c.EquivocatorCommitteeCount, 1, 1000),
		validateRange("re-check share", c.RecheckShare, 0, 1),
		validateRange("shard count", c.ShardCount, 1, 10_000),
		validateRange("shard index", c.ShardIndex, 0, c.ShardCount-1),
		validateRange("aged epoch count", c.AgedEpochCount, 0, maxAgedEpochCount),
		c.validateRollovers(),
		c.validateSpray(),
	)
	if err != nil {
		return err
	}
	if c.ShardCount > 1 && c.StartAt.IsZero() {
		return errors.New("a sharded run needs a start time (--start-at), the same for all shards")
	}
	return validateRange("certificate count per shard", c.countPerShard(c.Rate, c.WarmUp+c.Duration), 0, maxRequestsPerShard)
}

func (c *Config) validateSpray() error {
	if c.Spray == SprayNone {
		return nil
	}
	if kinds := []SprayKind{SprayConflicting, SprayForged, SprayReplayed}; !slices.Contains(kinds, c.Spray) {
		return fmt.Errorf("spray is %q, expected one of %v", c.Spray, kinds)
	}
	return errors.Join(
		validateRange("spray count", c.SprayCount, 1, maxRequestsPerShard),
		validateRange("spray offset", c.SprayAt, 0, c.Duration),
	)
}

func validateRange[T int | float64 | time.Duration](name string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, minimum, maximum)
}

// computeShare returns this shard's part of total.
func (c *Config) computeShare(total int) int {
	return (total + c.ShardCount - 1 - c.ShardIndex) / c.ShardCount
}

func (c *Config) countPerShard(rate float64, duration time.Duration) int {
	return c.computeShare(int(rate*duration.Seconds() + 0.5))
}

// computeOffset returns the time of this shard's request at index, in an evenly
// spaced stream that the shards send in turn.
func (c *Config) computeOffset(index int, rate float64) time.Duration {
	return time.Duration(float64(index*c.ShardCount+c.ShardIndex) / rate * float64(time.Second))
}
