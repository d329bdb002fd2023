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
	flags.BoolVar(&e.printsBytes, "print-bytes", false, "record the digest and write the bytes to sign to standard output")
	flags.StringArrayVar(&e.signaturePaths, "signature", nil, "attach the signature in this `file`, in binary, hex or base64; may be repeated")
	flags.StringArrayVar(&e.publicKeyPaths, "public-key", nil, "`file` with the public key of each --signature, or of a signer of --print-bytes, in any format of \"registry line\"")
	command.MarkFlagsMutuallyExclusive("print-bytes", "output")
}

func (e *externalSigning) validate(keyPaths []string) error {
	switch signerCount := len(keyPaths) + len(e.signaturePaths); {
	case !e.printsBytes && len(e.signaturePaths) != len(e.publicKeyPaths):
		return fmt.Errorf("found %d --signature and %d --public-key flags, expected equally many", len(e.signaturePaths), len(e.publicKeyPaths))
	case e.printsBytes && signerCount > 0:
		return errors.New("--print-bytes signs nothing, expected no KEY_FILE and no --signature")
	case !e.printsBytes && signerCount == 0:
		return errors.New("expected a KEY_FILE, --signature or --print-bytes")
	}
	return nil
}

func (e *externalSigning) readPublicKeys() (publicKeys []certificate.PublicKey, err error) {
	for _, path := range e.publicKeyPaths {
		publicKey, err := keyformat.ReadPublicKey(path)
		if err != nil {
			return nil, err
		}
		publicKeys = append(publicKeys, publicKey)
	}
	return publicKeys, nil
}

// printSignedBytes writes the message in binary, as signing tools read it, or with --json in base64.
// A hardware key signs whatever it gets, so the digest is recorded first.
func (o *signOptions) printSignedBytes(command *cobra.Command, isJSON bool) error {
	unsigned, err := o.buildCertificate(command)
	if err != nil {
		return err
	}
	if err := certificate.ValidateName("--committee", unsigned.Committee); err != nil {
		return err
	}
	signers, err := o.external.readPublicKeys()
	if err != nil {
		return err
	}
	if err := o.history.recordDigest(unsigned, o.mesh, signers); err != nil {
		return err
	}
	message := certificate.AppendSignedBytes(nil, o.mesh, unsigned.Key, unsigned.HeadDigest)
	printProgress("The bytes to sign are for digest %s, mesh %q, %s.", unsigned.HeadDigest, o.mesh, unsigned.Key)
	if isJSON {
		return writeJSON(os.Stdout, map[string]any{"signedBytes": message})
	}
	_, err = os.Stdout.Write(message)
	return err
}

// attachSignatures checks each signature, replaces any earlier one by its key, and returns the public keys.
func (e *externalSigning) attachSignatures(signed *certificate.Certificate, mesh string) ([]certificate.PublicKey, error) {
	publicKeys, err := e.readPublicKeys()
	if err != nil {
		return nil, err
	}
	for index, publicKey := range publicKeys {
		path := e.signaturePaths[index]
		value, err := keyformat.ReadSignature(path)
		if err != nil {
			return nil, err
		}
		attached := certificate.Signature{PublicKey: publicKey, Signature: value}
		if !isSignatureValid(signed, mesh, attached) {
			return nil, fmt.Errorf("%s is not a signature by key %s of digest %s for mesh %q, %s; expected Ed25519 without prehashing over the output of --print-bytes",
				path, publicKey, signed.HeadDigest, mesh, signed.Key)
		}
		removeSignature(signed, publicKey)
		signed.Signatures = append(signed.Signatures, attached)
	}
	return publicKeys, nil
}
