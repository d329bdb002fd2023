package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/keyformat"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
)

// keyDeclaration is the optional registry line of a command that prints a public key.
type keyDeclaration struct{ registry.Declaration }

func (d *keyDeclaration) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&d.ID, "id", "", "print a registry line that declares the key under this lineage ID")
	command.Flags().StringSliceVar(&d.Parents, "parent", nil, "lineage `IDs` of the parents in that line")
}

func (d *keyDeclaration) validate() error {
	if d.ID == "" && len(d.Parents) == 0 {
		return nil
	}
	for _, parent := range d.Parents {
		if err := certificate.ValidateName("--parent", parent); err != nil {
			return err
		}
	}
	return certificate.ValidateName("--id", d.ID)
}

// print writes the registry line or, without an ID, the key. path is the key's file.
func (d *keyDeclaration) print(global *globalOptions, path string) error {
	if d.ID != "" {
		return registryfile.Write(os.Stdout, &registry.Update{Lineage: []registry.Declaration{d.Declaration}})
	}
	return global.printResult(map[string]any{"publicKey": d.PublicKey[:], "path": path}, func(w io.Writer) { fmt.Fprintln(w, d.PublicKey) })
}

func newLineCommand(global *globalOptions) *cobra.Command {
	var declaration keyDeclaration
	command := &cobra.Command{
		Use:     "line KEY_FILE --id ID",
		Short:   "Print the registry line of a public key that was exported as PEM, DER, hex, base64 or OpenSSH",
		Example: "  qcmesh registry line approver.der --id north/approver --parent north/hsm >> registry.jsonl",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, paths []string) (err error) {
			if err := declaration.validate(); err != nil {
				return err
			}
			declaration.PublicKey, err = keyformat.ReadPublicKey(paths[0])
			if err != nil {
				return err
			}
			return declaration.print(global, paths[0])
		},
	}
	declaration.addFlags(command)
	requireFlags(command, "id")
	return command
}
