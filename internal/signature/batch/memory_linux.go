package batch

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// allocateTables reserves address space for capacity tables, valid while c is reachable. It is outside the Go heap,
// where it would raise the garbage collector's target by its full size. It disables transparent huge pages, because
// the first touch of one stalls a request for milliseconds.
func (c *tableCache) allocateTables(capacity int) {
	// The cache affects only speed, so under an address-space limit a smaller one is better than an error.
	for ; capacity > 0; capacity /= 2 {
		memory, err := unix.Mmap(-1, 0, capacity*tableBytes, unix.PROT_READ|unix.PROT_WRITE,
			unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
		if err != nil {
			continue
		}
		_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // EINVAL on a kernel without huge pages
		c.tables = unsafe.Slice((*keyTable)(unsafe.Pointer(&memory[0])), capacity)
		runtime.AddCleanup(c, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
		return
	}
}
