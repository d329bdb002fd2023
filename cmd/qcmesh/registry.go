package main

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/base/textfile"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
)

// largeRegistryFileBytes is the size from which validation takes noticeable time.
const largeRegistryFileBytes = 1 << 20

func newRegistryCommand(global *globalOptions) *cobra.Command {
	apply := &cobra.Command{
		Use:   "apply FILE",
		Short: "Validate a registry file, sign its updates and wait until they are stored",
		Args:  cobra.ExactArgs(1),
	}
	global.bindAdmin(apply, func(ctx context.Context, mesh *admin.Admin, arguments []string) error {
		content, err := textfile.Read(arguments[0])
		if err != nil {
			return err
		}
		if len(content) >= largeRegistryFileBytes {
			printProgress("Validating %s.", arguments[0])
		}
		file, err := registryfile.Parse(arguments[0], bytes.NewReader(content))
		if err != nil {
			return err
		}
		update := &file.Update
		warnings, err := mesh.Apply(ctx, update)
		if err != nil {
			return file.LocateError(err)
		}
		printWarnings(warnings)
		result := map[string]any{
			"lineageCount": len(update.Lineage), "committeeCount": len(update.Committees),
			"sealCount": len(update.Seals), "pruneCount": len(update.Prunes), "warnings": append([]string{}, warnings...),
		}
		return global.printResult(result, func(w io.Writer) {
			fmt.Fprintf(w, "Stored: %d lineage, %d committee, %d seal and %d prune lines.\n",
				len(update.Lineage), len(update.Committees), len(update.Seals), len(update.Prunes))
		})
	})
	return newParentCommand("registry", "Register lineage, committees, seals and prunes", apply, newLineCommand(global), newPruneCommand(global))
}
