package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/explain"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
)

func newExplainCommand(global *globalOptions) *cobra.Command {
	var signed *certificate.Certificate
	command := &cobra.Command{
		Use:   "explain CERTIFICATE_FILE",
		Short: "Say why a certificate is accepted, refused or held, and what to run, without submitting it",
		Long: "Say why the certificate in CERTIFICATE_FILE (\"-\" for standard input) is accepted, refused or held,\n" +
			"and what to run. The mesh never gets its signatures, and stores nothing. The exit status\n" +
			"is 0 for every explanation, and none permits a payment: only `qcmesh verify` gives a verdict.",
		Args: cobra.ExactArgs(1),
		PreRunE: func(_ *cobra.Command, arguments []string) (err error) {
			signed, err = apiconvert.ReadCertificate(arguments[0])
			return err
		},
	}
	return bindOpened(command, func(ctx context.Context, mesh *admin.Admin, arguments []string) error {
		view, err := reports.New(mesh).FetchKeyView(ctx, signed.Key)
		if err != nil {
			return err
		}
		explanation := explain.ExplainCertificate(signed, view)
		return global.printResult(explanation, func(w io.Writer) { global.printExplanation(w, explanation, arguments[0]) })
	}, func(ctx context.Context, options meshclient.Options) (*admin.Admin, error) {
		return admin.OpenStatusReader(ctx, global.directory, options)
	})
}

func (g *globalOptions) printExplanation(w io.Writer, e *explain.Explanation, certificatePath string) {
	fmt.Fprintf(w, "Committee %s, epoch %d, round %d: the mesh would %s this certificate (%s).\n\nWhy:\n", e.Committee, e.Epoch, e.Round, e.ExpectedVerdict, e.ExpectedReason)
	for _, finding := range e.Findings {
		fmt.Fprintf(w, "  %s\n", finding)
	}
	if len(e.Signers) > 0 {
		fmt.Fprintln(w, "\nSignatures:")
	}
	for _, signer := range e.Signers {
		fmt.Fprintf(w, "  %s\t%s", cmp.Or(signer.ID, signer.PublicKey), signer.Status)
		if signer.Cause != "" {
			fmt.Fprintf(w, ": %s", signer.Cause)
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintln(w, "\nWhat to do:")
	for index, step := range e.Steps {
		fmt.Fprintf(w, "  %d. %s\n", index+1, step.Text)
		if len(step.Arguments) > 0 {
			fmt.Fprintf(w, "       %s\n", g.formatCommand(step.Arguments, certificatePath))
		}
	}
}

// formatCommand returns a command line for a shell.
func (g *globalOptions) formatCommand(arguments []string, certificatePath string) string {
	words := []string{"qcmesh"}
	if g.directory != defaultDirectory && !slices.Contains(arguments, "--directory") {
		words = append(words, "--directory", g.directory)
	}
	if index := slices.Index(arguments, explain.CertificatePlaceholder); index >= 0 && certificatePath != "-" {
		arguments = slices.Replace(slices.Clone(arguments), index, index+1, certificatePath)
	}
	return shellescape.QuoteCommand(append(words, arguments...))
}
