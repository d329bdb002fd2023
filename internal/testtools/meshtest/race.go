package meshtest

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
)

// raceReportName, followed by a process ID, names the file of a child process's race reports.
const raceReportName = "race"

// IsRaceBuild reports whether this test has the race detector. If so, the qcmesh binary has it too.
func IsRaceBuild() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// redirectRaceReports makes child processes write their race reports to directory. Their exit
// statuses would not reveal every race, because tests kill most of them.
func redirectRaceReports(directory string) error {
	return os.Setenv("GORACE", "atexit_sleep_ms=0 log_path="+filepath.Join(directory, raceReportName))
}

// checkRaceReports returns an error with the race reports in directory, if there are any.
func checkRaceReports(directory string) error {
	paths, err := filepath.Glob(filepath.Join(directory, raceReportName+".*"))
	if err != nil || len(paths) == 0 {
		return err
	}
	var reports []byte
	for _, path := range paths {
		report, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		reports = append(reports, report...)
	}
	return fmt.Errorf("%d child processes have data races:\n%s", len(paths), reports)
}
