package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

func newAccountCommand() *cobra.Command {
	return &cobra.Command{
		Use: "account DATA_DIRECTORY", Short: "Print a stopped node's bytes per decision, by their use", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error { return printByteAccount(arguments[0]) },
	}
}

// byteAccount has the bytes of a store by their use.
type byteAccount struct {
	sizes     map[string]int
	totalSize int
	isSeen    map[storage.Key]bool
}

func (a *byteAccount) addBytes(use string, size int) {
	a.sizes[use] += size
	a.totalSize += size
}

func (a *byteAccount) addRecord(key storage.Key, value []byte) error {
	if key.Space >= host.FirstMetadataSpace {
		a.addBytes(fmt.Sprintf("metadata, space %#x", key.Space), recordHeaderSize+len(value))
		return nil
	}
	var stored record.Stored
	if err := codec.Decode(value, &stored); err != nil {
		return err
	}
	switch {
	case !a.isSeen[key]:
		a.isSeen[key] = true
		start := a.totalSize
		for _, set := range stored.Record.Sets {
			a.addBytes("first version, signatures", len(set.Signatures))
			a.addBytes("first version, digest", len(certificate.Digest{}))
		}
		for _, mark := range stored.Record.Marks {
			a.addBytes("first version, client name", len(mark.Client))
		}
		a.addBytes("first version, rest of the value", start+len(value)-a.totalSize)
		a.addBytes("first version, header", recordHeaderSize)
	case stored.Record.RecheckUnixMilli != 0:
		a.addBytes("later versions with the time of a re-check", recordHeaderSize+len(value))
	default:
		a.addBytes("other later versions", recordHeaderSize+len(value))
	}
	return nil
}

func sumFileSizes(directory, pattern string) (size int) {
	paths, _ := filepath.Glob(filepath.Join(directory, pattern))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			size += int(info.Size())
		}
	}
	return size
}

func printByteAccount(directory string) error {
	a := byteAccount{sizes: map[string]int{}, isSeen: map[storage.Key]bool{}}
	if err := storage.VerifySnapshot(directory, a.addRecord); err != nil {
		return err
	}
	a.addBytes("padding", sumFileSizes(directory, "*.log")-a.totalSize)
	a.addBytes("index", sumFileSizes(directory, "*.run")+sumFileSizes(directory, "*.filter"))
	for _, use := range slices.Sorted(maps.Keys(a.sizes)) {
		fmt.Printf("%7.1f %s\n", float64(a.sizes[use])/float64(len(a.isSeen)), use)
	}
	fmt.Printf("%7.1f in all, over %d decisions\n", float64(a.totalSize)/float64(len(a.isSeen)), len(a.isSeen))
	return nil
}
