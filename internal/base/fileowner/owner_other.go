//go:build !linux

package fileowner

import (
	"io/fs"
	"os"
)

// Only Linux runs qcmesh's commands.
func findOwner(string) *owner { return nil }

func findOwnersAround(*os.File, string) (replaced, directory *owner) { return nil, nil }

func makeOwnedDirectory(string, fs.FileMode) {}
