// This example signs a release for the committee of `qcmesh up --example`, asks
// the mesh for a verdict and prints what a payment service must do.
package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
)

const (
	meshName  = "local"
	committee = "example"
	epoch     = 1
	timeout   = 30 * time.Second
)

func main() {
	log.SetFlags(0)
	if len(os.Args) < 5 {
		log.Fatal("usage: go run ./examples/go CLIENT_DIRECTORY ROUND RELEASE KEY_FILE...")
	}
	signed, err := signRelease(os.Args[2], os.Args[3], os.Args[4:])
	if err != nil {
		log.Fatal(err)
	}
	result, err := verifyCertificate(os.Args[1], signed)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s: %s\n", chooseAction(result), result.Message())
	if result.Verdict != certificate.VerdictAccept {
		os.Exit(1)
	}
}

func verifyCertificate(clientDirectory string, signed *certificate.Certificate) (*certificate.Result, error) {
	config, err := client.LoadConfig(clientDirectory)
	if err != nil {
		return nil, err
	}
	// A service creates one client at startup and shares it between goroutines.
	mesh, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer mesh.Close()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	result, err := mesh.Verify(ctx, signed)
	if err != nil && !errors.Is(err, client.ErrRejected) {
		// A verifier may have received the request, so the outcome is unknown, as after a hold.
		log.Print(err)
		return new(certificate.NewHold(certificate.ReasonNoMajority)), nil
	}
	return result, err
}

func chooseAction(result *certificate.Result) string {
	switch {
	case result.Verdict == certificate.VerdictAccept:
		return "pay"
	case result.NeedsReconciliation():
		return "reconcile"
	case result.Verdict == certificate.VerdictRefuse:
		return "do not pay"
	default:
		return "retry"
	}
}

// signRelease is the approvers' part. In production each holds only its own key.
func signRelease(roundText, release string, keyPaths []string) (*certificate.Certificate, error) {
	round, err := strconv.ParseUint(roundText, 10, 64)
	if err != nil {
		return nil, fmt.Errorf("ROUND: %w", err)
	}
	signed := &certificate.Certificate{
		Key:        certificate.Key{Committee: committee, Epoch: epoch, Round: round},
		HeadDigest: sha256.Sum256([]byte(release)),
	}
	for _, path := range keyPaths {
		key, err := readPrivateKey(path)
		if err != nil {
			return nil, err
		}
		signed.Sign(meshName, key)
	}
	return signed, nil
}

func readPrivateKey(path string) (ed25519.PrivateKey, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	content = bytes.TrimPrefix(content, []byte("\uFEFF"))
	var keys []ed25519.PrivateKey
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			keys = append(keys, key)
		}
	}
	if len(keys) != 1 {
		return nil, fmt.Errorf("%s has %d Ed25519 private keys in PKCS #8 PEM, expected one", path, len(keys))
	}
	return keys[0], nil
}
