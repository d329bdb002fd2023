package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/backup"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

func newBackupCommand(global *globalOptions) *cobra.Command {
	return newParentCommand("backup", "Create, check and import backups of the registry, the evidence and the address book",
		newBackupCreateCommand(global), newBackupVerifyCommand(global), newBackupImportCommand(global))
}

func newBackupCreateCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "create DIR",
		Short: "Save the registry log and the address book of the running mesh",
		Long: "Save the registry log, with its proofs and revocations, and the address book. A later run adds what is new.\n" +
			"An auditor's identity is enough. The backup has no private key and no decision record.",
		Args: cobra.ExactArgs(1),
	}
	isFollowing := command.Flags().Bool("follow", false, "save each change within a second, until interrupted")
	options := addTimeoutFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx := command.Context()
		// The identity is checked first, so that a mistake leaves no directory.
		if !meshdirectory.HasAdminDirectory(global.directory) {
			if _, err := meshdirectory.LoadReaderMesh(global.directory); err != nil {
				return err
			}
		}
		writer, err := backup.OpenWriter(arguments[0], printProgress)
		if err != nil {
			return err
		}
		defer writer.Close()
		if *isFollowing {
			return global.followMesh(ctx, writer, *options)
		}
		mesh, err := admin.OpenObserver(ctx, global.directory, *options)
		if err != nil {
			return err
		}
		defer mesh.Close()
		progress, err := writer.Update(ctx, backup.NewExporter(mesh))
		if err != nil {
			return err
		}
		return global.printResult(progress, func(w io.Writer) { fmt.Fprintln(w, describeBackup(progress)) })
	}
	return command
}

// followMesh prints one line after each change.
func (g *globalOptions) followMesh(ctx context.Context, writer *backup.Writer, options meshclient.Options) error {
	var outputMutex sync.Mutex
	err := writer.Follow(ctx, g.directory, options, func(progress backup.Progress) (err error) {
		outputMutex.Lock()
		defer outputMutex.Unlock()
		if g.json {
			return json.NewEncoder(os.Stdout).Encode(progress)
		}
		_, err = fmt.Println(progress.CurrentAt.Format(time.RFC3339), describeBackup(progress))
		return err
	})
	if errors.Is(err, context.Canceled) {
		return nil // A signal is the normal way to stop.
	}
	return err
}

func describeBackup(progress backup.Progress) string {
	return fmt.Sprintf("Saved %d registry entries and address book version %d of mesh %q in %s.",
		progress.Log.Size, progress.AddressBookVersion, progress.Mesh, escapeControlCharacters(progress.Directory))
}

func newBackupVerifyCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "verify DIR",
		Short: "Check a backup, or snapshots of data/, without a mesh",
		Long: "Check every hash, signature and proof of each backup, and every checksum of each copy of a node's data/, in or below DIR.\n" +
			"It changes no file and starts nothing. Exit status 1 means damage, a store that is in use, or a proof, revocation or parent that the mesh has lost.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			report, err := backup.Verify(command.Context(), arguments[0], printProgress)
			if err != nil {
				return err
			}
			return global.printAnswer(report.IsValid, exitNegative, report, func(w io.Writer) { printBackupReport(w, report) })
		},
	}
}

func printBackupReport(w io.Writer, report *backup.Report) {
	for _, summary := range report.ListBackups() {
		if summary != report.Backup {
			fmt.Fprintf(w, "In %s:\n", escapeControlCharacters(summary.Directory))
		}
		fmt.Fprintf(w, "Backup of mesh %q with the genesis hash %x, current at %s (%s ago).\nAddress book version %d has %d nodes.\n",
			summary.Mesh, summary.GenesisHash[:], summary.CurrentAt.Format(time.RFC3339), time.Since(summary.CurrentAt).Round(time.Second), summary.AddressBookVersion, summary.NodeCount)
		fmt.Fprintln(w, "LOG\tENTRIES\tCOMMITTEES\tEPOCHS\tPROOFS\tREVOCATIONS")
		for _, log := range summary.Logs {
			fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\t%d\n", log.Name, log.Size, log.CommitteeCount, log.EpochCount, log.ProofCount, log.RevocationCount)
		}
		if len(summary.Logs) > 1 {
			fmt.Fprintln(w, "The last log is the current one. The others are from before a rollback.")
		}
	}
	for _, snapshot := range report.Snapshots {
		owner := "no node"
		if snapshot.Node != "" {
			owner = fmt.Sprintf("%s of the mesh with the genesis hash %x", snapshot.Node, snapshot.GenesisHash[:8])
		}
		fmt.Fprintf(w, "%s has %d intact records, and belongs to %s.\n", escapeControlCharacters(snapshot.Path), snapshot.RecordCount, owner)
	}
	for _, problem := range report.Problems {
		fmt.Fprintf(w, "INVALID: %s\n", escapeControlCharacters(problem))
	}
	if report.IsValid {
		fmt.Fprintln(w, "All checks passed.")
	}
}

func newBackupImportCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "import DIR",
		Short: "Give the admin directory and the mesh what only a backup has",
		Long: "Add the backup's updates and proofs to the journal, from which a restore replays them, and adopt its address book if that is newer.\n" +
			"If group 0 is ready, the mesh gets them at once. Otherwise the command names what is still to run. It can be repeated.",
		Args: cobra.ExactArgs(1),
	}
	addAdoptFlag(command)
	const confirmFlag = "confirm-replaced-key"
	isConfirmed := command.Flags().Bool(confirmFlag, false, "state that no thief of a replaced authority key can have changed the backup")
	return global.bindAdminWith(admin.OpenOffline, command, func(ctx context.Context, mesh *membership.Manager, arguments []string) error {
		source, err := backup.Read(ctx, arguments[0], printProgress)
		if err != nil {
			return err
		}
		result, err := source.Import(ctx, mesh, *isConfirmed)
		if errors.Is(err, backup.ErrSupersededUpdates) {
			return fmt.Errorf("%w; pass --%s if no thief of that key can have changed the backup", err, confirmFlag)
		} else if err != nil {
			return err
		}
		return global.printResult(result, func(w io.Writer) {
			fmt.Fprintf(w, "Added %d updates and %d proofs to the journal. The admin directory has address book version %d.\n", result.UpdateCount, result.ProofCount, result.AddressBookVersion)
			for _, step := range result.NextSteps {
				fmt.Fprintf(w, "The import is not complete, because %s.\n", escapeControlCharacters(step))
			}
			if len(result.NextSteps) == 0 {
				fmt.Fprintln(w, "The mesh has the backup's updates and proofs.")
			}
		})
	})
}
