package credentials

import (
	"cmp"
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/fileformat"
	"github.com/wilhaven/qcmesh/internal/base/textfile"
)

// The files of an identity's directory. RequestFile exists only with an external CA.
const (
	CAFile          = "ca.pem"
	CertificateFile = "cert.pem"
	KeyFile         = "key.pem"
	RequestFile     = "request.pem"
)

const (
	certificateBlockType = "CERTIFICATE"
	keyBlockType         = "PRIVATE KEY"
)

// ReadPrivateKey reads a PEM file that holds one unencrypted key of type K, as PKCS #8 or SEC 1.
func ReadPrivateKey[K crypto.Signer](path string) (K, error) {
	parsed, err := ReadPEM(path, keyBlockType, parsePrivateKey)
	key, ok := parsed.(K)
	if err == nil && !ok {
		err = fmt.Errorf("%s: key has type %T, expected %T", path, parsed, key)
	}
	return key, err
}

func parsePrivateKey(der []byte) (any, error) {
	if key, err := x509.ParseECPrivateKey(der); err == nil {
		return key, nil
	}
	return x509.ParsePKCS8PrivateKey(der)
}

// ReadLeaf returns the identity's certificate in a file that may also hold those of CAs.
func ReadLeaf(path string) (*x509.Certificate, error) {
	certificates, err := readAllPEM(path, certificateBlockType, x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	leaves := slices.DeleteFunc(certificates, func(certificate *x509.Certificate) bool { return certificate.IsCA })
	if len(leaves) != 1 {
		return nil, fmt.Errorf("%s: found %d certificates that are not a CA's, expected one", path, len(leaves))
	}
	return leaves[0], nil
}

// ReadPEM parses the only block of blockType in path.
func ReadPEM[T any](path, blockType string, parse func([]byte) (T, error)) (value T, err error) {
	values, err := readAllPEM(path, blockType, parse)
	if err != nil {
		return value, err
	}
	if len(values) > 1 {
		return value, fmt.Errorf("%s: found %d PEM blocks of type %q, expected one", path, len(values), blockType)
	}
	return values[0], nil
}

// readAllPEM parses the one or more distinct blocks of blockType in path. It skips text
// and blocks of other types, so a bundle of a certificate and its key serves as either file.
func readAllPEM[T any](path, blockType string, parse func([]byte) (T, error)) ([]T, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	return parseAllPEM(path, content, blockType, parse)
}

// parseAllPEM is readAllPEM for the content of path.
func parseAllPEM[T any](path string, content []byte, blockType string, parse func([]byte) (T, error)) ([]T, error) {
	blocks, err := decodeBlocks(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	// CAs hand out single certificates in DER, as .cer or .crt files.
	if _, err := x509.ParseCertificate(content); err == nil {
		blocks = []*pem.Block{{Type: certificateBlockType, Bytes: content}}
	}
	var values []T
	var types []string
	isParsed := make(map[string]bool)
	for _, block := range blocks {
		types = append(types, block.Type)
		// OpenSSL labels a SEC 1 key "EC PRIVATE KEY".
		if strings.TrimPrefix(block.Type, "EC ") != blockType || isParsed[string(block.Bytes)] {
			continue
		}
		value, err := parse(block.Bytes)
		if err != nil {
			// Windows labels a PKCS #7 bundle "CERTIFICATE", and an encrypted SEC 1 key keeps its label.
			if format := cmp.Or(fileformat.Describe(block.Bytes), fileformat.Describe(pem.EncodeToMemory(block))); format != "" {
				err = fmt.Errorf("a PEM block of type %q holds %s", block.Type, format)
			}
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		values, isParsed[string(block.Bytes)] = append(values, value), true
	}
	if len(values) == 0 {
		return nil, fmt.Errorf("%s: expected a PEM block of type %q, found %s", path, blockType, cmp.Or(fileformat.Describe(content), fmt.Sprintf("%q", types)))
	}
	return values, nil
}

// decodeBlocks returns all PEM blocks. It fails on a damaged one, which pem.Decode would skip.
func decodeBlocks(content []byte) ([]*pem.Block, error) {
	// Concatenated files can have a byte order mark, or no line break, before a block.
	const beginMarker = "-----BEGIN "
	var blocks []*pem.Block
	for index, text := range strings.Split(string(content), beginMarker)[1:] {
		var normalized strings.Builder
		for line := range strings.Lines(beginMarker + text) {
			normalized.WriteString(strings.Trim(line, " \t\r\n\uFEFF") + "\n")
		}
		block, _ := pem.Decode([]byte(normalized.String()))
		if block == nil {
			return nil, fmt.Errorf("PEM block %d is truncated or damaged", index+1)
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}
