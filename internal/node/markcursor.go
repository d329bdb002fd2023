package node

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// markCursor is the content of a page token. It is valid within one boot only, because the node may restart on another disk.
type markCursor struct {
	boot wire.BootID
	storage.ScanCursor
	listing epochListing
}

// epochListing is the progress of a scan that takes the epochs' summaries from the index.
type epochListing struct {
	isActive bool
	// nextID is that of the first epoch that is not listed yet.
	nextID uint32
	// undatedIDs are the listed epochs whose times the index lacks, in ascending order. The ScanCursor is in their records.
	undatedIDs []uint32
	// start is the end of the log when the listing began.
	start storage.Position
}

// Code implements codec.Value for the fields after the position and the boot.
func (m *markCursor) Code(c *codec.Coder) {
	codec.Uint(c, &m.RunSalt)
	codec.Uint(c, &m.Rank)
	c.Bool(&m.listing.isActive)
	codec.Uint(c, &m.listing.nextID)
	codec.Slice(c, &m.listing.undatedIDs, func(id *uint32, c *codec.Coder) { codec.Uint(c, id) })
	codec.Uint(c, &m.listing.start)
}

func formatMarkPageToken(next markCursor) string {
	return fmt.Sprintf("%d-%x.%s", next.Position, uint64(next.boot), base64.RawURLEncoding.EncodeToString(codec.Append(nil, &next)))
}

// parseMarkPageToken also takes the shorter tokens of earlier releases.
func parseMarkPageToken(token string) (cursor markCursor, err error) {
	positionText, rest, hasBoot := strings.Cut(token, "-")
	position, err := parsePageToken(positionText)
	if err != nil || !hasBoot {
		return cursor, err
	}
	bootText, detailText, hasDetails := strings.Cut(rest, ".")
	boot, err := strconv.ParseUint(bootText, 16, 64)
	if hasDetails {
		details, decodeErr := base64.RawURLEncoding.DecodeString(detailText)
		err = errors.Join(err, decodeErr, codec.Decode(details, &cursor))
	}
	if err != nil || positionText == "" || len(cursor.listing.undatedIDs) > maxUndatedEpochCount {
		return markCursor{}, newArgumentError(fmt.Errorf("pageToken %.40q is not a nextPageToken", token))
	}
	cursor.boot, cursor.Position = wire.BootID(boot), storage.Position(position)
	return cursor, nil
}
