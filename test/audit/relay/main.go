// Relay lets the audit use the Go client as a payment service does, through the
// public packages only. It reads one request per line from standard input, and
// writes one reply per line, in any order, in the form of the JSON API.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"log"
	"os"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/receipt"
)

const callTimeout = 3 * time.Second

type object = map[string]any

type request struct {
	ID             int
	IncludeReceipt bool
	Certificate    struct {
		certificate.Key
		HeadDigest []byte
		Signatures []struct{ PublicKey, Signature []byte }
	}
}

func main() {
	directory := flag.String("client-directory", "", "client directory of the mesh")
	isCoordinated := flag.Bool("coordinated", false, "set client.Config.Coordinated")
	flag.Parse()
	config, err := client.LoadConfig(*directory)
	exitOnError(err)
	config.Coordinated = *isCoordinated
	mesh, err := client.New(config)
	exitOnError(err)

	// A Logger writes each line atomically.
	input, output := json.NewDecoder(os.Stdin), log.New(os.Stdout, "", 0)
	for {
		var call request
		err := input.Decode(&call)
		if errors.Is(err, io.EOF) {
			return
		}
		exitOnError(err)
		go func() {
			line, err := json.Marshal(object{"id": call.ID, "result": verifyRequest(mesh, &call)})
			exitOnError(err)
			output.Print(string(line))
		}()
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func verifyRequest(mesh *client.Client, call *request) object {
	signed := &certificate.Certificate{Key: call.Certificate.Key, HeadDigest: certificate.Digest(call.Certificate.HeadDigest)}
	for _, signature := range call.Certificate.Signatures {
		signed.Signatures = append(signed.Signatures, certificate.Signature{
			PublicKey: certificate.PublicKey(signature.PublicKey), Signature: certificate.SignatureBytes(signature.Signature),
		})
	}
	verify := mesh.Verify
	if call.IncludeReceipt {
		verify = mesh.VerifyWithReceipt
	}
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	result, err := verify(ctx, signed)
	switch {
	case errors.Is(err, client.ErrRejected):
		return object{"error": object{"code": "invalid_argument", "message": err.Error()}}
	case err != nil:
		return object{"error": object{"code": "unavailable", "message": err.Error()}}
	}
	return object{"response": formatResult(result)}
}

func formatResult(result *certificate.Result) object {
	signers, digests := []object{}, []string{}
	for _, signer := range result.Signers {
		signers = append(signers, object{
			"publicKey": signer.PublicKey.String(), "id": signer.ID, "sharedAncestor": signer.SharedAncestor,
			"status": "SIGNER_STATUS_" + strings.ToUpper(signer.Status.String()),
		})
	}
	for _, digest := range result.PossiblyAcceptedDigests {
		digests = append(digests, digest.String())
	}
	response := object{
		"verdict": "VERDICT_" + strings.ToUpper(result.Verdict.String()), "reason": "REASON_" + strings.ToUpper(result.Reason.String()),
		"weight": result.Weight, "threshold": result.Threshold, "signers": signers,
		"possiblyAcceptedDigests": digests, "historyIncomplete": result.HistoryIncomplete,
	}
	if result.Receipt != nil {
		content, err := receipt.Marshal(result.Receipt)
		exitOnError(err)
		response["receipt"] = json.RawMessage(content)
	}
	return response
}
