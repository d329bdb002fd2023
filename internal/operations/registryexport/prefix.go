package registryexport

import (
	"bytes"
	"io"
	"os"

	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// Prefix is the start of a file that grows: its first line, and the entries up to Checkpoint.
// The bytes that follow may be torn, and are never read.
type Prefix struct {
	Path       string
	ByteCount  int64
	Checkpoint registry.Checkpoint
}

func (p Prefix) readLines(read func(*reader) error) error {
	file, err := os.Open(p.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	var lastLine bytes.Buffer
	if err := ResumeWriter(&lastLine, p.Checkpoint).WriteCheckpoint(); err != nil {
		return err
	}
	return readStream(p.Path, io.MultiReader(io.LimitReader(file, p.ByteCount), &lastLine), read)
}

// ReadEntries calls visit with each entry. It checks the form and, after the last call, the hash chain, but no signature.
func (p Prefix) ReadEntries(visit func(entry []byte) error) (genesis registry.Genesis, err error) {
	err = p.readLines(func(r *reader) (err error) {
		if genesis, err = r.readGenesis(); err != nil {
			return err
		}
		return r.readEntries(visit)
	})
	return genesis, err
}
