package main

import (
	"os"
	"os/signal"
	"syscall"
	"unsafe"
)

// makeSignalsFatal lets the kernel end the process as part of sending SIGINT or SIGTERM. With
// only signal.Reset, Go's handler ends it, and other threads go on until that handler has run.
func makeSignalsFatal() error {
	signal.Reset(syscall.SIGINT, syscall.SIGTERM)
	// The kernel discards signals for which a container's first process has no handler.
	if os.Getpid() == 1 {
		return nil
	}
	const signalSetBytes = 8
	var defaultAction [4]uint64 // a struct sigaction with SIG_DFL
	for _, number := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
		if _, _, errno := syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(&defaultAction)), 0, signalSetBytes, 0, 0); errno != 0 {
			return os.NewSyscallError("rt_sigaction", errno)
		}
	}
	return nil
}
