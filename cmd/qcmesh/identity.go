package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/operations/keys"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
)

func newIdentityCommand(global *globalOptions) *cobra.Command {
	return newParentCommand("identity", "Issue, renew and revoke TLS identities", newIssueCommand(global), newRenewCommand(global), newRevokeCommand(global),
		newRequestCommand(global), newInstallCommand(global))
}

func addValidityFlag(command *cobra.Command) *time.Duration {
	validity := ca.DefaultValidity
	command.Flags().Var((*positiveDuration)(&validity), "validity", "lifetime of the certificate")
	return &validity
}

func printIdentities(w io.Writer, identities ...keys.IssuedIdentity) {
	fmt.Fprintln(w, "NAME\tEXPIRES\tDIRECTORY")
	for _, issued := range identities {
		fmt.Fprintf(w, "%s\t%s\t%s\n", issued.Name, issued.NotAfter.Format(time.RFC3339), issued.Directory)
	}
}

func newIssueCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "issue NAME --output DIRECTORY",
		Short: "Write a client directory for a new identity",
		Long:  "Write a client directory for a new identity. The name administrator/NAME gets the administrator role,\nand auditor/NAME the read-only auditor role. It needs no running node, but then use the current admin directory.",
		Args:  cobra.ExactArgs(1),
	}
	outputDirectory := command.Flags().String("output", "", "`directory` for ca.pem, cert.pem, key.pem and config.json")
	validity := addValidityFlag(command)
	requireFlags(command, "output")
	return global.bindAdminWith(admin.OpenOffline, command, func(ctx context.Context, mesh *membership.Manager, arguments []string) error {
		issued, err := keys.New(mesh).IssueIdentity(ctx, arguments[0], *outputDirectory, *validity)
		if err != nil {
			return err
		}
		return global.printResult(issued, func(w io.Writer) {
			if issued.RequestPath != "" {
				fmt.Fprintf(w, "Have the CA sign %s, then run `qcmesh identity install`.\n", issued.RequestPath)
				return
			}
			printIdentities(w, *issued)
		})
	})
}

func newRenewCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "renew [DIRECTORY...]",
		Short: "Replace cert.pem with a certificate that expires later",
		Long: "Replace cert.pem in each DIRECTORY, by default the mesh directory's admin, client and node\n" +
			"directories. The key stays. A running process uses the new file from its next handshake.",
	}
	validity, extraHosts := addValidityFlag(command), addExtraHostFlag(command)
	return global.bindAdminWith(admin.OpenOffline, command, func(_ context.Context, mesh *membership.Manager, directories []string) error {
		if err := mesh.Mesh.AddExtraHosts(*extraHosts); err != nil {
			return err
		}
		renewed, err := keys.New(mesh).RenewIdentities(directories, *validity)
		if err != nil && !errors.Is(err, keys.ErrNodesOmitted) {
			return err
		}
		return errors.Join(global.printResult(map[string]any{"identities": renewed}, func(w io.Writer) { printIdentities(w, renewed...) }), err)
	})
}

func newRevokeCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "revoke NAME", Short: "Permanently reject an identity on every node, open connections included", Args: cobra.ExactArgs(1)}
	addQuorumFlag(command)
	confirm := addConfirmationFlag(command, "continue even if a group loses its majority")
	isForced := command.Flags().Bool("force", false, "allow a name that this admin directory has not issued, or a node, which then stops until \"topology replace\" gives it a new key")
	return global.bindAdmin(command, func(ctx context.Context, mesh *membership.Manager, arguments []string) error {
		warnings, err := keys.New(mesh).RevokeIdentity(ctx, arguments[0], *isForced, confirm)
		if err != nil {
			return err
		}
		printWarnings(warnings)
		return global.printResult(map[string]any{"revoked": arguments[0]}, func(w io.Writer) { fmt.Fprintf(w, "Revoked %q.\n", arguments[0]) })
	})
}
