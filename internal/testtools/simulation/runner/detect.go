package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

const randomTests = "^(TestRandomSchedules|TestRestoresWithDamageAndStrayCopies|TestSchedulesWithPrechecksAndForgers|TestSchedulesWithSlowCopies|TestSchedulesWithGrowth|TestSchedulesWithReinstalledGroups|TestSchedulesWithProductionCommands)$"

var (
	failedTestPattern = regexp.MustCompile(`^--- FAIL: (\w+)`)
	propertyPattern   = regexp.MustCompile(`violation of ([^:]+):`)
)

// detection is a violation that a test has reported.
type detection struct{ test, property string }

// runMutants runs several mutants at once, because a build and a scenario each use few cores.
//
// detectors.json names, for each mutant, the test to run first. It only saves time: a mutant
// that it lacks, or that its test no longer detects, faces every test.
func runMutants(directory string) error {
	const coresPerMutant = 2
	sourceDirectory, err := findSourceDirectory()
	if err != nil {
		return err
	}
	detectorsPath := filepath.Join(sourceDirectory, "testtools", "simulation", "runner", "detectors.json")
	encoded, err := os.ReadFile(detectorsPath)
	if err != nil {
		return err
	}
	var detectors map[string]string
	if err := json.Unmarshal(encoded, &detectors); err != nil {
		return fmt.Errorf("%s: %w", detectorsPath, err)
	}

	var runs errgroup.Group
	runs.SetLimit(max(runtime.GOMAXPROCS(0)/coresPerMutant, 1))
	all := slices.Concat(mutants, progressMutants)
	tests, failures := make([]string, len(all)), make([]error, len(all))
	for index, m := range all {
		if tests[index] = detectors[m.name]; !mutantFilter.MatchString(m.name) {
			continue
		}
		runs.Go(func() error {
			found, err := runMutant(filepath.Join(directory, strconv.Itoa(index)), m, tests[index], index < len(mutants))
			if err != nil {
				failures[index] = fmt.Errorf("mutant %q: %w", m.name, err)
				fmt.Printf("%s\n  FAILED\n", m.name)
				return nil
			}
			tests[index] = found[0].test
			var report strings.Builder
			for _, d := range found {
				fmt.Fprintf(&report, "  violates %s in %s\n", d.property, d.test)
			}
			fmt.Printf("%s\n%s", m.name, &report)
			return nil
		})
	}
	err = errors.Join(runs.Wait(), errors.Join(failures...))
	if *isRecording {
		return errors.Join(err, saveDetectors(detectorsPath, all, tests))
	}
	return err
}

func saveDetectors(path string, all []mutant, tests []string) error {
	detectors := make(map[string]string)
	for index, m := range all {
		if tests[index] != "" {
			detectors[m.name] = tests[index]
		}
	}
	encoded, err := json.MarshalIndent(detectors, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o600)
}

// runMutant requires a violation, which must be one of safety if isUnsafe. It runs firstTest,
// the scenarios and the random schedules, until one has such a violation.
func runMutant(directory string, m mutant, firstTest string, isUnsafe bool) ([]detection, error) {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	binary, err := buildSimulator(directory, slices.Concat(signatureCache, m.edits))
	if err != nil {
		return nil, err
	}
	selections := []string{"-test.skip=" + randomTests, "-test.run=" + randomTests}
	if firstTest != "" && !*isListingAll {
		selections = slices.Insert(selections, 0, "-test.run=^"+firstTest+"$")
	}
	var found []detection
	for _, selection := range selections {
		detections, err := runTests(binary, selection, isUnsafe)
		if found = append(found, detections...); err != nil || len(found) > 0 && !*isListingAll {
			return found, err
		}
	}
	switch {
	case len(found) > 0:
		return found, nil
	case isUnsafe:
		return nil, errors.New("no safety violation was found")
	}
	return nil, errors.New("no violation was found")
}

// runTests ignores the exit status of binary, which would also count a crash or a missing coverage mark.
func runTests(binary, selection string, isUnsafe bool) ([]detection, error) {
	command := buildCommand(binary, selection)
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	defer func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}()
	return readDetections(output, isUnsafe, *isListingAll)
}

// readDetections parses the output of a test binary, up to the first detection unless readsAll is set.
func readDetections(output io.Reader, isUnsafe, readsAll bool) (found []detection, err error) {
	const maxLineSize = 1 << 24
	lines, test := bufio.NewScanner(output), ""
	lines.Buffer(nil, maxLineSize)
	for (readsAll || len(found) == 0) && lines.Scan() {
		if match := failedTestPattern.FindStringSubmatch(lines.Text()); match != nil {
			test = match[1]
		}
		match := propertyPattern.FindStringSubmatch(lines.Text())
		if match != nil && (match[1] != "progress" || !isUnsafe) && !slices.Contains(found, detection{test, match[1]}) {
			found = append(found, detection{test, match[1]})
		}
	}
	return found, lines.Err()
}
