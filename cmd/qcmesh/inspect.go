package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func newRecordCommand(global *globalOptions) *cobra.Command {
	var key certificate.Key
	command := &cobra.Command{Use: "record --committee NAME --epoch N --round N", Short: "Show a decision key's owners, statements and acceptance marks", Args: cobra.NoArgs}
	addKeyFlags(command, &key)
	requireFlags(command, keyFlagNames...)
	return global.bindObserver(command, func(ctx context.Context, mesh *meshclient.Observer, _ []string) error {
		record, err := mesh.FetchRecord(ctx, key)
		if err != nil {
			return fmt.Errorf("read %s: %w", key, err)
		}
		saveToJournal(global.directory, func(journal *admin.Admin) error { return journal.SaveRecordProofs(key, record) })
		return global.printResult(record, func(w io.Writer) { printRecord(w, record) })
	})
}

func printRecord(w io.Writer, record *qcmeshv1.GetRecordResponse) {
	fmt.Fprintf(w, "Owners: %s\nStatements: %d\n", strings.Join(record.Owners, ", "), len(record.Statements))
	idByKey := map[string]string{}
	for _, statement := range record.Statements {
		idByKey[string(statement.PublicKey)] = statement.Id
		fmt.Fprintf(w, "  signer %s\t%s\tdigest %s\n", statement.Id, formatBase64(statement.PublicKey), formatBase64(statement.HeadDigest))
	}
	fmt.Fprintf(w, "Marks (possibly accepted digests): %d\n", len(record.Marks))
	for _, mark := range record.Marks {
		audit := "another client"
		if mark.Client != "" {
			audit = fmt.Sprintf("%s  client %q", time.UnixMilli(mark.UnixTimeMs).UTC().Format(time.RFC3339), mark.Client)
		}
		fmt.Fprintf(w, "  digest %s  %d signers  %s\n", formatBase64(mark.HeadDigest), len(mark.PublicKeys), audit)
		signers := make([]string, len(mark.PublicKeys))
		for index, publicKey := range mark.PublicKeys {
			signers[index] = cmp.Or(idByKey[string(publicKey)], formatBase64(publicKey))
		}
		fmt.Fprintf(w, "    %s\n", strings.Join(signers, " "))
	}
	if record.HistoryIncomplete {
		fmt.Fprintln(w, historyIncompleteNotice)
	}
}

func newCommitteeCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "committee [NAME]", Short: "Show attainable weights against thresholds; with NAME, also the members", Args: cobra.MaximumNArgs(1)}
	return global.bindReader(command, func(ctx context.Context, mesh *admin.Admin, arguments []string) error {
		view, err := mesh.FetchRegistryView(ctx)
		if err != nil {
			return err
		}
		name := strings.Join(arguments, "")
		list, err := reports.DescribeCommittees(view, name)
		if err != nil {
			return err
		}
		return global.printResult(list, func(w io.Writer) {
			printCommittees(w, list.Committees, name != "")
			if list.OmittedEpochCount > 0 {
				fmt.Fprintf(w, "\n%d older epochs are not shown. None of them is disabled.\n", list.OmittedEpochCount)
			}
		})
	})
}

func printCommittees(w io.Writer, committees []reports.Committee, withMembers bool) {
	fmt.Fprintln(w, "COMMITTEE\tEPOCH\tMEMBERS\tATTAINABLE WEIGHT\tTHRESHOLD\tSTATE")
	for _, committee := range committees {
		state := string(committee.State)
		if committee.State != reports.CommitteeSealed && committee.SealedThroughRound != nil {
			state += fmt.Sprintf(", sealed through round %d", *committee.SealedThroughRound)
		}
		if round := committee.PendingSealThroughRound; round != nil && *round == registry.AllRounds {
			state += ", seal pending"
		} else if round != nil {
			state += fmt.Sprintf(", seal through round %d pending", *round)
		}
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\t%s\n", committee.Committee, committee.Epoch, len(committee.Members), committee.AttainableWeight, committee.Threshold, state)
	}
	if !withMembers {
		return
	}
	for _, committee := range committees {
		fmt.Fprintf(w, "\nEpoch %d, on groups %v, if every member signs:\n", committee.Epoch, committee.Groups)
		for _, member := range committee.Members {
			printSigner(w, member.ID+"\t"+member.PublicKey, member.Status, member.SharedAncestor)
		}
	}
}

func newLineageCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "lineage SIGNER SIGNER",
		Short: "Show why two signers count once",
		Long:  "Show the paths from two signers to an ancestor that they share. A signer is a lineage ID or a base64 public key.",
		Args:  cobra.ExactArgs(2),
	}
	asGraphviz := command.Flags().Bool("graphviz", false, "print a drawing in the DOT language")
	return global.bindReader(command, func(ctx context.Context, mesh *admin.Admin, arguments []string) error {
		view, err := mesh.FetchRegistryView(ctx)
		if err != nil {
			return err
		}
		first, second := reports.ResolveLineageID(view.State, arguments[0]), reports.ResolveLineageID(view.State, arguments[1])
		trace, err := view.Lineage().TraceSharedAncestor(first, second)
		if err != nil {
			return err
		}
		return global.printResult(trace, func(w io.Writer) {
			switch {
			case *asGraphviz:
				fmt.Fprint(w, trace.FormatGraphviz())
			case trace.SharedAncestor == "":
				fmt.Fprintf(w, "%s and %s are independent: they share no declared ancestor.\n", first, second)
			default:
				fmt.Fprintf(w, "%s and %s count once: both descend from %s.\n", first, second, trace.SharedAncestor)
				for _, path := range trace.Paths {
					fmt.Fprintf(w, "  %s\n", strings.Join(path, " -> "))
				}
			}
		})
	})
}
