package api

import (
	"bytes"
	"cmp"
	"errors"
	"strconv"

	"github.com/go-json-experiment/json"

	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// jsonRequest is a VerifyRequest. A field of two words has a second form with its name in the schema.
type jsonRequest struct {
	Certificate         *jsonCertificate `json:"certificate"`
	IncludeReceipt      *bool            `json:"includeReceipt"`
	IncludeReceiptAlias *bool            `json:"include_receipt"`
}

type jsonCertificate struct {
	Committee       string          `json:"committee"`
	Epoch           jsonUint64      `json:"epoch"`
	Round           jsonUint64      `json:"round"`
	HeadDigest      []byte          `json:"headDigest"`
	HeadDigestAlias []byte          `json:"head_digest"`
	Signatures      []jsonSignature `json:"signatures"`
}

type jsonSignature struct {
	PublicKey      []byte `json:"publicKey"`
	PublicKeyAlias []byte `json:"public_key"`
	Signature      []byte `json:"signature"`
}

// jsonUint64 is a number or a string, of decimal digits without leading zeros.
type jsonUint64 uint64

func (n *jsonUint64) UnmarshalJSON(value []byte) error {
	digits := bytes.TrimSuffix(bytes.TrimPrefix(value, []byte(`"`)), []byte(`"`))
	if len(digits) > 1 && digits[0] == '0' {
		return errors.New("the integer has a leading zero")
	}
	parsed, err := strconv.ParseUint(string(digits), 10, 64)
	*n = jsonUint64(parsed)
	return err
}

// parseCommonRequest parses the forms of a VerifyRequest that JSON libraries write. It rejects nothing: for
// any other input, valid or not, isParsed is false, request is undefined, and protojson decides.
// FuzzParseCommonRequest compares the two.
func parseCommonRequest(data []byte, request *qcmeshv1.VerifyRequest) (isParsed bool) {
	var parsed jsonRequest
	// The libraries differ in where they allow null.
	if bytes.Contains(data, []byte("null")) || json.Unmarshal(data, &parsed, json.RejectUnknownMembers(true)) != nil {
		return false
	}
	isParsed = parsed.IncludeReceipt == nil || parsed.IncludeReceiptAlias == nil
	selectPresent := func(value, alias []byte) []byte {
		if value == nil {
			return alias
		}
		isParsed = isParsed && alias == nil
		return value
	}
	request.Reset()
	request.IncludeReceipt = *cmp.Or(parsed.IncludeReceipt, parsed.IncludeReceiptAlias, new(false))
	if c := parsed.Certificate; c != nil {
		request.Certificate = &qcmeshv1.Certificate{
			Committee: c.Committee, Epoch: uint64(c.Epoch), Round: uint64(c.Round), HeadDigest: selectPresent(c.HeadDigest, c.HeadDigestAlias),
			Signatures: convertEach(c.Signatures, func(s jsonSignature) *qcmeshv1.Signature {
				return &qcmeshv1.Signature{PublicKey: selectPresent(s.PublicKey, s.PublicKeyAlias), Signature: s.Signature}
			}),
		}
	}
	return isParsed
}
