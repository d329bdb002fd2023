package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/outputfile"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

type signOptions struct {
	key                                      certificate.Key
	digest                                   []byte
	mesh, message                            string
	payloadPath, certificatePath, outputPath string
	external                                 externalSigning
}

func newSignCommand(global *globalOptions) *cobra.Command {
	var options signOptions
	command := &cobra.Command{
		Use:   "sign [KEY_FILE...]",
		Short: "Create a certificate, or add signatures to one",
		Example: "  qcmesh sign --committee eur-retail --epoch 1 --round 7 --payload release.xml --output release.json a.pem b.pem\n" +
			"  qcmesh sign --certificate release.json --output release.json c.pem\n" +
			"  qcmesh sign --certificate release.json --print-bytes > statement.bin\n" +
			"  qcmesh sign --certificate release.json --output release.json --public-key d.der --signature d.sig",
		RunE: func(command *cobra.Command, keyPaths []string) (err error) {
			if err := options.external.validate(keyPaths); err != nil {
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
			if options.external.printsBytes {
				unsigned, err := options.buildCertificate(command)
				if err != nil {
					return err
				}
				return global.printSignedBytes(unsigned, options.mesh)
			}
			sign := func() error { return options.writeCertificate(command, keyPaths) }
			if options.outputPath != "" && filepath.Clean(options.outputPath) == filepath.Clean(options.certificatePath) {
				return outputfile.WithLock(options.outputPath, sign)
			}
			return sign()
		},
	}
	addKeyFlags(command, &options.key)
	flags := command.Flags()
	flags.StringVar(&options.mesh, "mesh", "", "mesh name (default that of --directory if it has an admin directory, else \"local\")")
	flags.BytesBase64Var(&options.digest, "digest", nil, "sign this 32-byte head digest, in `base64`")
	flags.StringVar(&options.message, "message", "", "sign the SHA-256 digest of this `text`")
	flags.StringVar(&options.payloadPath, "payload", "", "sign the SHA-256 digest of this `file`")
	flags.StringVar(&options.certificatePath, "certificate", "", "add signatures to the certificate in this `file`")
	flags.StringVar(&options.outputPath, "output", "", "`file` for the certificate; replaces only a certificate (default standard output)")
	options.external.addFlags(command)
	command.MarkFlagsRequiredTogether(keyFlagNames...)
	for _, alternatives := range [][]string{{"committee", "certificate"}, {"digest", "message", "payload", "certificate"}} {
		command.MarkFlagsOneRequired(alternatives...)
		command.MarkFlagsMutuallyExclusive(alternatives...)
	}
	return command
}

func (o *signOptions) writeCertificate(command *cobra.Command, keyPaths []string) error {
	signed, err := o.buildCertificate(command)
	if err != nil {
		return err
	}
	if err := o.external.attachSignatures(signed, o.mesh); err != nil {
		return err
	}
	if err := addSignatures(signed, o.mesh, keyPaths); err != nil {
		return err
	}
	if err := writeJSONOutput(o.outputPath, certificateFormat, apiconvert.CertificateToProto(signed)); err != nil {
		return err
	}
	printProgress("Signed digest %s for mesh %q, %s.", signed.HeadDigest, o.mesh, signed.Key)
	return nil
}

func (o *signOptions) buildCertificate(command *cobra.Command) (*certificate.Certificate, error) {
	unsigned := &certificate.Certificate{Key: o.key}
	switch isSet := command.Flags().Changed; {
	case isSet("certificate"):
		return apiconvert.ReadCertificate(o.certificatePath)
	case isSet("digest"):
		return unsigned, apiconvert.CopyField(unsigned.HeadDigest[:], o.digest, "--digest")
	case isSet("message"):
		unsigned.HeadDigest = sha256.Sum256([]byte(o.message))
		return unsigned, nil
	}
	payload, err := os.Open(o.payloadPath)
	if err != nil {
		return nil, err
	}
	defer payload.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, payload)
	unsigned.HeadDigest = certificate.Digest(hash.Sum(nil))
	return unsigned, err
}

// addSignatures replaces any earlier signature by the same key.
func addSignatures(signed *certificate.Certificate, mesh string, keyPaths []string) error {
	for _, path := range keyPaths {
		key, err := credentials.ReadPrivateKey[ed25519.PrivateKey](path)
		if err != nil {
			return err
		}
		removeSignature(signed, certificate.PublicKey(key.Public().(ed25519.PublicKey)))
		signed.Sign(mesh, key)
	}
	return signed.Validate()
}

func removeSignature(signed *certificate.Certificate, publicKey certificate.PublicKey) {
	signed.Signatures = slices.DeleteFunc(signed.Signatures, func(earlier certificate.Signature) bool { return earlier.PublicKey == publicKey })
}
