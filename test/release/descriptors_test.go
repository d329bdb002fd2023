package release

import (
	"regexp"
	"strconv"
	"testing"
)

// The figures are those of "Sizing" in docs/operations.md, for 90 days of records and 600 nodes.
func TestShippedDescriptorLimitsCoverTheDocumentedRetention(t *testing.T) {
	t.Parallel()
	const storeFileCount, peerConnectionCount, reserveCount = 90 * 25_000_000_000 / (48 << 20), 2 * 600, 1280
	const minLimit = 4 * (storeFileCount + peerConnectionCount + reserveCount)
	for _, path := range []string{"deploy/qcmesh@.service", "docs/operations.md"} {
		match := regexp.MustCompile(`(?i)nofile=(\d+)`).FindStringSubmatch(readRepositoryFile(t, path))
		if match == nil {
			t.Fatalf("%s sets no descriptor limit", path)
		}
		if limit, _ := strconv.Atoi(match[1]); limit < minLimit {
			t.Errorf("%s allows %d descriptors, expected at least %d", path, limit, minLimit)
		}
	}
}
