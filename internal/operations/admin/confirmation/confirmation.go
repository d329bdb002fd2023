// Package confirmation describes a permanent step to the operator who must confirm it.
package confirmation

import (
	"context"
)

// Effect describes a permanent step before it is taken.
type Effect struct {
	// Summary has one sentence per consequence.
	Summary []string
	// Damage is a clause that says what a drastic step breaks. It is empty for an ordinary step.
	Damage string
}

// ReviewFunc receives the effect of a step. If it returns an error, nothing changes.
type ReviewFunc func(context.Context, Effect) error
