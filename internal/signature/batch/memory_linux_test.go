package batch

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"
)

// Where transparent_hugepage/enabled is "always", a mapping gets huge pages unless it has the flag nh.
func TestTablesDisableHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage/khugepaged"); err != nil {
		t.Skip(err)
	}
	cache := newTableCache(8 << 20)
	defer runtime.KeepAlive(cache)
	address := uintptr(unsafe.Pointer(&cache.tables[0]))
	var containsTables bool
	var flags []string
	for line := range strings.Lines(string(must(os.ReadFile("/proc/self/smaps")))) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			containsTables = start <= address && address < end
		} else if list, found := strings.CutPrefix(line, "VmFlags:"); found && containsTables {
			flags = strings.Fields(list)
		}
	}
	if !slices.Contains(flags, "nh") {
		t.Errorf("the mapping at %#x has flags %v, expected nh among them", address, flags)
	}
}
