package fleet

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
)

const (
	maxExampleBytes = 2000
	// unstructuredText is the Text of lines that are not the logger's, such as a panic.
	unstructuredText = "unstructured output"
)

// Message sums up the log lines that have one level and text.
type Message struct {
	Level, Text string
	Count       int
	First, Last time.Time
	// Example is the first line, or the start of the unstructured output.
	Example string
}

// messageTable is indexed by level and text.
type messageTable map[[2]string]Message

func (t messageTable) addMessage(added Message) {
	key := [2]string{added.Level, added.Text}
	if known, found := t[key]; found {
		added.Count += known.Count
		if known.Last.After(added.Last) {
			added.Last = known.Last
		}
		if !known.First.After(added.First) {
			added.First, added.Example = known.First, known.Example
		}
	}
	t[key] = added
}

func (t messageTable) listByFirstTime() []Message {
	return slices.SortedFunc(maps.Values(t), func(a, b Message) int { return cmp.Or(a.First.Compare(b.First), cmp.Compare(a.Text, b.Text)) })
}

func (t messageTable) addLog(name string, content []byte) {
	var lastTime time.Time
	for line := range bytes.Lines(content) {
		var record struct {
			Time            time.Time
			Level, Msg      string
			SuppressedCount int
		}
		example := line
		if json.Unmarshal(line, &record) != nil {
			record.Time, record.Level, record.Msg, example = lastTime, "ERROR", unstructuredText, content
		}
		lastTime, content = record.Time, content[len(line):]
		t.addMessage(Message{record.Level, record.Msg, 1 + record.SuppressedCount, record.Time, record.Time,
			fmt.Sprintf("%s: %s", name, bytes.TrimSpace(example[:min(len(example), maxExampleBytes)]))})
	}
}

// CollectLogs reduces the logs of the machine's verifiers to one small file in the output directory.
func (m *Machine) CollectLogs() error {
	directory := filepath.Dir(supervisor.GetLogPath(m.getMeshDirectory(), 0))
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	table := make(messageTable)
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		if err != nil {
			return err
		}
		table.addLog(entry.Name(), bytes.ReplaceAll(content, []byte{0}, nil)) // A power loss can leave zeros.
	}
	return writeJSON(filepath.Join(m.OutputDirectory, messagesFile), table.listByFirstTime())
}
