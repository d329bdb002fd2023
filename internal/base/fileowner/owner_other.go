//go:build !linux

package fileowner

import "io/fs"

// Only Linux runs qcmesh's commands.
func findOwner(string) *owner { return nil }

func makeOwnedDirectory(string, fs.FileMode, *owner) {}
