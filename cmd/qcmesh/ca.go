package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/keys"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
)

const copyTrustAdvice = "Copy admin/ca.pem to every node's and client's directory outside this mesh directory."

func newCACommand(global *globalOptions) *cobra.Command {
	add := &cobra.Command{Use: "add", Short: "Trust a new CA beside the current one"}
	certificatePath := add.Flags().String("certificate", "", "PEM `file` with an external CA and its issuers (default: create a CA)")
	activate := &cobra.Command{Use: "activate", Short: "Sign with the CA that \"ca add\" created"}
	retire := &cobra.Command{Use: "retire", Short: "Trust only the newest CA, and close the connections of the others"}
	confirm := addConfirmationFlag(retire, "continue even if running services are disconnected")
	var skipNodes bool
	for _, command := range []*cobra.Command{activate, retire} {
		command.Flags().BoolVar(&skipNodes, "force", false, "do not check the nodes, for example because they are stopped")
	}
	return newParentCommand("ca", "Replace the certificate authority, or change to a company's own",
		global.bindCAStep(add, copyTrustAdvice, func(_ context.Context, mesh *membership.Manager) error { return keys.New(mesh).AddCA(*certificatePath) }),
		global.bindCAStep(activate, "Run `qcmesh identity renew` for every identity, then `qcmesh ca retire`.",
			func(ctx context.Context, mesh *membership.Manager) error {
				return keys.New(mesh).ActivateCA(ctx, skipNodes)
			}),
		global.bindCAStep(retire, copyTrustAdvice+"\nCheck receipts against admin/receipt-ca.pem, which keeps the retired CAs.",
			func(ctx context.Context, mesh *membership.Manager) error {
				return keys.New(mesh).RetireCAs(ctx, skipNodes, confirm)
			}),
	)
}

// bindCAStep makes command call run, and then print the trusted CAs and nextStep.
func (g *globalOptions) bindCAStep(command *cobra.Command, nextStep string, run func(context.Context, *membership.Manager) error) *cobra.Command {
	type trustedCA struct {
		Name     string    `json:"name"`
		NotAfter time.Time `json:"notAfter"`
	}
	command.Args = cobra.NoArgs
	return g.bindAdminWith(admin.OpenOffline, command, func(ctx context.Context, mesh *membership.Manager, _ []string) error {
		if err := run(ctx, mesh); err != nil {
			return err
		}
		var trusted []trustedCA
		for _, certificate := range keys.New(mesh).ListCAs() {
			trusted = append(trusted, trustedCA{certificate.Subject.CommonName, certificate.NotAfter})
		}
		return g.printResult(map[string]any{"trusted": trusted}, func(w io.Writer) {
			fmt.Fprintln(w, "TRUSTED CA\tEXPIRES")
			for _, entry := range trusted {
				fmt.Fprintf(w, "%q\t%s\n", entry.Name, entry.NotAfter.Format(time.RFC3339))
			}
			fmt.Fprintln(w, nextStep)
		})
	})
}

func addExtraHostFlag(command *cobra.Command) *[]string {
	return command.Flags().StringSlice("extra-host", nil, "host `names`, such as a load balancer's, for this and every later node certificate")
}

func newRequestCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "request [DIRECTORY...]",
		Short: "Write signing requests for an external CA",
		Long:  "Write request.pem in each DIRECTORY, by default the mesh directory's admin, client and node\ndirectories. The key stays.",
	}
	extraHosts := addExtraHostFlag(command)
	return global.bindAdminWith(admin.OpenOffline, command, func(_ context.Context, mesh *membership.Manager, directories []string) error {
		if err := mesh.Mesh.AddExtraHosts(*extraHosts); err != nil {
			return err
		}
		requests, err := keys.New(mesh).RequestCertificates(directories)
		if err != nil && !errors.Is(err, keys.ErrNodesOmitted) {
			return err
		}
		return errors.Join(global.printResult(map[string]any{"requests": requests}, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tREQUEST")
			for _, request := range requests {
				fmt.Fprintf(w, "%s\t%s\n", request.Name, request.Path)
			}
		}), err)
	})
}

func newInstallCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "install CERTIFICATE DIRECTORY", Short: "Check an external CA's certificate against request.pem, and make it cert.pem", Args: cobra.ExactArgs(2)}
	return global.bindAdminWith(admin.OpenOffline, command, func(_ context.Context, mesh *membership.Manager, arguments []string) error {
		installed, err := keys.New(mesh).InstallCertificate(arguments[0], arguments[1])
		if err != nil {
			return err
		}
		return global.printResult(installed, func(w io.Writer) { printIdentities(w, *installed) })
	})
}
