//go:build !unix

package fileowner

import "os"

const directoryFlags = os.O_RDONLY

func findOwner(string) *owner { return nil }
