package anchor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"unicode/utf8"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	magic         = "qcmeshan"
	formatVersion = 1

	versionOffset     = 8
	nodeOffset        = 12
	genesisOffset     = 16
	incarnationOffset = 48
	positionOffset    = 56
	checksumOffset    = 64
	recordSize        = 68
	copyCount         = 2
	fileSize          = copyCount * recordSize
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

var errNotAnchor = errors.New("the file is not an anchor; move it away, or correct anchorPath in the node's config.json")

// storedAnchor is the decoding of a file.
type storedAnchor struct {
	// progress is that of the highest valid copy.
	progress              wire.Progress
	validCount, olderCopy int
}

// decodeContent returns an error unless content is an anchor of owner, or the remains of one.
func decodeContent(content []byte, owner host.Identity) (stored storedAnchor, err error) {
	order := binary.LittleEndian
	for index := range len(content) / recordSize {
		record := content[index*recordSize:][:recordSize]
		if string(record[:versionOffset]) != magic || order.Uint32(record[checksumOffset:]) != crc32.Checksum(record[:checksumOffset], checksumTable) {
			continue
		}
		if version := order.Uint32(record[versionOffset:]); version != formatVersion {
			return storedAnchor{}, fmt.Errorf("it has format version %d, this release reads version %d", version, formatVersion)
		}
		actual := host.Identity{GenesisHash: [32]byte(record[genesisOffset:]), Node: topology.NodeID(order.Uint32(record[nodeOffset:]))}
		if err := actual.CheckOwner(owner); err != nil {
			return storedAnchor{}, fmt.Errorf("it %w; move it back to its owner or aside, and leave the data directory as it is", err)
		}
		stored.validCount++
		progress := wire.Progress{
			Incarnation: quorum.Incarnation(order.Uint64(record[incarnationOffset:])),
			Position:    storage.Position(order.Uint64(record[positionOffset:])),
		}
		if !progress.IsBefore(stored.progress) {
			stored.progress, stored.olderCopy = progress, (index+1)%copyCount
		}
	}
	if len(content) > fileSize || stored.validCount == 0 && !isDamagedAnchor(content) {
		return storedAnchor{}, errNotAnchor
	}
	return stored, nil
}

// isDamagedAnchor tells the remains of an anchor from a file that a wrong path names.
func isDamagedAnchor(content []byte) bool {
	isZero := len(bytes.Trim(content, "\x00")) == 0
	return len(content) == fileSize && !utf8.Valid(content) || isZero || bytes.HasPrefix(content, []byte(magic)) || bytes.HasPrefix([]byte(magic), content)
}

func encodeRecord(owner host.Identity, progress wire.Progress) []byte {
	record, order := make([]byte, recordSize), binary.LittleEndian
	copy(record, magic)
	order.PutUint32(record[versionOffset:], formatVersion)
	order.PutUint32(record[nodeOffset:], uint32(owner.Node))
	copy(record[genesisOffset:], owner.GenesisHash[:])
	order.PutUint64(record[incarnationOffset:], uint64(progress.Incarnation))
	order.PutUint64(record[positionOffset:], uint64(progress.Position))
	order.PutUint32(record[checksumOffset:], crc32.Checksum(record[:checksumOffset], checksumTable))
	return record
}
