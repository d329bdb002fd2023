package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
)

func newResumeCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "resume",
		Short: "State that the waiting nodes were not rolled back, so that their groups decide again",
		Long: "State that no waiting node's machine was rolled back to a snapshot or a backup, and that no other copy of it will start.\n" +
			"A false statement can give a key a second digest: if you do not know, run `qcmesh restore` instead.\n" +
			"The exit status is 0 once the groups decide, or if none waits.",
		Args: cobra.NoArgs,
	}
	groupTexts := command.Flags().StringSlice("group", nil, "resume only these `groups`")
	isConfirmed := command.Flags().BoolP("yes", "y", false, "make the statement without a question")
	return global.bindRegistryAdmin(command, func(ctx context.Context, mesh *admin.Admin, _ []string) error {
		groups, err := parseEach(*groupTexts, parseGroupID)
		if err != nil {
			return err
		}
		result, err := restore.New(membership.New(mesh)).Resume(ctx, groups, func(plan *restore.Resumption) error {
			return confirmResumption(ctx, plan, *isConfirmed)
		})
		if err != nil {
			return err
		}
		return global.printResult(result, func(w io.Writer) {
			if len(result.Groups) == 0 {
				fmt.Fprintln(w, "No group waits for a statement.")
			} else {
				fmt.Fprintf(w, "Resumed groups %v.\n", result.Groups)
			}
		})
	})
}

// confirmResumption prints plan, and asks for the operator's statement unless isConfirmed.
func confirmResumption(ctx context.Context, plan *restore.Resumption, isConfirmed bool) error {
	printProgress("Groups %v wait, with %s.", plan.Groups, strings.Join(plan.Nodes, ", "))
	if isConfirmed {
		return nil
	}
	printProgress("If one of those machines was rolled back, or a copy of it may start, or you do not know, run `qcmesh restore` instead.")
	return askQuestion(ctx, "State that none was rolled back, and that no copy will start?", false)
}
