package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/admin/confirmation"
)

// addReviewFlag adds --yes to command. The returned function prints an effect, and
// requires that flag or an answer on the terminal if the effect has damage.
func addReviewFlag(command *cobra.Command, usage string) confirmation.ReviewFunc {
	isConfirmed := command.Flags().BoolP("yes", "y", false, usage)
	return func(ctx context.Context, effect confirmation.Effect) error {
		for _, sentence := range effect.Summary {
			printProgress("%s", sentence)
		}
		if effect.Damage == "" {
			return nil
		}
		if *isConfirmed {
			printWarnings([]string{effect.Damage})
			return nil
		}
		return requireConfirmation(ctx, effect.Damage, false)
	}
}
