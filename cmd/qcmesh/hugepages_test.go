package main

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// A release of Go that maps its heap again, or in smaller steps, would drop the advice.
func TestFreedHeapKeepsItsHugePageAdvice(t *testing.T) {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err != nil || strings.Contains(string(setting), "[never]") {
		t.Skipf("transparent huge pages are unavailable: setting %q, error %v", setting, err)
	}
	enableHugePages()
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	advisedBytes := 0
	for _, match := range regexp.MustCompile(`(?s)\nSize: +(\d+) kB.*?\nVmFlags:([^\n]*)`).FindAllStringSubmatch(string(mappings), -1) {
		if kibibytes, _ := strconv.Atoi(match[1]); strings.Contains(match[2], " hg") {
			advisedBytes += kibibytes << 10
		}
	}
	if expected := hugeHeapBytes - hugePageBytes; advisedBytes < expected {
		t.Errorf("%d bytes have the flag hg, expected at least %d", advisedBytes, expected)
	}
}
