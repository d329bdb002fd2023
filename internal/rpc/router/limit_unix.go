//go:build unix

package router

import (
	"math"
	"syscall"
)

// getDescriptorLimit returns the process's limit on open files, or 0 if it is unknown.
func getDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // An error leaves 0.
	return int(min(limit.Cur, math.MaxInt32))
}
