package main

import (
	"math"
	"os"
	"runtime"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// standardErrorVariable passes the descriptor of the real standard error across the exec.
const standardErrorVariable = "QCMESH_STANDARD_ERROR"

// parentDeathSignal is that of the main thread, which runs initializers. Other threads have none.
var parentDeathSignal = getParentDeathSignal()

func getParentDeathSignal() (signal int32) {
	_, _, _ = unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}

// keepSysmonTicking executes the program again with GODEBUG=schedtrace, which the Go runtime reads only
// at its start. Its monitor thread, sysmon, then wakes every 10 ms. By default it sleeps until the
// next system call that can block, and waking it for each commit takes a sixth of a node's CPU time.
// See journal/blocked-loop.md.
//
// The setting also prints one line per period, so the period is the longest possible, 24 days. The
// first line goes to /dev/null. After an error the node runs without the setting.
func keepSysmonTicking() {
	if descriptor, err := strconv.Atoi(os.Getenv(standardErrorVariable)); err == nil {
		restoreStandardError(descriptor)
		return
	}
	executable, err := os.Executable()
	if err != nil || strings.Contains(os.Getenv("GODEBUG"), "schedtrace=") {
		return
	}
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer null.Close()
	descriptor, err := unix.Dup(unix.Stderr)
	if err != nil {
		return
	}
	defer restoreStandardError(descriptor)
	// An exec keeps only the calling thread's signal. Without it, the node would outlive `qcmesh up`.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(parentDeathSignal), 0, 0, 0) != nil {
		return
	}
	_ = os.Setenv("GODEBUG", "schedtrace="+strconv.Itoa(math.MaxInt32)+","+os.Getenv("GODEBUG"))
	_ = unix.Dup3(int(null.Fd()), unix.Stderr, 0)
	_ = unix.Exec(executable, os.Args, append(os.Environ(), standardErrorVariable+"="+strconv.Itoa(descriptor)))
}

func restoreStandardError(descriptor int) {
	_ = unix.Dup3(descriptor, unix.Stderr, 0)
	_ = unix.Close(descriptor)
}
