package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"

	"github.com/wilhaven/qcmesh/internal/base/textfile"
)

// hashPayload returns the SHA-256 digest of the file at path, which may be standard input.
// A pipe does not report its writer's failure, so only a regular file may have a nil expectedSize.
func hashPayload(path string, expectedSize *uint64) (digest []byte, err error) {
	payload := os.Stdin
	if path != textfile.StandardInput {
		if payload, err = os.Open(path); err != nil {
			return nil, err
		}
		defer payload.Close()
	}
	info, err := payload.Stat()
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() && !info.IsDir() && expectedSize == nil {
		return nil, fmt.Errorf("--payload %s is not a regular file, so its end does not show that it is complete; "+
			"pass its size in bytes with --payload-size, or save it to a file first", path)
	}
	hash := sha256.New()
	size, err := io.Copy(hash, payload)
	if err != nil {
		return nil, err
	}
	if expectedSize != nil && uint64(size) != *expectedSize {
		return nil, fmt.Errorf("--payload %s has %d bytes, expected %d as in --payload-size", path, size, *expectedSize)
	}
	return hash.Sum(nil), nil
}
