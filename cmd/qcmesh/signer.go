package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
)

// maxSignerTableRows bounds each table of `signer show`. Its JSON is complete.
const maxSignerTableRows = 50

func newSignerCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "show ID",
		Short: "Show a signer's status, committees, ancestors and proofs",
		Long: "Show a signer's status, committees, ancestors and proofs. ID is a lineage ID or a base64 public key. For an\n" +
			"ancestor, such as a machine, the committees and proofs are those of all signers that descend from it.",
		Args: cobra.ExactArgs(1),
	}
	return newParentCommand("signer", "Inspect a signer or one of its ancestors",
		global.bindReader(command, func(ctx context.Context, mesh *admin.Admin, arguments []string) error {
			view, err := mesh.FetchRegistryView(ctx)
			if err != nil {
				return err
			}
			report, err := reports.DescribeSigner(view, arguments[0])
			if err != nil {
				return err
			}
			return global.printResult(report, func(w io.Writer) { printSignerReport(w, report) })
		}))
}

func formatLineageStatus(node reports.LineageNode) string {
	switch {
	case node.RevokedID != "" && node.RevokedID != node.ID:
		return fmt.Sprintf("%s (ancestor %s is revoked)", node.Status, node.RevokedID)
	case node.RevokedID != "" && node.Status != reports.LineageRevoked && node.Status != reports.LineageRevocationPending:
		return fmt.Sprintf("%s (also revoked)", node.Status)
	}
	return string(node.Status)
}

func printSignerReport(w io.Writer, report *reports.SignerReport) {
	fmt.Fprintf(w, "ID:\t%s\nPublic key:\t%s\nStatus:\t%s\nParents:\t%s\n", report.ID, cmp.Or(report.PublicKey, "none"),
		formatLineageStatus(report.LineageNode), cmp.Or(formatNames(report.Parents), "none"))
	if len(report.FormerCommittees) > 0 {
		fmt.Fprintf(w, "Former committees:\t%s\n", formatNames(report.FormerCommittees))
	}
	printSignerTable(w, "Committee epochs", "COMMITTEE\tEPOCH\tSTATE\tATTAINABLE WEIGHT\tIF REVOKED\tTHRESHOLD\tMEMBERS", report.Epochs, func(epoch reports.SignerEpoch) string {
		members := make([]string, len(epoch.Members))
		for index, member := range epoch.Members {
			members[index] = fmt.Sprintf("%s (%s)", member.ID, member.Status)
		}
		return fmt.Sprintf("%s\t%d\t%s\t%d\t%d\t%d\t%s", epoch.Committee, epoch.Epoch, epoch.State,
			epoch.AttainableWeight, epoch.WeightIfRevoked, epoch.Threshold, formatNames(members))
	})
	printSignerTable(w, "Ancestors", "ID\tSTATUS\tPARENTS", report.Ancestors, func(node reports.LineageNode) string {
		return fmt.Sprintf("%s\t%s\t%s", node.ID, formatLineageStatus(node), formatNames(node.Parents))
	})
	printSignerTable(w, "Descendant signers", "ID\tSTATUS\tPUBLIC KEY", report.Descendants, func(node reports.LineageNode) string {
		return fmt.Sprintf("%s\t%s\t%s", node.ID, formatLineageStatus(node), node.PublicKey)
	})
	printSignerTable(w, "Proofs of equivocation", "SIGNER\tSTATE\tCOMMITTEE\tEPOCH\tROUND\tHEAD DIGESTS", report.Proofs, func(proof reports.SignerProof) string {
		state, digests := "pending", make([]string, len(proof.HeadDigests))
		if proof.Stored {
			state = "stored"
		}
		for index, digest := range proof.HeadDigests {
			digests[index] = formatBase64(digest)
		}
		return fmt.Sprintf("%s\t%s\t%s\t%d\t%d\t%s", proof.Signer, state, proof.Committee, proof.Epoch, proof.Round, strings.Join(digests, " "))
	})
}

func printSignerTable[Row any](w io.Writer, title, header string, rows []Row, formatRow func(Row) string) {
	fmt.Fprintf(w, "\n%s: %d\n", title, len(rows))
	if len(rows) > 0 {
		fmt.Fprintln(w, header)
	}
	for _, row := range rows[:min(len(rows), maxSignerTableRows)] {
		fmt.Fprintln(w, formatRow(row))
	}
	if omittedCount := len(rows) - maxSignerTableRows; omittedCount > 0 {
		fmt.Fprintf(w, "%d more are listed with --json.\n", omittedCount)
	}
}

// formatNames joins the first few of names, and counts the others.
func formatNames(names []string) string {
	const maxNameCount = 5
	if len(names) <= maxNameCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
}
