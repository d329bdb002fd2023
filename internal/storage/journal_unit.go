package storage

import (
	"math"
	"time"
)

// A device writes each aligned unit of unitSize bytes atomically. Every unit of a journal after the header is a block, from
// the moment that it is part of the recorded size. So a torn write leaves only valid units, and an invalid one is damage.
const (
	unitSize = 512
	// A unit has its payload, a label, a time and a checksum. The label is the sequence number of the unit's frame, or 0 if it
	// never had one. The time is that frame's write time, rounded up to Unix seconds.
	unitLabelSize, unitTimeSize = 8, 4
	unitPayloadSize             = unitSize - unitLabelSize - unitTimeSize - checksumSize
	sectorPayloadSize           = sectorSize / unitSize * unitPayloadSize
)

// sealUnits adds label, writeTime and the checksum to each unit of units, which will be stored at offset.
func (h journalHeader) sealUnits(units []byte, offset int64, label uint64, writeTime int64) []byte {
	seconds := uint32((writeTime + int64(time.Second) - 1) / int64(time.Second))
	for start := 0; start < len(units); start += unitSize {
		sealBlock(littleEndian.AppendUint32(appendFields(units[:start+unitPayloadSize], label), seconds), start, h.salt, uint64(offset))
	}
	return units
}

// encodeEmptyUnits returns the units of location, with label and no payload.
func (h journalHeader) encodeEmptyUnits(location fileRange, label uint64) []byte {
	return h.sealUnits(make([]byte, location.end-location.start), location.start, label, 0)
}

// spreadPayload copies payload to the payloads of units, which it must not overlap, and fills the rest with zeros.
func spreadPayload(units, payload []byte) {
	clear(units)
	for ; len(payload) > 0; units = units[unitSize:] {
		payload = payload[copy(units[:unitPayloadSize], payload):]
	}
}

// sectorSummary describes the units of one sector.
type sectorSummary struct {
	hasInvalidUnit bool
	// The labels are those of the valid units. Without any, they are math.MaxUint64 and 0.
	lowestLabel, highestLabel uint64
	// writeTime is that of a unit with highestLabel, in Unix nanoseconds.
	writeTime int64
}

// decodeUnits returns the payloads of all units in the whole sectors of content, valid or not, and a summary of each sector.
func (h journalHeader) decodeUnits(content []byte) (payload []byte, sectors []sectorSummary) {
	sectors = make([]sectorSummary, len(content)/sectorSize)
	payload = make([]byte, 0, len(sectors)*sectorPayloadSize)
	for index := range sectors {
		summary := &sectors[index]
		summary.lowestLabel = math.MaxUint64
		for offset := index * sectorSize; offset < (index+1)*sectorSize; offset += unitSize {
			unit := content[offset:][:unitSize]
			payload = append(payload, unit[:unitPayloadSize]...)
			if _, isValid := verifyBlock(unit, h.salt, uint64(offset)); isValid {
				label := littleEndian.Uint64(unit[unitPayloadSize:])
				if summary.lowestLabel = min(summary.lowestLabel, label); label > summary.highestLabel {
					summary.highestLabel, summary.writeTime = label, int64(littleEndian.Uint32(unit[unitPayloadSize+unitLabelSize:]))*int64(time.Second)
				}
			} else {
				summary.hasInvalidUnit = true
			}
		}
	}
	return payload, sectors
}

// findTornWriteTime returns the latest write time of a unit whose frame follows sequence, or 0.
func findTornWriteTime(sectors []sectorSummary, sequence uint64) (writeTime int64) {
	for _, sector := range sectors {
		if sector.highestLabel > sequence {
			writeTime = max(writeTime, sector.writeTime)
		}
	}
	return writeTime
}

// mayHideLaterFrame reports whether sectors can have a completely written frame after sequence, with damage in every copy.
// Such a frame has consecutive sectors without a unit of an earlier frame, and its copies share no sector.
func mayHideLaterFrame(sectors []sectorSummary, sequence uint64) bool {
	damagedCount := 0
	for _, sector := range sectors {
		if sector.lowestLabel <= sequence {
			damagedCount = 0
		} else if sector.hasInvalidUnit {
			damagedCount++
		}
		if damagedCount == copyCount {
			return true
		}
	}
	return false
}
