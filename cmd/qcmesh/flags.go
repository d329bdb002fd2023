package main

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// positiveDuration is a flag value that rejects zero and negative durations.
type positiveDuration time.Duration

func (d *positiveDuration) String() string { return time.Duration(*d).String() }
func (*positiveDuration) Type() string     { return "duration" }

func (d *positiveDuration) Set(text string) error {
	value, err := time.ParseDuration(text)
	if err != nil || value <= 0 {
		return errors.New("expected a positive duration, such as 30s or 720h")
	}
	*d = positiveDuration(value)
	return nil
}

// decimal is a flag value in base 10. The standard one reads round 010 as 8.
type decimal uint64

func (d *decimal) String() string { return strconv.FormatUint(uint64(*d), 10) }
func (*decimal) Type() string     { return "uint" }

func (d *decimal) Set(text string) error {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return errors.New("expected an unsigned 64-bit decimal integer")
	}
	*d = decimal(value)
	return nil
}

var keyFlagNames = []string{"committee", "epoch", "round"}

func addKeyFlags(command *cobra.Command, key *certificate.Key) {
	command.Flags().StringVar(&key.Committee, "committee", "", "committee name")
	command.Flags().Var((*decimal)(&key.Epoch), "epoch", "committee epoch")
	command.Flags().Var((*decimal)(&key.Round), "round", "round within the epoch")
}

func parseGroupID(text string) (topology.GroupID, error) {
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("group %q is invalid, expected a number from `qcmesh status`", text)
	}
	return topology.GroupID(number), nil
}

// parseEach parses every element of texts, and stops at the first error.
func parseEach[T any](texts []string, parse func(string) (T, error)) (values []T, err error) {
	values = make([]T, len(texts))
	for index, text := range texts {
		values[index], err = parse(text)
		if err != nil {
			return nil, err
		}
	}
	return values, nil
}
