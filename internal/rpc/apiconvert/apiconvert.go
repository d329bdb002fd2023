// Package apiconvert translates between the protobuf schema and the types of
// package certificate. Errors name fields as the JSON API spells them.
//
// The Read functions take certificates, evidence and receipts from protobuf JSON
// files. Their errors also name the file and the line.
package apiconvert

import (
	"errors"
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// CopyField copies a field of fixed length into target.
func CopyField(target, value []byte, field string) error {
	switch len(value) {
	case len(target):
		copy(target, value)
		return nil
	case len(target) * 3 / 2: // hexadecimal digits are also valid base64
		return fmt.Errorf("%s has %d bytes, expected %d (is it hex instead of base64?)", field, len(value), len(target))
	}
	return fmt.Errorf("%s has %d bytes, expected %d", field, len(value), len(target))
}

// CertificateFromProto converts and validates a certificate.
func CertificateFromProto(message *qcmeshv1.Certificate) (*certificate.Certificate, error) {
	if message == nil {
		return nil, errors.New("certificate is missing")
	}
	if count := len(message.Signatures); count > certificate.MaxSignatures { // before they are allocated
		return nil, fmt.Errorf("signatures has %d elements, expected 1 to %d", count, certificate.MaxSignatures)
	}
	converted := &certificate.Certificate{
		Key:        certificate.Key{Committee: message.Committee, Epoch: message.Epoch, Round: message.Round},
		Signatures: make([]certificate.Signature, len(message.Signatures)),
	}
	if err := converted.Validate(); err != nil {
		return nil, err
	}
	if err := CopyField(converted.HeadDigest[:], message.HeadDigest, "headDigest"); err != nil {
		return nil, err
	}
	for index, signature := range message.Signatures {
		err := CopyField(converted.Signatures[index].PublicKey[:], signature.GetPublicKey(), "publicKey")
		if err == nil {
			err = CopyField(converted.Signatures[index].Signature[:], signature.GetSignature(), "signature")
		}
		if err != nil {
			return nil, fmt.Errorf("signatures[%d].%w", index, err)
		}
	}
	return converted, nil
}

// CertificateToProto returns a message that aliases value.
func CertificateToProto(value *certificate.Certificate) *qcmeshv1.Certificate {
	message := &qcmeshv1.Certificate{Committee: value.Committee, Epoch: value.Epoch, Round: value.Round, HeadDigest: value.HeadDigest[:]}
	for index := range value.Signatures {
		signature := &value.Signatures[index]
		message.Signatures = append(message.Signatures, &qcmeshv1.Signature{PublicKey: signature.PublicKey[:], Signature: signature.Signature[:]})
	}
	return message
}

// ResultToProto returns a message that aliases result.
func ResultToProto(result *certificate.Result) *qcmeshv1.VerifyResponse {
	message := &qcmeshv1.VerifyResponse{
		Verdict:           qcmeshv1.Verdict(result.Verdict),
		Reason:            qcmeshv1.Reason(result.Reason),
		Message:           result.Message(),
		Weight:            uint32(result.Weight),
		Threshold:         uint32(result.Threshold),
		Signers:           make([]*qcmeshv1.Signer, len(result.Signers)),
		HistoryIncomplete: result.HistoryIncomplete,
		RetryAfterMs:      uint32(result.RetryAfter.Milliseconds()),
		Receipt:           ReceiptToProto(result.Receipt),
	}
	if group := result.Group; group != nil {
		message.Group = &qcmeshv1.OwnerGroup{Id: group.ID, UnreachableOwners: group.UnreachableOwners}
	}
	for index := range result.Signers {
		signer := &result.Signers[index]
		message.Signers[index] = &qcmeshv1.Signer{
			PublicKey: signer.PublicKey[:], Id: signer.ID, Status: qcmeshv1.SignerStatus(signer.Status), SharedAncestor: signer.SharedAncestor,
		}
	}
	for index := range result.PossiblyAcceptedDigests {
		message.PossiblyAcceptedDigests = append(message.PossiblyAcceptedDigests, result.PossiblyAcceptedDigests[index][:])
	}
	return message
}

// ResultFromProto converts a response.
func ResultFromProto(message *qcmeshv1.VerifyResponse) (*certificate.Result, error) {
	result := &certificate.Result{
		Verdict:                 certificate.Verdict(message.Verdict),
		Reason:                  certificate.Reason(message.Reason),
		Weight:                  int(message.Weight),
		Threshold:               int(message.Threshold),
		Signers:                 make([]certificate.SignerResult, len(message.Signers)),
		PossiblyAcceptedDigests: make([]certificate.Digest, len(message.PossiblyAcceptedDigests)),
		HistoryIncomplete:       message.HistoryIncomplete,
		RetryAfter:              time.Duration(message.RetryAfterMs) * time.Millisecond,
	}
	if group := message.Group; group != nil {
		result.Group = &certificate.Group{ID: group.Id, UnreachableOwners: group.UnreachableOwners}
	}
	var err error
	if message.Receipt != nil {
		result.Receipt, err = ReceiptFromProto(message.Receipt)
	}
	for index, signer := range message.Signers {
		result.Signers[index] = certificate.SignerResult{ID: signer.Id, Status: certificate.SignerStatus(signer.Status), SharedAncestor: signer.SharedAncestor}
		err = errors.Join(err, CopyField(result.Signers[index].PublicKey[:], signer.PublicKey, "signers.publicKey"))
	}
	for index, digest := range message.PossiblyAcceptedDigests {
		err = errors.Join(err, CopyField(result.PossiblyAcceptedDigests[index][:], digest, "possiblyAcceptedDigests"))
	}
	return result, err
}

// EvidenceToProto returns a message, without id and state, that aliases evidence.
func EvidenceToProto(evidence *certificate.Evidence) *qcmeshv1.Evidence {
	message := &qcmeshv1.Evidence{
		Mesh: evidence.Mesh, PublicKey: evidence.PublicKey[:], Committee: evidence.Committee, Epoch: evidence.Epoch, Round: evidence.Round,
	}
	for index := range evidence.Statements {
		statement := &evidence.Statements[index]
		message.Statements = append(message.Statements, &qcmeshv1.EvidenceStatement{HeadDigest: statement.HeadDigest[:], Signature: statement.Signature[:]})
	}
	return message
}

// EvidenceFromProto converts evidence. It verifies no signature.
func EvidenceFromProto(message *qcmeshv1.Evidence) (*certificate.Evidence, error) {
	evidence := &certificate.Evidence{Mesh: message.Mesh, Key: certificate.Key{Committee: message.Committee, Epoch: message.Epoch, Round: message.Round}}
	if len(message.Statements) != len(evidence.Statements) {
		return nil, fmt.Errorf("statements has %d elements, expected %d", len(message.Statements), len(evidence.Statements))
	}
	err := CopyField(evidence.PublicKey[:], message.PublicKey, "publicKey")
	for index, statement := range message.Statements {
		err = errors.Join(err,
			CopyField(evidence.Statements[index].HeadDigest[:], statement.GetHeadDigest(), fmt.Sprintf("statements[%d].headDigest", index)),
			CopyField(evidence.Statements[index].Signature[:], statement.GetSignature(), fmt.Sprintf("statements[%d].signature", index)))
	}
	return evidence, err
}
