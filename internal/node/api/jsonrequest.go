package api

import qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"

// parseCommonRequest parses the forms of a VerifyRequest that JSON libraries write, without
// reflection. It rejects nothing: for any other input, valid or not, isParsed is false,
// request is undefined, and protojson decides. FuzzParseCommonRequest compares the two.
func parseCommonRequest(data []byte, request *qcmeshv1.VerifyRequest) (isParsed bool) {
	request.Reset()
	s := &jsonScanner{input: data}
	isParsed = s.readObject(func(name []byte) (fieldNumber int, isParsed bool) {
		switch string(name) {
		case "certificate":
			request.Certificate = new(qcmeshv1.Certificate)
			return 1, s.readCertificate(request.Certificate)
		case "includeReceipt", "include_receipt":
			request.IncludeReceipt = s.readToken("true")
			return 2, request.IncludeReceipt || s.readToken("false")
		}
		return 0, false
	})
	s.skipSpace()
	return isParsed && len(s.input) == 0
}

func (s *jsonScanner) readCertificate(message *qcmeshv1.Certificate) (isParsed bool) {
	return s.readObject(func(name []byte) (fieldNumber int, isParsed bool) {
		switch string(name) {
		case "committee":
			return 1, s.readPlainText(&message.Committee)
		case "epoch":
			return 2, s.readUint64(&message.Epoch)
		case "round":
			return 3, s.readUint64(&message.Round)
		case "headDigest", "head_digest":
			return 4, s.readBase64(&message.HeadDigest)
		case "signatures":
			return 5, s.readSequence("[", "]", func() bool {
				signature := new(qcmeshv1.Signature)
				message.Signatures = append(message.Signatures, signature)
				return s.readSignature(signature)
			})
		}
		return 0, false
	})
}

func (s *jsonScanner) readSignature(message *qcmeshv1.Signature) (isParsed bool) {
	return s.readObject(func(name []byte) (fieldNumber int, isParsed bool) {
		switch string(name) {
		case "publicKey", "public_key":
			return 1, s.readBase64(&message.PublicKey)
		case "signature":
			return 2, s.readBase64(&message.Signature)
		}
		return 0, false
	})
}
