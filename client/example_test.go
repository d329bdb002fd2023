package client_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
)

// A committee has a threshold of seven. Six signatures are refused, and seven accepted.
func Example() {
	// This does what `qcmesh up --example` does.
	clientDirectory, signerKeys, stopMesh := startExampleMesh()
	defer stopMesh()

	config, err := client.LoadConfig(clientDirectory)
	if err != nil {
		log.Panic(err)
	}
	mesh, err := client.New(config)
	if err != nil {
		log.Panic(err)
	}
	defer mesh.Close()

	for _, signerCount := range []int{6, 7} {
		release := &certificate.Certificate{
			Key:        certificate.Key{Committee: "example", Epoch: 1, Round: 42},
			HeadDigest: sha256.Sum256([]byte("release 1001: pay EUR 250 to account 7")),
		}
		for _, key := range signerKeys[:signerCount] {
			release.Sign("local", key)
		}
		result, err := mesh.Verify(context.Background(), release)
		if err != nil {
			log.Panic(err)
		}
		fmt.Printf("%s: %s\n", result.Verdict, result.Message())
	}
	// Output:
	// refuse: Weight 6 is below the threshold of 7 independent signers.
	// accept: Weight 7 meets the threshold of 7 independent signers.
}
