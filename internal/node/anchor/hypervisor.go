package anchor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Paths from the root directory.
const (
	vmclockPath          = "dev/vmclock0"
	kernelLogPath        = "dev/kmsg"
	vmgenidDevicePattern = "sys/bus/*/drivers/vmgenid/*/driver"
)

// The layout of the VMClock page, from the kernel's linux/vmclock-abi.h.
const (
	pageMagic      = 0x4b4c4356
	markerOffset   = 16
	flagsOffset    = 24
	hasCounterFlag = 1 << 8
	counterOffset  = 104
)

// Linux reports a new VMGenID only with this log record. Its priority, 5, is a notice of the
// kernel's own facility, which no process can write.
const (
	vmgenidRecordPrefix = "5,"
	vmgenidMessage      = "random: crng reseeded due to virtual machine fork\n"
	maxLogRecordSize    = 8192
)

const noDescriptor = -1

// Hypervisor reads the signals by which a hypervisor reports that it has loaded the machine's memory.
// All methods but Close are safe for concurrent use. See journal/decisions/hypervisor-signals.md.
type Hypervisor struct {
	page []byte // The VMClock page, or nil.
	// At most one of these points into page. A snapshot changes both, and a live migration only marker.
	// An aligned load cannot be torn, so it does not need the page's sequence lock.
	counter, marker *atomic.Uint64

	kernelLog          int // A nonblocking descriptor, or noDescriptor.
	vmgenidChangeCount atomic.Uint64
}

// OpenHypervisor opens the devices under rootDirectory. The result is always usable; the error
// describes the signals that exist but cannot be read.
func OpenHypervisor(rootDirectory string) (*Hypervisor, error) {
	h := &Hypervisor{kernelLog: noDescriptor}
	err := h.mapPage(filepath.Join(rootDirectory, vmclockPath))
	if devices, _ := fs.Glob(os.DirFS(rootDirectory), vmgenidDevicePattern); len(devices) > 0 && h.counter == nil {
		err = errors.Join(err, h.openKernelLog(filepath.Join(rootDirectory, kernelLogPath)))
	}
	return h, err
}

func (h *Hypervisor) mapPage(path string) error {
	device, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer device.Close()
	h.page, err = unix.Mmap(int(device.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map %s: %w", path, err)
	}
	if actual := binary.LittleEndian.Uint32(h.page); actual != pageMagic {
		return fmt.Errorf("%s has the magic number %#x, expected %#x", path, actual, pageMagic)
	}
	if binary.LittleEndian.Uint64(h.page[flagsOffset:])&hasCounterFlag != 0 {
		h.counter = (*atomic.Uint64)(unsafe.Pointer(&h.page[counterOffset]))
	} else {
		h.marker = (*atomic.Uint64)(unsafe.Pointer(&h.page[markerOffset]))
	}
	return nil
}

func (h *Hypervisor) openKernelLog(path string) error {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open %s for VMGenID, which needs CAP_SYSLOG or kernel.dmesg_restrict=0: %w", path, err)
	}
	if _, err := unix.Seek(descriptor, 0, unix.SEEK_END); err != nil {
		return errors.Join(fmt.Errorf("seek to the end of %s: %w", path, err), unix.Close(descriptor))
	}
	h.kernelLog = descriptor
	return nil
}

// WatchKernelLog calls watch if a signal needs the kernel's log. The caller must then run handle,
// which does not block, whenever descriptor has new input.
func (h *Hypervisor) WatchKernelLog(watch func(descriptor int, handle func()) error) error {
	if h.kernelLog == noDescriptor {
		return nil
	}
	return watch(h.kernelLog, h.readKernelLog)
}

func (h *Hypervisor) readKernelLog() {
	var buffer [maxLogRecordSize]byte
	for {
		switch length, err := unix.Read(h.kernelLog, buffer[:]); {
		case errors.Is(err, unix.EINTR):
		case errors.Is(err, unix.EPIPE): // The kernel overwrote unread records, and one may have been the report.
			h.vmgenidChangeCount.Add(1)
		case length <= 0:
			return
		case isVMGenIDRecord(buffer[:length]):
			h.vmgenidChangeCount.Add(1)
		}
	}
}

func isVMGenIDRecord(record []byte) bool {
	header, message, _ := bytes.Cut(record, []byte(";"))
	return bytes.HasPrefix(header, []byte(vmgenidRecordPrefix)) && bytes.HasPrefix(message, []byte(vmgenidMessage))
}

// ListSignals returns the names of the signals in use, as status shows them.
func (h *Hypervisor) ListSignals() []string {
	signals := []string{}
	if h.counter != nil {
		signals = append(signals, "vmclock_generation")
	}
	if h.marker != nil {
		signals = append(signals, "vmclock_disruption")
	}
	if h.kernelLog != noDescriptor {
		signals = append(signals, "vmgenid")
	}
	return signals
}

// GetDisruptionMarker returns a value that changes at each signal. It is safe for concurrent use.
func (h *Hypervisor) GetDisruptionMarker() uint64 {
	return loadOptional(h.counter) + loadOptional(h.marker) + h.vmgenidChangeCount.Load()
}

func loadOptional(field *atomic.Uint64) uint64 {
	if field == nil {
		return 0
	}
	return field.Load()
}

// Close releases the devices.
func (h *Hypervisor) Close() (err error) {
	if h.page != nil {
		err = unix.Munmap(h.page)
	}
	if h.kernelLog != noDescriptor {
		err = errors.Join(err, unix.Close(h.kernelLog))
	}
	return err
}
