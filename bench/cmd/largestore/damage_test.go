package main

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestDamageSegmentSelectsARetainedDecision(t *testing.T) {
	h, directory := &history{dayCount: 90}, t.TempDir()
	expected, live := decision{committee: 7, day: 40}, decision{day: h.dayCount}
	const reservedSpace, expectedIndex = math.MaxUint32 - 6, 2
	for index, space := range []uint32{0, committeeCount, expected.getEpochID(), live.getEpochID(), reservedSpace, reservedSpace} {
		data := make([]byte, recordHeaderSize+1)
		binary.LittleEndian.PutUint32(data[4:], space)
		require.NoError(t, writeFile(filepath.Join(directory, fmt.Sprint(index, ".log")), data, 1))
	}
	damaged, err := h.damageSegment(directory)
	require.NoError(t, err)
	require.Equal(t, "decision", damaged, expected)
	for index, path := range listSegments(directory) {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, path+" is damaged", data[recordHeaderSize] != 0, index == expectedIndex)
	}

	h.dayCount = expected.day
	_, err = h.damageSegment(directory)
	require.Equal(t, "a store without a retained decision gives an error", err != nil, true)
}
