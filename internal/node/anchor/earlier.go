package anchor

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// earlierSuffix ends the name of the list of earlier values, and has its format version. Each line is
// in markerSuffixFormat. The list is not synced: without it, an old anchor makes a refilled disk known stale.
const earlierSuffix = "earlier-v1"

func (f *File) loadEarlierValues() {
	content, _ := os.ReadFile(f.getMarkerPrefix() + earlierSuffix)
	for line := range strings.Lines(string(content)) {
		if progress, isValid := parseProgress(line); isValid {
			f.earlierValues = append(f.earlierValues, progress)
		}
	}
}

// saveEarlierValues runs before the first write of an incarnation.
func (f *File) saveEarlierValues() {
	values := slices.Compact(slices.Concat(f.earlierValues, f.marker.loaded, []wire.Progress{f.highest}))
	if slices.Equal(values, f.earlierValues) {
		return
	}
	f.earlierValues = values
	var content []byte
	for _, value := range values {
		content = fmt.Appendf(content, markerSuffixFormat+"\n", value.Incarnation, value.Position)
	}
	if err := os.WriteFile(f.getMarkerPrefix()+earlierSuffix, content, 0o600); err != nil {
		f.logger.Warn("cannot list the anchor's earlier values", "path", f.path, "error", err)
	}
}

// ListEarlierValues returns the last value of each of the anchor's latest incarnations before the current one.
func (f *File) ListEarlierValues() []wire.Progress {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	return f.earlierValues
}
