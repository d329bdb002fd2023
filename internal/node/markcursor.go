package node

import (
	"fmt"
	"strings"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const markPageTokenFormat = "%x-%x-%d-%d-%d"

// markCursor is the progress of a ScanMarks, and the content of its page token.
type markCursor struct {
	// Positions are valid for one boot and incarnation only, because the node may
	// restart on another disk, or return to a snapshot of its memory.
	boot        wire.BootID
	incarnation quorum.Incarnation
	// The scan has still to read the log from next to end. end rises if a selected record moves beyond it.
	next, end storage.Position
	// nextSpace is the first epoch ID that a scan of the store's summaries has not listed.
	nextSpace uint32
}

func (c markCursor) formatToken() string {
	return fmt.Sprintf(markPageTokenFormat, c.boot, c.incarnation, c.next, c.end, c.nextSpace)
}

// parseMarkPageToken returns the zero cursor for an empty token, and for the bare position of an earlier release.
func parseMarkPageToken(token string) (c markCursor, err error) {
	if !strings.Contains(token, "-") {
		_, err = parsePageToken(token)
		return c, err
	}
	_, err = fmt.Sscanf(token, markPageTokenFormat, &c.boot, &c.incarnation, &c.next, &c.end, &c.nextSpace)
	if err != nil || c.formatToken() != token || c.next > c.end {
		return markCursor{}, newArgumentError(fmt.Errorf("pageToken %.40q is not a nextPageToken", token))
	}
	return c, nil
}

// resumeOr returns c if its positions are valid in the log of first, the cursor of a new scan, and otherwise first.
func (c markCursor) resumeOr(first markCursor) markCursor {
	if c.boot != first.boot || c.incarnation != first.incarnation {
		return first
	}
	return c
}
