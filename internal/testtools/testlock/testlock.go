// Package testlock makes the packages of one `go test` command take turns, because tests with
// timeouts fail if another package saturates the CPUs. Packages of one Class run together.
//
// Each Class has a lock file, on which its running packages hold a lock. A package takes that lock
// only while it holds entryFile and no other Class is locked.
package testlock

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"
)

// Class says with which other packages a package may share the machine.
type Class string

const (
	// Shared packages have no tight timeouts.
	Shared Class = "shared"
	// Faults packages inject faults, and judge the time of the recovery.
	Faults Class = "faults"
	// Exclusive packages load the machine and judge timeouts, so each runs alone.
	Exclusive Class = "exclusive"
)

const (
	entryFile    = "entry"
	pollInterval = 100 * time.Millisecond
)

// Main runs the tests of a Shared package. It is a TestMain.
func Main(m *testing.M) {
	if err := Run(Shared, func() { m.Run() }); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// Run calls runTests once only packages that class allows are running. A test binary that the go command has not started does not wait.
func Run(class Class, runTests func()) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	// The go command builds each test binary in a subdirectory of its work directory, which it deletes at its end.
	directory := filepath.Dir(filepath.Dir(executable))
	if !strings.HasPrefix(filepath.Base(directory), "go-build") {
		runTests()
		return nil
	}
	lock := flock.New(filepath.Join(directory, string(class)))
	for {
		if isLocked, err := tryLock(directory, class, lock); err != nil {
			return fmt.Errorf("lock the test class %s in %s: %w", class, directory, err)
		} else if isLocked {
			runTests()
			return lock.Unlock()
		}
		time.Sleep(pollInterval)
	}
}

func tryLock(directory string, class Class, lock *flock.Flock) (isLocked bool, err error) {
	entry := flock.New(filepath.Join(directory, entryFile))
	if err := entry.Lock(); err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, entry.Unlock()) }()
	for _, other := range []Class{Shared, Faults, Exclusive} {
		if other == class && class != Exclusive {
			continue
		}
		probe := flock.New(filepath.Join(directory, string(other)))
		isFree, err := probe.TryLock()
		if err = errors.Join(err, probe.Unlock()); err != nil || !isFree {
			return false, err
		}
	}
	return lock.TryRLock()
}
