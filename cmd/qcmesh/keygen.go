package main

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/outputfile"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

func newKeygenCommand(global *globalOptions) *cobra.Command {
	var (
		outputPath  string
		declaration keyDeclaration
	)
	command := &cobra.Command{
		Use:   "keygen",
		Short: "Write a new Ed25519 signing key, and print its public key or registry line",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if err := declaration.validate(); err != nil {
				return err
			}
			publicKey, privateKey, err := ed25519.GenerateKey(nil)
			if err != nil {
				return err
			}
			if err := ca.WritePrivateKey(outputPath, privateKey); errors.Is(err, fs.ErrExist) {
				return describeExistingKey(outputPath, err)
			} else if err != nil {
				return err
			}
			// The public key may be registered as soon as it is printed.
			if err := atomicfile.SyncDirectory(filepath.Dir(outputPath)); err != nil {
				return err
			}
			printProgress("Wrote the private key to %s.", outputPath)
			declaration.PublicKey = certificate.PublicKey(publicKey)
			return declaration.print(global, outputPath)
		},
	}
	command.Flags().StringVar(&outputPath, "output", "signer.pem", "`file` for the private key, in PKCS #8 PEM; never overwritten")
	declaration.addFlags(command)
	return command
}

// describeExistingKey adds the public key to err, because the command that wrote
// the file may have been interrupted before it printed the key.
func describeExistingKey(path string, err error) error {
	if !outputfile.HasContent(path) {
		return err
	}
	key, readErr := credentials.ReadPrivateKey[ed25519.PrivateKey](path)
	if readErr != nil {
		return err
	}
	return fmt.Errorf("%w, and holds the key with public key %s; use that key, or choose another --output", err, certificate.PublicKey(key.Public().(ed25519.PublicKey)))
}
