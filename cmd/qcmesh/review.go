package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/membership"
)

// addConfirmationFlag adds --yes to command. The returned function requires that flag, or an answer on the terminal.
func addConfirmationFlag(command *cobra.Command, usage string) membership.ConfirmFunc {
	isConfirmed := command.Flags().BoolP("yes", "y", false, usage)
	return func(ctx context.Context, damage string) error {
		if *isConfirmed {
			printWarnings([]string{damage})
			return nil
		}
		return requireConfirmation(ctx, damage, false)
	}
}
