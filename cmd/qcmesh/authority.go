package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/keys"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
)

func newAuthorityCommand(global *globalOptions) *cobra.Command {
	return newParentCommand("authority", "Enroll a recovery key, and replace the authority key with it", newEnrollCommand(global), newRotateCommand(global))
}

func (g *globalOptions) printAuthority(result *keys.Authority) error {
	printWarnings(result.Warnings)
	return g.printResult(result, func(w io.Writer) {
		fmt.Fprintf(w, "Generation:\t%d\nAuthority key:\t%s\nRecovery key:\t%s\nBack up the admin directory, and keep the recovery key offline.\n",
			result.Generation, result.AuthorityKey, result.RecoveryKey)
	})
}

func newEnrollCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "enroll --recovery-key FILE", Short: "Name the offline key that can replace a lost or stolen authority key", Args: cobra.NoArgs}
	addQuorumFlag(command)
	path := command.Flags().String("recovery-key", "", "Ed25519 private key `file` outside the mesh directory, created if absent")
	confirm := addConfirmationFlag(command, "continue even if stopped nodes may have a revocation that this admin directory lacks")
	requireFlags(command, "recovery-key")
	return global.bindAdmin(command, func(ctx context.Context, mesh *membership.Manager, _ []string) error {
		result, err := keys.New(mesh).EnrollRecoveryKey(ctx, *path, confirm)
		if err != nil {
			return err
		}
		return global.printAuthority(result)
	})
}

func newRotateCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "rotate --recovery-key FILE", Short: "Replace the authority key; the old one is not needed, and can then change nothing", Args: cobra.NoArgs}
	addQuorumFlag(command)
	var options keys.RotationOptions
	command.Flags().StringVar(&options.RecoveryKeyPath, "recovery-key", "", "`file` of the enrolled recovery key")
	command.Flags().StringVar(&options.NextRecoveryKeyPath, "next-recovery-key", "", "also replace the recovery key with this `file`, created if absent")
	command.Flags().BoolVar(&options.DiscardNewerAddressBook, "discard-address-book", false, "override a newer address book that a stolen key signed")
	reinstated := command.Flags().StringSlice("reinstate", nil, "`nodes` that get new keys for their existing disks, if their keys are revoked or from another copy of the admin directory")
	options.Confirm = addConfirmationFlag(command, "continue even if keys become revoked, stopped nodes may have an unknown revocation, or revocations or groups of the discarded address book stay")
	requireFlags(command, "recovery-key")
	return global.bindAdminWith(admin.OpenWithoutAuthorityKey, command, func(ctx context.Context, mesh *membership.Manager, _ []string) (err error) {
		if options.ReinstatedNodes, err = parseEach(*reinstated, topology.ParseNodeID); err != nil {
			return err
		}
		result, err := keys.New(mesh).RotateAuthority(ctx, options)
		if err != nil {
			return err
		}
		return global.printAuthority(result)
	})
}
