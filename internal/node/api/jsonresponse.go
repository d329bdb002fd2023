package api

import (
	"encoding/base64"
	"strconv"

	"google.golang.org/protobuf/types/known/wrapperspb"

	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// appendVerifyResponse appends what jsonOutput writes for response, without reflection.
// TestVerifyResponseHasEveryField fails if the schema gains a field that is missing here.
func appendVerifyResponse(output []byte, response *qcmeshv1.VerifyResponse) ([]byte, error) {
	w := jsonWriter{output: output}
	w.writeEnum(`{"verdict":`, int32(response.Verdict), qcmeshv1.Verdict_name)
	w.writeEnum(`,"reason":`, int32(response.Reason), qcmeshv1.Reason_name)
	w.writeString(`,"message":`, response.Message)
	w.writeInteger(`,"weight":`, int64(response.Weight))
	w.writeInteger(`,"threshold":`, int64(response.Threshold))
	writeArray(&w, `,"signers":`, response.Signers, func(signer *qcmeshv1.Signer) {
		w.writeBytes(`{"publicKey":`, signer.GetPublicKey())
		w.writeString(`,"id":`, signer.GetId())
		w.writeEnum(`,"status":`, int32(signer.GetStatus()), qcmeshv1.SignerStatus_name)
		w.writeString(`,"sharedAncestor":`, signer.GetSharedAncestor())
		w.writeRaw("}")
	})
	w.writeBytesArray(`,"possiblyAcceptedDigests":`, response.PossiblyAcceptedDigests)
	w.writeRaw(`,"historyIncomplete":`, strconv.FormatBool(response.HistoryIncomplete))
	w.writeInteger(`,"retryAfterMs":`, int64(response.RetryAfterMs))
	if response.Receipt != nil {
		w.writeReceipt(response.Receipt)
	}
	if group := response.Group; group != nil {
		w.writeInteger(`,"group":{"id":`, int64(group.Id))
		writeArray(&w, `,"unreachableOwners":`, group.UnreachableOwners, func(owner string) { w.writeString("", owner) })
		w.writeRaw("}")
	}
	w.writeRaw("}")
	return w.output, w.err
}

func (w *jsonWriter) writeReceipt(receipt *qcmeshv1.Receipt) {
	w.writeInteger(`,"receipt":{"version":`, int64(receipt.Version))
	w.writeString(`,"mesh":`, receipt.Mesh)
	w.writeBytes(`,"genesisHash":`, receipt.GenesisHash)
	w.writeInteger(`,"replicas":`, int64(receipt.Replicas))
	w.writeString(`,"committee":`, receipt.Committee)
	w.writeUint64(`,"epoch":`, receipt.Epoch)
	w.writeUint64(`,"round":`, receipt.Round)
	w.writeBytes(`,"headDigest":`, receipt.HeadDigest)
	w.writeInteger(`,"threshold":`, int64(receipt.Threshold))
	w.writeBytesArray(`,"signers":`, receipt.Signers)
	w.writeString(`,"client":`, receipt.Client)
	writeArray(w, `,"votes":`, receipt.Votes, w.writeVote)
	w.writeBytesArray(`,"signatures":`, receipt.Signatures)
	w.writeInteger(`,"addedOwnerCount":`, int64(receipt.AddedOwnerCount))
	w.writeRaw("}")
}

func (w *jsonWriter) writeVote(vote *qcmeshv1.ReceiptVote) {
	w.writeInteger(`{"node":`, int64(vote.Node))
	w.writeUint64(`,"keyGeneration":`, vote.KeyGeneration)
	w.writeRaw(`,"unixTimeUs":"`, strconv.FormatInt(vote.UnixTimeUs, 10), `"`)
	w.writeUint64(`,"registrySize":`, vote.RegistrySize)
	w.writeBytes(`,"registryHead":`, vote.RegistryHead)
	writeArray(w, `,"owners":`, vote.Owners, func(owner *qcmeshv1.OwnerState) {
		w.writeUint64(`{"incarnation":`, owner.Incarnation)
		w.writeUint64(`,"minKeyGeneration":`, owner.MinKeyGeneration)
		w.writeRaw("}")
	})
	w.writeInteger(`,"leafIndex":`, int64(vote.LeafIndex))
	w.writeInteger(`,"leafCount":`, int64(vote.LeafCount))
	w.writeBytesArray(`,"path":`, vote.Path)
	w.writeBytes(`,"signature":`, vote.Signature)
	w.writeBytes(`,"signingKey":`, vote.SigningKey)
	w.writeBytes(`,"keySignature":`, vote.KeySignature)
	w.writeBytes(`,"nodeCertificate":`, vote.NodeCertificate)
	w.writeRaw("}")
}

// jsonWriter appends values, each after a prefix of literal JSON.
type jsonWriter struct {
	output []byte
	// err is the first error. Later writes do not clear it.
	err error
}

func (w *jsonWriter) writeRaw(parts ...string) {
	for _, part := range parts {
		w.output = append(w.output, part...)
	}
}

func (w *jsonWriter) writeInteger(prefix string, value int64) {
	w.writeRaw(prefix)
	w.output = strconv.AppendInt(w.output, value, 10)
}

// writeUint64 writes a string, as the protobuf mapping requires.
func (w *jsonWriter) writeUint64(prefix string, value uint64) {
	w.writeRaw(prefix, `"`)
	w.output = append(strconv.AppendUint(w.output, value, 10), '"')
}

func (w *jsonWriter) writeEnum(prefix string, value int32, names map[int32]string) {
	if name, isKnown := names[value]; isKnown {
		w.writeRaw(prefix, `"`, name, `"`)
	} else {
		w.writeInteger(prefix, int64(value))
	}
}

func (w *jsonWriter) writeBytes(prefix string, value []byte) {
	w.writeRaw(prefix, `"`)
	w.output = append(base64.StdEncoding.AppendEncode(w.output, value), '"')
}

// writeString leaves escapes and the validation of UTF-8 to protojson.
func (w *jsonWriter) writeString(prefix, value string) {
	if isPlainText(value) {
		w.writeRaw(prefix, `"`, value, `"`)
	} else if w.err == nil {
		w.writeRaw(prefix)
		w.output, w.err = jsonOutput.MarshalAppend(w.output, wrapperspb.String(value))
	}
}

func (w *jsonWriter) writeBytesArray(prefix string, values [][]byte) {
	writeArray(w, prefix, values, func(value []byte) { w.writeBytes("", value) })
}

func writeArray[T any](w *jsonWriter, prefix string, elements []T, writeElement func(T)) {
	w.writeRaw(prefix, "[")
	for index, element := range elements {
		if index > 0 {
			w.writeRaw(",")
		}
		writeElement(element)
	}
	w.writeRaw("]")
}
