package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
)

// verifyMemoryLimitBytes is where `verify` starts to collect garbage. Collections below it
// took 30% of the command's CPU time.
const verifyMemoryLimitBytes = 64 << 20

func newVerifyCommand(global *globalOptions) *cobra.Command {
	var clientDirectory, receiptPath string
	timeout := 5 * time.Second
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Ask the mesh for its verdict on a certificate",
		Long: `Ask the mesh for its verdict on the certificate in FILE ("-" for standard input).

Exit status:
  0  accept
  1  refuse
  2  usage or input error
  3  hold, or no answer: the outcome is unknown
  4  refuse, but another service may have acted on this key: reconcile`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			debug.SetMemoryLimit(verifyMemoryLimitBytes)
			debug.SetGCPercent(-1)
			signed, err := apiconvert.ReadCertificate(arguments[0])
			if err != nil {
				return err
			}
			includeReceipt := command.Flags().Changed("receipt")
			if includeReceipt { // fail before the mesh stores anything
				if err := checkReceiptPath(receiptPath, signed); err != nil {
					return err
				}
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			result, err := verifyCertificate(ctx, cmp.Or(clientDirectory, meshdirectory.GetClientDirectory(global.directory)), signed, includeReceipt)
			if err != nil {
				return err
			}
			if result.Receipt != nil {
				if err := writeReceipt(receiptPath, result.Receipt); err != nil {
					return fmt.Errorf("the mesh accepted the certificate, but its receipt was not saved; repeat the command: %w", err)
				}
			}
			failureStatus := exitHold
			if result.NeedsReconciliation() {
				failureStatus = exitReconcile
			} else if result.Verdict == certificate.VerdictRefuse {
				failureStatus = exitNegative
			}
			return global.printAnswer(result.Verdict == certificate.VerdictAccept, failureStatus, apiconvert.ResultToProto(result), func(w io.Writer) {
				printVerdict(w, result)
			})
		},
	}
	command.Flags().Var((*positiveDuration)(&timeout), "timeout", "time limit for retrying holds")
	command.Flags().StringVar(&clientDirectory, "client-directory", "", "`directory` of the client identity (default DIRECTORY/client)")
	command.Flags().StringVar(&receiptPath, "receipt", "", "write the receipt of an acceptance to this `file`; replaces only a receipt of the same key and digest")
	return command
}

func verifyCertificate(ctx context.Context, clientDirectory string, signed *certificate.Certificate, includeReceipt bool) (*certificate.Result, error) {
	config, err := client.LoadConfig(clientDirectory)
	if err != nil {
		return nil, err
	}
	mesh, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer mesh.Close()
	verify := mesh.Verify
	if includeReceipt {
		verify = mesh.VerifyWithReceipt
	}
	result, err := verify(ctx, signed)
	if err == nil || errors.Is(err, client.ErrRejected) {
		return result, err
	}
	// A verifier may have received the request, so the caller must treat it as a hold.
	printProgress("qcmesh: %v", err)
	return collector.ConvertToHold(err), nil
}

func printVerdict(w io.Writer, result *certificate.Result) {
	fmt.Fprintf(w, "%s (%s): %s\n", result.Verdict, result.Reason, result.Message())
	for _, signer := range result.Signers {
		printSigner(w, cmp.Or(signer.ID, signer.PublicKey.String()), signer.Status.String(), signer.SharedAncestor)
	}
	for _, digest := range result.PossiblyAcceptedDigests {
		fmt.Fprintf(w, "Possibly accepted earlier: %s\n", digest)
	}
	if result.HistoryIncomplete {
		fmt.Fprintln(w, historyIncompleteNotice)
	}
	if result.NeedsReconciliation() {
		fmt.Fprintln(w, "Do not pay. Reconcile: another service may have acted on this key.")
	}
}

const historyIncompleteNotice = "The history is incomplete: this key was pruned or restored."

func printSigner(w io.Writer, id, status, sharedAncestor string) {
	if sharedAncestor != "" {
		status += " (ancestor " + sharedAncestor + ")"
	}
	fmt.Fprintf(w, "  %s\t%s\n", id, status)
}
