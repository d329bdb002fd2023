package main

import (
	"errors"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// listFatalSignals returns those with which a terminal or a supervisor ends a pipeline. nohup exempts SIGHUP.
// It omits SIGQUIT, whose default action lets other threads go on until the core dump starts.
func listFatalSignals() []syscall.Signal {
	numbers := []syscall.Signal{syscall.SIGINT, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) {
		numbers = append(numbers, syscall.SIGHUP)
	}
	return numbers
}

// makeSignalsFatal lets the kernel end the process as part of sending one of listFatalSignals. With
// only signal.Reset, Go's handler ends it, and other threads go on until that handler has run.
func makeSignalsFatal() error {
	signal.Reset(syscall.SIGINT, syscall.SIGTERM)
	// The kernel discards signals for which a container's first process has no handler.
	if os.Getpid() == 1 {
		return nil
	}
	const signalSetBytes = 8
	var defaultAction [4]uint64 // a struct sigaction with SIG_DFL
	for _, number := range listFatalSignals() {
		if _, _, errno := syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(&defaultAction)), 0, signalSetBytes, 0, 0); errno != 0 {
			return os.NewSyscallError("rt_sigaction", errno)
		}
	}
	return nil
}

// waitForSignalHandlers returns only if no fatal signal was sent before the call.
// SIGQUIT needs it, and every signal in a container's first process; see makeSignalsFatal.
func waitForSignalHandlers() error {
	// When a thread unblocks a signal, it takes one that no other thread has taken yet.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var fatal, previous unix.Sigset_t
	for _, number := range append(listFatalSignals(), syscall.SIGQUIT) {
		fatal.Val[0] |= 1 << (number - 1)
	}
	if err := errors.Join(unix.PthreadSigmask(unix.SIG_BLOCK, &fatal, &previous), unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil)); err != nil {
		return os.NewSyscallError("rt_sigprocmask", err)
	}
	// A thread that has taken the signal cannot make this call before its handler has ended the process.
	// Go does not support the call in a build with cgo.
	if _, _, errno := syscall.AllThreadsSyscall(syscall.SYS_GETPID, 0, 0, 0); errno != 0 && errno != syscall.ENOTSUP {
		return os.NewSyscallError("getpid on all threads", errno)
	}
	return nil
}
