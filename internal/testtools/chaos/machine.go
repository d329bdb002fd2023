package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
)

// activationWriteTime is the time that a node gets, after it reports ready, to
// write the end of its recovery.
const activationWriteTime = 2 * maxDiskDelay

// machine is a set of ports and a disk on which one node can run.
type machine struct {
	machineSettings
	executable string
	// directory is a mesh directory with only this node, as on a verifier's host.
	directory   string
	isConnected bool // its proxies are open

	process  *process // nil unless it runs
	isPaused bool
}

// The documented exit statuses of a node.
const (
	exitWrongDisk  = 2
	exitSuperseded = 78
)

// processRules say what a fault allows or forbids for one process. The zero value
// is for a process that must keep running.
type processRules struct {
	// allowedExitStatus is 0 if the process may not exit.
	allowedExitStatus int
	mustNotRecover    bool
}

// process is one start of a node.
type process struct {
	*supervisor.Process
	rules processRules
	// wasReady is set when the node reports ready, and hasRecovered once that is on its disk.
	wasReady, hasRecovered atomic.Bool
}

func (m *machine) getNodeDirectory() string   { return config.GetNodeDirectory(m.directory, m.ID) }
func (m *machine) getDataDirectory() string   { return config.GetDataDirectory(m.directory, m.ID) }
func (m *machine) getAnchorDirectory() string { return getAnchorDirectory(m.directory, m.ID) }
func (m *machine) isResponsive() bool         { return m.process != nil && !m.isPaused }
func (m *machine) hasRecovered() bool         { return m.process != nil && m.process.hasRecovered.Load() }

func (m *machine) writeSettings() error {
	content, err := json.Marshal(m.machineSettings)
	return errors.Join(err, os.WriteFile(filepath.Join(m.directory, settingsFile), content, 0o600))
}

func (m *machine) startProcess(rules processRules) error {
	command := exec.Command(m.executable, NodeCommand, m.directory)
	// A panic then ends with a signal, which tells it from an exit with an error.
	command.Env = append(os.Environ(), "GOTRACEBACK=crash")
	child, err := supervisor.StartCommand(command, m.ID, filepath.Join(m.directory, "node.log"), m.Listen.Metrics)
	if err != nil {
		return err
	}
	started := &process{Process: child, rules: rules}
	m.process = started
	go func() {
		if started.WaitUntilReady(context.Background()) == nil && !started.HasExited() {
			started.wasReady.Store(true)
			time.Sleep(activationWriteTime)
			started.hasRecovered.Store(true)
		}
	}()
	return nil
}

// copyDisk takes a crash-consistent snapshot of the running node's data.
func (m *machine) copyDisk(target string) error {
	m.pauseProcess()
	defer m.resumeProcess()
	return replaceDirectory(target, m.getDataDirectory())
}

func (m *machine) killProcess() {
	if m.process != nil {
		m.process.Kill()
	}
	m.process, m.isPaused = nil, false
}

// pauseProcess returns once every thread has stopped.
func (m *machine) pauseProcess() {
	m.process.Pause()
	m.isPaused = true
}

func (m *machine) resumeProcess() {
	m.process.Signal(syscall.SIGCONT)
	m.isPaused = false
}

// replaceDirectory treats a source that a fault has deleted as empty.
func replaceDirectory(target, source string) error {
	if err := os.MkdirAll(source, 0o700); err != nil {
		return err
	}
	return meshdirectory.ReplaceDirectory(target, source)
}

// CorruptDirectory deletes or truncates a random file, flips one of its bits, or
// zeroes up to 4 KiB of it.
func CorruptDirectory(directory string, random *rand.Rand) error {
	entries, _ := os.ReadDir(directory)
	entries = slices.DeleteFunc(entries, fs.DirEntry.IsDir)
	if len(entries) == 0 {
		return nil // emptied by an earlier fault
	}
	path := filepath.Join(directory, entries[random.IntN(len(entries))].Name())
	content, err := os.ReadFile(path)
	usedLength := len(bytes.TrimRight(content, "\x00"))
	if err != nil || usedLength == 0 {
		return err
	}
	switch offset := random.IntN(usedLength); random.IntN(4) {
	case 0:
		return os.Remove(path)
	case 1:
		content = content[:offset]
	case 2:
		content[offset] ^= 1 << random.IntN(8)
	default:
		clear(content[offset:min(offset+4096, len(content))])
	}
	return os.WriteFile(path, content, 0o600)
}
