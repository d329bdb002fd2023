package anchor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// GenerationDevicePath is where Linux creates the VMClock device.
const GenerationDevicePath = "/dev/vmclock0"

const (
	pageMagic      = 0x4b4c4356
	flagsOffset    = 24
	hasCounterFlag = 1 << 8
	counterOffset  = 104
)

// ErrNoGenerationCounter reports a machine that has no generation counter.
var ErrNoGenerationCounter = errors.New("the machine has no VM generation counter")

// GenerationCounter is the counter that a hypervisor changes whenever it loads the virtual
// machine from a snapshot. Linux exposes it in the page of the VMClock device, whose layout is
// in the kernel's linux/vmclock-abi.h. A pause or a live migration does not change it. The zero
// value never changes.
type GenerationCounter struct{ page []byte }

// OpenGenerationCounter maps the device at path. On an error it returns the zero GenerationCounter.
func OpenGenerationCounter(path string) (GenerationCounter, error) {
	device, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return GenerationCounter{}, ErrNoGenerationCounter
	}
	if err != nil {
		return GenerationCounter{}, err
	}
	defer device.Close()
	page, err := unix.Mmap(int(device.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return GenerationCounter{}, fmt.Errorf("map %s: %w", path, err)
	}
	if binary.LittleEndian.Uint32(page) != pageMagic || binary.LittleEndian.Uint64(page[flagsOffset:])&hasCounterFlag == 0 {
		return GenerationCounter{}, errors.Join(ErrNoGenerationCounter, unix.Munmap(page))
	}
	return GenerationCounter{page}, nil
}

// GetGeneration returns the counter's current value. One aligned load cannot be torn,
// so it does not need the page's sequence lock.
func (c GenerationCounter) GetGeneration() uint64 {
	if c.page == nil {
		return 0
	}
	return atomic.LoadUint64((*uint64)(unsafe.Pointer(&c.page[counterOffset])))
}

// Close unmaps the device.
func (c GenerationCounter) Close() error {
	if c.page == nil {
		return nil
	}
	return unix.Munmap(c.page)
}
