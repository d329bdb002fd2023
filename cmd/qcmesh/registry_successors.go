package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/base/outputfile"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
)

// successorFormat recognizes only committee lines, so that no file with lineage is replaced.
var successorFormat = outputfile.Format{Name: "a registry file with only committees", Recognize: func(path string) error {
	file, err := readRegistryFile(path)
	if err != nil {
		return err
	}
	if update := &file.Update; len(update.Lineage)+len(update.RevokedSigners)+len(update.Seals)+len(update.Prunes) > 0 {
		return errors.New("it has other lines")
	}
	return nil
}}

func newSuccessorsCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "successors --output FILE",
		Short: "Write a registry file with the next epoch of every committee",
		Long: "Write a registry file that repeats each committee's highest epoch under the next unused number, also after a restore.\n" +
			"It omits the ended committees, and changes nothing in the mesh. If a committee cannot reach its threshold,\n" +
			"it writes the epochs of the others, and the exit status is 1.",
		Args: cobra.NoArgs,
	}
	path := command.Flags().String("output", "", "the `file` to write, or - for standard output")
	requireFlags(command, "output")
	return global.bindRegistryAdmin(command, func(ctx context.Context, mesh *admin.Admin, _ []string) error {
		successors, err := restore.New(membership.New(mesh)).FetchSuccessors(ctx)
		if err != nil {
			return err
		}
		printWarnings(describeOmittedCommittees(successors.OmittedCommittees))
		err = writeOutput(*path, successorFormat, func(output io.Writer) error { return registryfile.Write(output, &successors.Update) })
		isComplete := len(successors.Disabled) == 0
		if err == nil && isStandardOutput(*path) && !isComplete {
			return &statusError{status: exitNegative}
		}
		if err != nil || isStandardOutput(*path) {
			return err
		}
		result := struct {
			File           string `json:"file"`
			SuccessorCount int    `json:"successorCount"`
			restore.OmittedCommittees
		}{*path, len(successors.Update.Committees), successors.OmittedCommittees}
		return global.printAnswer(isComplete, exitNegative, result, func(w io.Writer) {
			fmt.Fprintf(w, "Wrote the next epochs of %d committees to %s.\n", result.SuccessorCount, escapeControlCharacters(*path))
		})
	})
}

func describeOmittedCommittees(omitted restore.OmittedCommittees) (lines []string) {
	if names := omitted.Ended; len(names) > 0 {
		lines = append(lines, fmt.Sprintf("%d committees get no successor, because a seal line has ended their highest epoch: %s", len(names), formatNames(names)))
	}
	if names := omitted.Disabled; len(names) > 0 {
		lines = append(lines, fmt.Sprintf("%d committees get no successor, because their members cannot reach the threshold: %s", len(names), formatNames(names)))
	}
	return lines
}
