package anchor

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// writePage writes a VMClock page in place, as the hypervisor does.
func writePage(t *testing.T, path string, hasCounter bool, generation byte) {
	page := make([]byte, os.Getpagesize())
	copy(page, "VCLK")
	page[104] = generation
	if hasCounter {
		page[25] = 1
	}
	if err := os.WriteFile(path, page, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestCounterFollowsThePage(t *testing.T) {
	path := filepath.Join(t.TempDir(), "vmclock")
	writePage(t, path, true, 0)
	counter, err := OpenGenerationCounter(path)
	if err != nil {
		t.Fatal(err)
	}
	defer counter.Close()
	for expected := range byte(3) {
		if writePage(t, path, true, expected); counter.GetGeneration() != uint64(expected) {
			t.Errorf("generation is %d, expected %d", counter.GetGeneration(), expected)
		}
	}
}

func TestMachineWithoutCounterHasConstantGeneration(t *testing.T) {
	path := filepath.Join(t.TempDir(), "vmclock")
	writePage(t, path, false, 5)
	for _, path := range []string{path, path + "-missing"} {
		if counter, err := OpenGenerationCounter(path); !errors.Is(err, ErrNoGenerationCounter) || counter.GetGeneration() != 0 {
			t.Errorf("%s: generation is %d and error %v, expected 0 and ErrNoGenerationCounter", path, counter.GetGeneration(), err)
		}
	}
}
