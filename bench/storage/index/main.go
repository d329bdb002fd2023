// Command index runs a verifier's storage workload on one of three designs: the product's log with
// sorted runs, a log with Pebble as its index, and a log without an index as the lower bound.
// It checks every answer. The results are in journal/decisions/storage-index.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime/pprof"

	"github.com/wilhaven/qcmesh/internal/storage"
)

type config struct {
	design, directory, profile  string
	recordCount, reportInterval int
	batchSize, rate             int
	randomRounds, writeOnly     bool
}

// store is the part of storage.Store that all designs implement.
type store interface {
	Get(key storage.Key) ([]byte, error)
	GetFingerprint(key storage.Key) (uint64, bool, error)
	Put(key storage.Key, fingerprint uint64, value []byte) storage.Position
	Commit()
	Close() error
}

func getJournalDirectory(directory string) string { return filepath.Join(directory, "journal") }

func openStore(c config, onDurable func(storage.Position)) (store, error) {
	switch c.design {
	case "runs":
		return storage.Open(c.directory, storage.Options{JournalDirectory: getJournalDirectory(c.directory), OnDurable: onDurable, OnFailure: func(err error) { log.Fatal(err) }})
	case "pebble":
		return openPebbleStore(c.directory, onDurable)
	case "none":
		return openPlainLog(c.directory, onDurable)
	}
	return nil, fmt.Errorf("-design is %q, expected runs, pebble or none", c.design)
}

func main() {
	var c config
	flag.StringVar(&c.design, "design", "runs", "index design: runs, pebble, or none (implies -write-only)")
	flag.StringVar(&c.directory, "directory", os.TempDir(), "parent of the temporary store; needs 800 bytes per record")
	flag.StringVar(&c.profile, "cpu-profile", "", "file for a CPU profile")
	flag.IntVar(&c.recordCount, "records", 3_000_000, "number of new keys")
	flag.IntVar(&c.reportInterval, "report", 3_000_000, "records per line of output")
	flag.IntVar(&c.batchSize, "batch", 256, "records per commit")
	flag.IntVar(&c.rate, "rate", 0, "records per second; 0 is unlimited")
	flag.BoolVar(&c.randomRounds, "random-rounds", false, "use random 64-bit rounds")
	flag.BoolVar(&c.writeOnly, "write-only", false, "only a Get miss and a Put per record")
	flag.Parse()
	c.writeOnly = c.writeOnly || c.design == "none"
	if err := runBenchmark(c); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(c config) (err error) {
	if c.recordCount < 1 || c.reportInterval < 1 || c.batchSize < 1 {
		return errors.New("-records, -report and -batch must be at least 1")
	}
	c.directory, err = os.MkdirTemp(c.directory, "index")
	if err != nil {
		return err
	}
	defer os.RemoveAll(c.directory)
	if c.profile != "" {
		file, err := os.Create(c.profile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return newWorkload(c).runPhases()
}
