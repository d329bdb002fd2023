//go:build reproduction

// Usage: checkpoint DATA_DIRECTORY ANCHOR_DIRECTORY. It writes the checkpoint that a killed node would have written
// within 12 s. Without it, a copy of data/ lacks the newest commits, and the journal completes a recent backup.
package main

import (
	"errors"
	"log"
	"os"

	"github.com/wilhaven/qcmesh/internal/storage"
)

func main() {
	options := storage.Options{JournalDirectory: os.Args[2], OnDurable: func(storage.Position) {}, OnFailure: func(error) {}}
	store, err := storage.Open(os.Args[1], options)
	if foreign, isForeign := errors.AsType[*storage.ForeignJournalError](err); isForeign {
		options.Owner = foreign.Owner
		store, err = storage.Open(os.Args[1], options)
	}
	if err == nil {
		err = store.Close()
	}
	if err != nil {
		log.Fatal(err)
	}
}
