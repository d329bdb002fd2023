// Runner builds variants of the simulator with a source overlay and runs them.
// Production code has no trace of a variant. Run it inside the module:
//
//	go run ./internal/testtools/simulation/runner -schedules 1000000 -seed 1
//	go run ./internal/testtools/simulation/runner -mutants
//
// GOMAXPROCS limits the cores. To use several machines, give each its own range
// of seeds.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

var (
	firstSeed     = flag.Uint64("seed", 1, "the seed of the first random schedule")
	scheduleCount = flag.Uint64("schedules", 5000, "the number of random schedules, per mutant if -mutants is set")
	isMutating    = flag.Bool("mutants", false, "require a violation from each mutant")
	mutantFilter  = flag.String("only", "", "with -mutants, run the mutants whose name contains this text")

	failureCountPattern = regexp.MustCompile(`(\d+) of \d+ schedules failed`)
	failedTestPattern   = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	propertyPattern     = regexp.MustCompile(`violation of ([^:]+):`)
)

// progressMutants each lack a rule that only progress depends on.
var progressMutants []mutant

func main() {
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
	original := buildCommand(binary, "-test.v")
	original.Stdout, original.Stderr = os.Stdout, os.Stderr
	if err := original.Run(); err != nil || !*isMutating {
		return err
	}
	return runMutants(directory)
}

// runMutants runs several mutants at once, because a build and the scenarios each use few cores.
func runMutants(directory string) error {
	const coresPerMutant = 2
	var runs errgroup.Group
	runs.SetLimit(max(runtime.GOMAXPROCS(0)/coresPerMutant, 1))
	all := slices.Concat(mutants, progressMutants)
	failures := make([]error, len(all))
	for index, m := range all {
		if !strings.Contains(m.name, *mutantFilter) {
			continue
		}
		runs.Go(func() error {
			if err := runMutant(filepath.Join(directory, strconv.Itoa(index)), m, index < len(mutants)); err != nil {
				failures[index] = fmt.Errorf("mutant %q: %w", m.name, err)
			}
			return nil
		})
	}
	return errors.Join(runs.Wait(), errors.Join(failures...))
}

func buildCommand(binary string, arguments ...string) *exec.Cmd {
	command := exec.Command(binary, append(arguments,
		"-seed", strconv.FormatUint(*firstSeed, 10), "-schedules", strconv.FormatUint(*scheduleCount, 10))...)
	// The live heap is a few megabytes, so the default would collect constantly.
	command.Env = append(os.Environ(), "GOGC=1000", "GOMEMLIMIT=512MiB")
	return command
}

// runMutant requires a violation, which must be one of safety if isUnsafe.
func runMutant(directory string, m mutant, isUnsafe bool) error {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	binary, err := buildSimulator(directory, slices.Concat(signatureCache, m.edits))
	if err != nil {
		return err
	}
	// The exit status would also count a crash or a missing coverage mark.
	random, _ := buildCommand(binary, "-test.v", "-test.run", "TestRandomSchedules").CombinedOutput()
	directed, _ := buildCommand(binary, "-test.skip", "TestRandomSchedules").CombinedOutput()
	properties := findSubmatches(propertyPattern, slices.Concat(random, directed))
	fmt.Printf("%s\n  violates:  %s\n  schedules: %s of %d\n  scenarios: %s\n", m.name, properties,
		findSubmatches(failureCountPattern, random), *scheduleCount, findSubmatches(failedTestPattern, directed))
	switch {
	case properties == "":
		return errors.New("no violation was found")
	case properties == "progress" && isUnsafe:
		return errors.New("no safety violation was found")
	}
	return nil
}

// findSubmatches lists the distinct texts that pattern's group matches in output.
func findSubmatches(pattern *regexp.Regexp, output []byte) string {
	var texts []string
	for _, match := range pattern.FindAllSubmatch(output, -1) {
		texts = append(texts, string(match[1]))
	}
	slices.Sort(texts)
	return strings.Join(slices.Compact(texts), ", ")
}
