package identity

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/textfile"
)

const (
	caFile          = "ca.pem"
	caKeyFile       = "ca-key.pem"
	certificateFile = "cert.pem"
	keyFile         = "key.pem"

	certificateBlockType = "CERTIFICATE"
	keyBlockType         = "PRIVATE KEY"
)

// WritePrivateKey writes key as PKCS #8 PEM, readable only by the current user.
// It fails if path exists. The caller must sync the directory.
func WritePrivateKey(path string, key crypto.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(file, &pem.Block{Type: keyBlockType, Bytes: der}), file.Sync(), file.Close())
}

// ReadPrivateKey reads a PKCS #8 PEM file that holds a key of type K.
func ReadPrivateKey[K crypto.Signer](path string) (K, error) {
	parsed, err := readPEM(path, keyBlockType, x509.ParsePKCS8PrivateKey)
	key, ok := parsed.(K)
	if err == nil && !ok {
		err = fmt.Errorf("%s: key has type %T, expected %T", path, parsed, key)
	}
	return key, err
}

func readCertificate(path string) (*x509.Certificate, error) {
	return readPEM(path, certificateBlockType, x509.ParseCertificate)
}

func writeCertificate(path string, certificate *x509.Certificate) error {
	return atomicfile.Write(path, pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificate.Raw}), 0o644)
}

func readPEM[T any](path, blockType string, parse func([]byte) (T, error)) (value T, err error) {
	content, err := textfile.Read(path)
	if err != nil {
		return value, err
	}
	block, _ := pem.Decode(content)
	if block == nil || block.Type != blockType {
		return value, fmt.Errorf("%s: expected a PEM block of type %q", path, blockType)
	}
	if value, err = parse(block.Bytes); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}
