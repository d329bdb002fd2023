// Package usage measures the calling process for the storage benchmarks.
package usage

import (
	"fmt"
	"slices"
	"syscall"
	"time"
)

func getResourceUsage() (result syscall.Rusage) {
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &result); err != nil {
		panic(fmt.Sprintf("getrusage(RUSAGE_SELF): %v", err))
	}
	return result
}

// GetCPUTime returns the user and system time of all threads so far.
func GetCPUTime() time.Duration {
	result := getResourceUsage()
	return time.Duration(result.Utime.Nano() + result.Stime.Nano())
}

// GetPeakMebibytes returns the highest RSS so far. Under `go run` it starts at the go command's RSS.
func GetPeakMebibytes() float64 { return float64(getResourceUsage().Maxrss) / 1024 }

// FormatQuantiles sorts samples, which must not be empty, and describes their distribution.
func FormatQuantiles(samples []time.Duration) string {
	slices.Sort(samples)
	count := len(samples)
	return fmt.Sprintf("p50 %v p99 %v p99.9 %v max %v", samples[count/2], samples[count*99/100], samples[count*999/1000], samples[count-1])
}
