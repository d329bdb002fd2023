package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/base/outputfile"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/backup"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
)

// exportedLog describes an export file.
type exportedLog struct {
	File     string `json:"file"`
	Size     uint64 `json:"size,string"`
	HeadHash []byte `json:"headHash"`
}

func newRegistryExportCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "export --output FILE", Short: "Save the whole registry log for offline checks; any identity may", Args: cobra.NoArgs}
	path := command.Flags().String("output", "", "the `file` to write, or - for standard output; replaces only an export that the log continues")
	requireFlags(command, "output")
	return global.bindObserver(command, func(ctx context.Context, mesh *meshclient.Observer, _ []string) error {
		var earlier *registry.Checkpoint
		format := outputfile.Format{Name: "an export of the registry", Recognize: func(path string) error {
			saved, err := registryexport.ReadCheckpoint(path)
			earlier = &saved
			return err
		}}
		var checkpoint registry.Checkpoint
		err := writeOutput(*path, format, func(output io.Writer) (err error) {
			checkpoint, err = backup.ExportRegistry(ctx, mesh, output, earlier)
			return err
		})
		if errors.Is(err, backup.ErrLogDiverges) {
			return fmt.Errorf("%w in %s, which is unchanged; keep it, export to another path, and pass both files, the older one first, to `qcmesh registry verify`", err, *path)
		}
		if err != nil || isStandardOutput(*path) {
			return err
		}
		return global.printResult(exportedLog{*path, checkpoint.Size, checkpoint.Head[:]}, func(w io.Writer) {
			fmt.Fprintf(w, "Exported %d registry entries, with head hash %x, to %s.\n", checkpoint.Size, checkpoint.Head, escapeControlCharacters(*path))
		})
	})
}
