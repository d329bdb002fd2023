package chaos

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/deployment"
)

// activationWriteTime is the time that a node gets, after it reports ready, to
// write the end of its recovery.
const activationWriteTime = 2 * maxDiskDelay

// machine is a set of ports and a disk on which one node can run.
type machine struct {
	id         topology.NodeID
	executable string
	directory  string
	listen     topology.Address

	process  *process // nil unless it runs
	isPaused bool
}

// process is one start of a node.
type process struct {
	*deployment.Process
	hasRecovered atomic.Bool
}

func (m *machine) getDataDirectory() string { return filepath.Join(m.directory, dataSubdirectory) }
func (m *machine) isResponsive() bool       { return m.process != nil && !m.isPaused }
func (m *machine) hasRecovered() bool       { return m.process != nil && m.process.hasRecovered.Load() }

func (m *machine) startProcess() error {
	command := exec.Command(m.executable, NodeCommand, m.directory)
	child, err := deployment.StartCommand(command, m.id, filepath.Join(m.directory, "node.log"), m.listen.Metrics)
	if err != nil {
		return err
	}
	started := &process{Process: child}
	m.process = started
	go func() {
		if started.WaitUntilReady(context.Background()) == nil {
			time.Sleep(activationWriteTime)
			started.hasRecovered.Store(true)
		}
	}()
	return nil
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
	return deployment.ReplaceDirectory(target, source)
}

// corruptDirectory deletes or truncates a random file, flips one of its bits, or
// zeroes up to 4 KiB of it.
func corruptDirectory(directory string, random *rand.Rand) error {
	entries, _ := os.ReadDir(directory)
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
