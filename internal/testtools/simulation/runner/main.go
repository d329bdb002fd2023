// Runner builds variants of the simulator with a source overlay and runs them.
// Production code has no trace of a variant. Run it inside the module:
//
//	go run ./internal/testtools/simulation/runner -schedules 1000000 -seed 1 -replicas 6
//	go run ./internal/testtools/simulation/runner -mutants
//
// GOMAXPROCS limits the cores. To use several machines, give each its own range
// of seeds.
package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
)

var (
	firstSeed     = flag.Uint64("seed", 1, "the seed of the first random schedule")
	scheduleCount = flag.Uint64("schedules", 5000, "the number of random schedules, per mutant if -mutants is set")
	groupSize     = flag.Int("replicas", 0, "the group size of every random schedule, or 0 for a mix")
	isMutating    = flag.Bool("mutants", false, "require a violation from each mutant")
	mutantFilter  = regexp.MustCompile("")
	testFilter    = flag.String("run", "", "run the unmodified tests whose name matches this regular expression")
	isRecording   = flag.Bool("record", false, "with -mutants, save the test that detects each mutant in detectors.json")
	isListingAll  = flag.Bool("all", false, "with -mutants, run every test, and list those that detect the mutant")
)

// progressMutants each lack a rule that only progress depends on.
var progressMutants []mutant

func main() {
	flag.TextVar(mutantFilter, "only", mutantFilter, "with -mutants, run the mutants whose name matches this regular expression")
	flag.Parse()
	if err := runVariants(); err != nil {
		fmt.Fprintln(os.Stderr, "runner:", err)
		os.Exit(1)
	}
}

func runVariants() error {
	directory, err := os.MkdirTemp("", "qcmesh-simulation-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	binary, err := buildSimulator(directory, signatureCache)
	if err != nil {
		return err
	}
	// A mutant's violations prove nothing unless the original has none.
	original := buildCommand(binary, "-test.v", "-test.run", *testFilter)
	original.Stdout, original.Stderr = os.Stdout, os.Stderr
	if err := original.Run(); err != nil || !*isMutating {
		return err
	}
	return runMutants(directory)
}

func buildCommand(binary string, arguments ...string) *exec.Cmd {
	command := exec.Command(binary, append(arguments,
		"-seed", strconv.FormatUint(*firstSeed, 10), "-schedules", strconv.FormatUint(*scheduleCount, 10), "-replicas", strconv.Itoa(*groupSize))...)
	// The live heap is a few megabytes, so the default would collect constantly.
	command.Env = append(os.Environ(), "GOGC=1000", "GOMEMLIMIT=512MiB")
	return command
}
