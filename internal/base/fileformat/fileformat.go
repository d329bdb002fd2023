// Package fileformat recognizes files of keys, signatures and certificates that qcmesh does not
// read, so that an error can name the format and the command that converts it.
package fileformat

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/json"
	"math/big"
	"slices"
)

const (
	pkcs7        = "a PKCS #7 bundle (convert it with `openssl pkcs7 -print_certs`, adding `-inform DER` if it is binary)"
	openPGP      = "OpenPGP data"
	request      = "a certificate signing request (its key is the output of `openssl req -noout -pubkey`)"
	encryptedKey = "an encrypted private key (decrypt it with `openssl pkey`)"
)

// markers are texts that occur only in one format.
var markers = []struct{ text, description string }{
	{"BEGIN PKCS7", pkcs7},
	{"BEGIN CMS", pkcs7},
	{"BEGIN PGP ", openPGP},
	{"CERTIFICATE REQUEST-----", request},
	{"BEGIN TRUSTED CERTIFICATE", "a certificate with OpenSSL's trust settings (convert it with `openssl x509`)"},
	{"BEGIN SSH2 PUBLIC KEY", "an RFC 4716 SSH2 public key (convert it with `ssh-keygen -i -f`)"},
	{"BEGIN SSH SIGNATURE", "an SSH signature (`ssh-keygen -Y sign` does not sign its input unchanged)"},
	{"BEGIN OPENSSH PRIVATE KEY", "an OpenSSH private key"},
	{"BEGIN ENCRYPTED PRIVATE KEY", encryptedKey},
	{"Proc-Type: 4,ENCRYPTED", encryptedKey},
	{"BEGIN RSA ", "an RSA key"},
	{"PuTTY-User-Key-File-", "a PuTTY private key"},
}

var (
	javaKeyStoreMagics = [][]byte{{0xfe, 0xed, 0xfe, 0xed}, {0xce, 0xce, 0xce, 0xce}}
	// signedDataOID is that of RFC 2315, section 14.
	signedDataOID = asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 7, 2}
)

// Describe returns a noun phrase for the format of content, or "" if it is unknown.
func Describe(content []byte) string {
	for _, marker := range markers {
		if bytes.Contains(content, []byte(marker.text)) {
			return marker.description
		}
	}
	var members map[string]json.RawMessage
	switch isJSON := json.Unmarshal(content, &members) == nil; {
	case isJSON && members["kty"] != nil:
		return "a JSON Web Key (JWK; an Ed25519 public key is the output of `jq -r .x`)"
	case isJSON:
		return "JSON (extract the value with `jq -r`)"
	case slices.ContainsFunc(javaKeyStoreMagics, func(magic []byte) bool { return bytes.HasPrefix(content, magic) }):
		return "a Java key store (export from it with `keytool -exportcert -rfc`)"
	}
	return describeDER(content)
}

func describeDER(content []byte) string {
	var bundle struct{ ContentType asn1.ObjectIdentifier }
	var archive struct {
		Version int
		Content struct{ ContentType asn1.ObjectIdentifier }
		MAC     asn1.RawValue
	}
	var encrypted struct {
		Algorithm pkix.AlgorithmIdentifier
		Data      []byte
	}
	var ecdsaSignature struct{ R, S *big.Int }
	switch {
	case canParse(x509.ParsePKCS8PrivateKey, content), canParse(x509.ParseECPrivateKey, content), canParse(x509.ParsePKCS1PrivateKey, content):
		return "a private key in DER (convert it with `openssl pkey -inform DER`)"
	case canParse(x509.ParseCertificateRequest, content):
		return request
	case canUnmarshal(content, &bundle) && bundle.ContentType.Equal(signedDataOID):
		return pkcs7
	case canUnmarshal(content, &archive):
		return "a PKCS #12 archive (convert it with `openssl pkcs12 -nokeys`)"
	case canUnmarshal(content, &encrypted):
		return encryptedKey
	case canUnmarshal(content, &ecdsaSignature) && ecdsaSignature.S.BitLen() > 64: // An RSA public key ends with a short exponent.
		return "an ECDSA signature in DER"
	}
	return ""
}

func canParse[T any](parse func([]byte) (T, error), content []byte) bool {
	_, err := parse(content)
	return err == nil
}

func canUnmarshal(content []byte, value any) bool {
	rest, err := asn1.Unmarshal(content, value)
	return err == nil && len(rest) == 0
}
