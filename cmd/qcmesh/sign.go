package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/signature"
)

type signOptions struct {
	key                                      certificate.Key
	digest                                   []byte
	mesh, message                            string
	payloadPath, certificatePath, outputPath string
	payloadSize                              uint64
	external                                 externalSigning
	history                                  historyOptions
}

func newSignCommand(global *globalOptions) *cobra.Command {
	var options signOptions
	command := &cobra.Command{
		Use:   "sign [KEY_FILE...]",
		Short: "Create a certificate, or add signatures to one",
		Long: "Create a certificate, or add signatures to one. The command first records the digest in the signing history,\n" +
			"and refuses a second digest for one key, mesh, committee, epoch and round.",
		Example: "  qcmesh sign --committee eur-retail --epoch 1 --round 7 --payload release.xml --output release.json a.pem b.pem\n" +
			"  qcmesh sign --certificate release.json --output release.json c.pem\n" +
			"  qcmesh sign --certificate release.json --print-bytes > statement.bin\n" +
			"  qcmesh sign --certificate release.json --output release.json --public-key d.der --signature d.sig",
		RunE: func(command *cobra.Command, keyPaths []string) (err error) {
			// This command has no context to cancel, so the first signal ends it.
			signal.Reset(syscall.SIGINT, syscall.SIGTERM)
			if err := options.external.validate(keyPaths); err != nil {
				return err
			}
			if err := options.history.resolveDirectory(command); err != nil {
				return err
			}
			if !command.Flags().Changed("mesh") {
				options.mesh, err = meshdirectory.ReadMeshName(global.directory)
				if err != nil {
					return err
				}
			}
			if err := certificate.ValidateName("--mesh", options.mesh); err != nil {
				return err
			}
			if err := options.readPayload(command); err != nil {
				return err
			}
			if options.external.printsBytes {
				return options.printSignedBytes(command, global.json)
			}
			return options.writeCertificate(command, keyPaths)
		},
	}
	addKeyFlags(command, &options.key)
	flags := command.Flags()
	flags.StringVar(&options.mesh, "mesh", "", "mesh name (default that of --directory if it has an admin directory, else \"local\")")
	flags.BytesBase64Var(&options.digest, "digest", nil, "sign this 32-byte head digest, in `base64`")
	flags.StringVar(&options.message, "message", "", "sign the SHA-256 digest of this `text`")
	flags.StringVar(&options.payloadPath, "payload", "", "sign the SHA-256 digest of this `file`")
	flags.Var((*decimal)(&options.payloadSize), "payload-size", "sign only if --payload has this many `bytes`; required for a pipe")
	flags.StringVar(&options.certificatePath, "certificate", "", "add signatures to the certificate in this `file`")
	flags.StringVar(&options.outputPath, "output", "", "`file` for the certificate; replaces only a certificate (default standard output)")
	options.external.addFlags(command)
	options.history.addFlags(command)
	command.MarkFlagsRequiredTogether(keyFlagNames...)
	for _, alternatives := range [][]string{{"committee", "certificate"}, {"digest", "message", "payload", "certificate"}} {
		command.MarkFlagsOneRequired(alternatives...)
		command.MarkFlagsMutuallyExclusive(alternatives...)
	}
	return command
}

func (o *signOptions) writeCertificate(command *cobra.Command, keyPaths []string) error {
	var signed *certificate.Certificate
	// The certificate is read under the lock of the output, which may be the same file.
	err := writeOutput(o.outputPath, certificateFormat, func(output io.Writer) (err error) {
		if signed, err = o.buildCertificate(command); err != nil {
			return err
		}
		externalSigners, err := o.external.attachSignatures(signed, o.mesh)
		if err != nil {
			return err
		}
		signers, err := addSignatures(signed, o.mesh, keyPaths)
		if err != nil {
			return err
		}
		if err := o.history.recordDigest(signed, o.mesh, append(signers, externalSigners...)); err != nil {
			return err
		}
		return writeJSON(output, apiconvert.CertificateToProto(signed))
	})
	if err != nil {
		return err
	}
	printProgress("Signed digest %s for mesh %q, %s.", signed.HeadDigest, o.mesh, signed.Key)
	return nil
}

func (o *signOptions) buildCertificate(command *cobra.Command) (*certificate.Certificate, error) {
	unsigned := &certificate.Certificate{Key: o.key}
	switch isSet := command.Flags().Changed; {
	case isSet("certificate"):
		signed, err := apiconvert.ReadCertificate(o.certificatePath)
		if err != nil {
			return nil, err
		}
		return signed, o.checkEarlierSignatures(signed)
	case isSet("message"):
		unsigned.HeadDigest = sha256.Sum256([]byte(o.message))
		return unsigned, nil
	}
	return unsigned, apiconvert.CopyField(unsigned.HeadDigest[:], o.digest, "--digest")
}

// readPayload sets the digest from --payload, if that flag is given.
func (o *signOptions) readPayload(command *cobra.Command) (err error) {
	switch isSet := command.Flags().Changed; {
	case isSet("payload") && isSet("payload-size"):
		o.digest, err = hashPayload(o.payloadPath, &o.payloadSize)
	case isSet("payload"):
		o.digest, err = hashPayload(o.payloadPath, nil)
	case isSet("payload-size"):
		err = errors.New("--payload-size needs --payload")
	}
	return err
}

// checkEarlierSignatures is the only check of the mesh name, which a certificate does not state.
// One valid signature confirms the name, so the other invalid ones get only a warning.
func (o *signOptions) checkEarlierSignatures(signed *certificate.Certificate) error {
	var warnings []string
	for _, earlier := range signed.Signatures {
		if !isSignatureValid(signed, o.mesh, earlier) {
			warnings = append(warnings, fmt.Sprintf("the earlier signature by key %s is invalid for mesh %q, and does not count", earlier.PublicKey, o.mesh))
		}
	}
	if len(warnings) > 0 && len(warnings) == len(signed.Signatures) {
		return fmt.Errorf("no signature in %s is valid for mesh %q; pass the mesh's name with --mesh. If that is the name, "+
			"the file was changed or signed for another mesh, so create the certificate again", o.certificatePath, o.mesh)
	}
	printWarnings(warnings)
	return nil
}

// isSignatureValid applies the verifiers' rule.
func isSignatureValid(signed *certificate.Certificate, mesh string, candidate certificate.Signature) bool {
	return signature.Verify((*[32]byte)(&candidate.PublicKey), certificate.AppendSignedBytes(nil, mesh, signed.Key, signed.HeadDigest), &candidate.Signature)
}

// addSignatures replaces any earlier signature by the same key, and returns the public keys.
func addSignatures(signed *certificate.Certificate, mesh string, keyPaths []string) (signers []certificate.PublicKey, err error) {
	for _, path := range keyPaths {
		key, err := credentials.ReadPrivateKey[ed25519.PrivateKey](path)
		if err != nil {
			return nil, err
		}
		publicKey := certificate.PublicKey(key.Public().(ed25519.PublicKey))
		removeSignature(signed, publicKey)
		signed.Sign(mesh, key)
		signers = append(signers, publicKey)
	}
	return signers, signed.Validate()
}

func removeSignature(signed *certificate.Certificate, publicKey certificate.PublicKey) {
	signed.Signatures = slices.DeleteFunc(signed.Signatures, func(earlier certificate.Signature) bool { return earlier.PublicKey == publicKey })
}
