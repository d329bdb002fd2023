package main

import "github.com/spf13/cobra"

func newRegistryCommand(global *globalOptions) *cobra.Command {
	return newParentCommand("registry", "Register lineage, committees, seals and prunes, and audit them",
		newApplyCommand(global), newLineCommand(global), newSuccessorsCommand(global), newPruneCommand(global),
		newRegistryExportCommand(global), newRegistryVerifyCommand(global))
}
