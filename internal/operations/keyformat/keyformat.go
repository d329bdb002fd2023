// Package keyformat reads Ed25519 public keys and signatures in the forms in
// which hardware key stores and their tools export them.
package keyformat

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"golang.org/x/crypto/ssh"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/fileformat"
	"github.com/wilhaven/qcmesh/internal/base/textfile"
	"github.com/wilhaven/qcmesh/internal/signature"
)

const (
	maxFileBytes   = 1 << 20
	pemBeginMarker = "-----BEGIN "
)

var lineIndentation = regexp.MustCompile(`(?m)^[ \t]+`)

// pointHeaders can precede the key in the PKCS #11 attribute CKA_EC_POINT. Tokens
// encode it as nothing but the key, as a DER OCTET STRING, or as a DER BIT STRING.
var pointHeaders = [][]byte{nil, {0x04, ed25519.PublicKeySize}, {0x03, ed25519.PublicKeySize + 1, 0}}

// vaultPrefix starts a signature from the transit engine of Vault or OpenBao.
var vaultPrefix = regexp.MustCompile(`^vault:v\d+:`)

var errPrivateKey = errors.New("found a private key, expected a public key; export that with `openssl pkey -pubout` or `ssh-keygen -y`")

// ReadPublicKey reads exactly one key: as PEM or OpenSSH text or, in binary, hex or base64,
// as 32 bytes, a CKA_EC_POINT, a SubjectPublicKeyInfo or an X.509 certificate.
func ReadPublicKey(path string) (certificate.PublicKey, error) {
	return readFile(path, func(content []byte, text string) (publicKey certificate.PublicKey, err error) {
		parsed, err := parseKey(content, text)
		if err != nil {
			return publicKey, err
		}
		key, isEd25519 := parsed.(ed25519.PublicKey)
		if !isEd25519 {
			return publicKey, fmt.Errorf("key has type %T, expected an Ed25519 key", parsed)
		}
		return certificate.PublicKey(key), signature.ValidatePublicKey((*[ed25519.PublicKeySize]byte)(key))
	})
}

// ReadSignature reads 64 bytes in binary, hex or base64, the last also with Vault's prefix.
func ReadSignature(path string) (certificate.SignatureBytes, error) {
	return readFile(path, func(content []byte, text string) (certificate.SignatureBytes, error) {
		decoded := decodeBytes(content, vaultPrefix.ReplaceAllString(text, ""))
		if len(decoded) != ed25519.SignatureSize {
			return certificate.SignatureBytes{}, fmt.Errorf("found %s, expected %d bytes of an Ed25519 signature in binary, hex or base64",
				describeFormat(decoded, text), ed25519.SignatureSize)
		}
		return certificate.SignatureBytes(decoded), nil
	})
}

// readFile gives parse both the bytes and their reading as text, because a binary key
// can start with the bytes of a byte order mark.
func readFile[T any](path string, parse func(content []byte, text string) (T, error)) (value T, err error) {
	file, err := textfile.Open(path)
	if err != nil {
		return value, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return value, err
	}
	if len(content) > maxFileBytes {
		return value, fmt.Errorf("%s: size exceeds the limit of %d MiB", path, maxFileBytes>>20)
	}
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	value, err = parse(content, strings.TrimSpace(string(text)))
	if err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// decodeBytes returns the bytes that text has in hex or base64, and otherwise content.
func decodeBytes(content []byte, text string) []byte {
	compact := strings.Join(strings.Fields(text), "")
	if decoded, err := hex.DecodeString(strings.ReplaceAll(strings.TrimPrefix(strings.ToLower(compact), "0x"), ":", "")); err == nil {
		return decoded
	}
	unpadded := strings.NewReplacer("-", "+", "_", "/").Replace(strings.TrimRight(compact, "="))
	if decoded, err := base64.RawStdEncoding.DecodeString(unpadded); err == nil {
		return decoded
	}
	return content
}

func parseKey(content []byte, text string) (any, error) {
	if strings.Contains(text, pemBeginMarker) {
		return parsePEM(text)
	}
	if key, _, _, rest, err := ssh.ParseAuthorizedKey([]byte(text)); err == nil {
		if _, _, _, _, err := ssh.ParseAuthorizedKey(rest); err == nil {
			return nil, errors.New("found several OpenSSH keys, expected one")
		}
		// An sk-ssh-ed25519 key also holds an Ed25519 key, but never signs a message unchanged.
		if key.Type() != ssh.KeyAlgoED25519 {
			return nil, fmt.Errorf("OpenSSH key has type %s, expected %s", key.Type(), ssh.KeyAlgoED25519)
		}
		return key.(ssh.CryptoPublicKey).CryptoPublicKey(), nil
	}
	return parseBinary(decodeBytes(content, text), text)
}

func parsePEM(text string) (any, error) {
	if strings.Contains(text, "PRIVATE KEY-----") {
		return nil, errPrivateKey
	}
	if count := strings.Count(text, pemBeginMarker); count != 1 {
		return nil, fmt.Errorf("found %d PEM blocks, expected one", count)
	}
	block, _ := pem.Decode([]byte(lineIndentation.ReplaceAllString(text, "")))
	if block == nil {
		return nil, fmt.Errorf("found %s, expected a public key or a certificate", cmp.Or(fileformat.Describe([]byte(text)), "a truncated or damaged PEM block"))
	}
	return parseBinary(block.Bytes, text)
}

func parseBinary(data []byte, text string) (any, error) {
	for _, header := range pointHeaders {
		if point, found := bytes.CutPrefix(data, header); found && len(point) == ed25519.PublicKeySize {
			return ed25519.PublicKey(point), nil
		}
	}
	if key, err := x509.ParsePKIXPublicKey(data); err == nil {
		return key, nil
	}
	if parsed, err := x509.ParseCertificate(data); err == nil {
		// parsed.PublicKey is nil for an algorithm that cannot sign certificates, such as X25519.
		return x509.ParsePKIXPublicKey(parsed.RawSubjectPublicKeyInfo)
	}
	if _, err := x509.ParsePKCS8PrivateKey(data); err == nil {
		return nil, errPrivateKey
	}
	return nil, fmt.Errorf("found %s, expected an Ed25519 public key as PEM, DER, hex, base64, OpenSSH or 32 bytes", describeFormat(data, text))
}

// describeFormat names the format of a file that has text, which decodes to data.
func describeFormat(data []byte, text string) string {
	return cmp.Or(fileformat.Describe([]byte(text)), fileformat.Describe(data), fmt.Sprintf("%d bytes in no known format", len(data)))
}
