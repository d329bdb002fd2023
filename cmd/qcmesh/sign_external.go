package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/keyformat"
)

// externalSigning holds the flags of sign for keys that stay in a hardware store.
type externalSigning struct {
	printsBytes                    bool
	signaturePaths, publicKeyPaths []string
}

func (e *externalSigning) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&e.printsBytes, "print-bytes", false, "write the bytes to sign to standard output, and sign nothing")
	flags.StringArrayVar(&e.signaturePaths, "signature", nil, "attach the signature in this `file`, in binary, hex or base64; may be repeated")
	flags.StringArrayVar(&e.publicKeyPaths, "public-key", nil, "`file` with the public key of each --signature, in any format of \"registry line\"")
	command.MarkFlagsMutuallyExclusive("print-bytes", "output")
}

func (e *externalSigning) validate(keyPaths []string) error {
	switch signerCount := len(keyPaths) + len(e.signaturePaths); {
	case len(e.signaturePaths) != len(e.publicKeyPaths):
		return fmt.Errorf("found %d --signature and %d --public-key flags, expected equally many", len(e.signaturePaths), len(e.publicKeyPaths))
	case e.printsBytes && signerCount > 0:
		return errors.New("--print-bytes signs nothing, expected no KEY_FILE and no --signature")
	case !e.printsBytes && signerCount == 0:
		return errors.New("expected a KEY_FILE, --signature or --print-bytes")
	}
	return nil
}

// printSignedBytes writes the message in binary, as signing tools read it, or with --json in base64.
func (g *globalOptions) printSignedBytes(unsigned *certificate.Certificate, mesh string) error {
	if err := certificate.ValidateName("--committee", unsigned.Committee); err != nil {
		return err
	}
	message := certificate.AppendSignedBytes(nil, mesh, unsigned.Key, unsigned.HeadDigest)
	printProgress("The bytes to sign are for digest %s, mesh %q, %s.", unsigned.HeadDigest, mesh, unsigned.Key)
	if g.json {
		return writeJSON(os.Stdout, map[string]any{"signedBytes": message})
	}
	_, err := os.Stdout.Write(message)
	return err
}

// attachSignatures checks each signature, and replaces any earlier one by its key.
func (e *externalSigning) attachSignatures(signed *certificate.Certificate, mesh string) error {
	for index, path := range e.signaturePaths {
		publicKey, err := keyformat.ReadPublicKey(e.publicKeyPaths[index])
		if err != nil {
			return err
		}
		value, err := keyformat.ReadSignature(path)
		if err != nil {
			return err
		}
		attached := certificate.Signature{PublicKey: publicKey, Signature: value}
		if !isSignatureValid(signed, mesh, attached) {
			return fmt.Errorf("%s is not a signature by key %s of digest %s for mesh %q, %s; expected Ed25519 without prehashing over the output of --print-bytes",
				path, publicKey, signed.HeadDigest, mesh, signed.Key)
		}
		removeSignature(signed, publicKey)
		signed.Signatures = append(signed.Signatures, attached)
	}
	return nil
}
