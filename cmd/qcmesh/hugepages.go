package main

import (
	"bytes"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// hugeHeapBytes bounds the memory that huge pages can keep resident. Go allocates at the
	// lowest free address, so the state that every request uses is in this part of the heap.
	hugeHeapBytes = 12 << 20
)

// enableHugePages asks for transparent huge pages for the program and the start of its heap. Below
// saturation, each request finds the TLB empty, and a miss is slow in a virtual machine.
// Every step is optional, and an error costs only speed. See journal/huge-pages.md.
func enableHugePages() {
	// MADV_COLLAPSE would ignore this setting.
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err != nil || bytes.Contains(setting, []byte("[never]")) {
		return
	}
	executable, _ := os.Executable()
	// An allocation that is never written makes the runtime map that much of its heap now. The
	// advice stays on the mapping after the allocation is freed.
	reserved := uintptr(unsafe.Pointer(unsafe.SliceData(make([]byte, hugeHeapBytes))))
	mappings, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		var permissions string
		switch _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions); {
		case err != nil:
		case start <= reserved && reserved < end:
			adviseRange(start, end, unix.MADV_HUGEPAGE)
			// What the program has allocated so far has small pages. FreeOSMemory would split the result.
			defer adviseRange(start, reserved+hugePageBytes, unix.MADV_COLLAPSE)
		case strings.HasPrefix(permissions, "r-") && strings.HasSuffix(line, " "+executable+"\n"):
			// The code and the constants, which all nodes of a host share in the page cache.
			adviseRange(start, end, unix.MADV_COLLAPSE)
		}
	}
	debug.FreeOSMemory()
}

// adviseRange applies advice to the whole huge pages between start and end.
func adviseRange(start, end, advice uintptr) {
	start, end = (start+hugePageBytes-1)&^(hugePageBytes-1), end&^(hugePageBytes-1)
	if start < end {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, advice)
	}
}
