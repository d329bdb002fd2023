package signinghistory_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/signinghistory"
)

func Example() {
	// An approver uses a directory that lasts, such as that of GetDefaultDirectory.
	// Open creates the history. Every later start calls OpenExisting, which fails if it is lost.
	directory, err := os.MkdirTemp("", "signing-history-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	ctx := context.Background()
	history, err := signinghistory.Open(ctx, directory)
	if err != nil {
		log.Fatal(err)
	}
	_, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		log.Fatal(err)
	}

	for _, release := range []string{"pay 100", "pay 100", "pay 900"} {
		signed := &certificate.Certificate{
			Key:        certificate.Key{Committee: "eur", Epoch: 1, Round: 7},
			HeadDigest: sha256.Sum256([]byte(release)),
		}
		err := history.Sign(ctx, "production", signed, privateKey)
		if conflict, isConflict := errors.AsType[*signinghistory.ConflictError](err); isConflict {
			fmt.Printf("%s: round %d has another digest\n", release, conflict.Key.Round)
		} else if err != nil {
			log.Fatal(err)
		} else {
			fmt.Printf("%s: signed\n", release)
		}
	}
	// Output:
	// pay 100: signed
	// pay 100: signed
	// pay 900: round 7 has another digest
}
