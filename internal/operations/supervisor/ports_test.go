package supervisor

import (
	"slices"
	"testing"
)

func TestReservedPortRangesAreDisjoint(t *testing.T) {
	basePorts := map[int]bool{}
	for range 30 {
		ports, err := ReservePorts(5)
		if err != nil || basePorts[ports.BasePort] {
			t.Fatalf("reservation is %+v with error %v, expected none of %v", ports, err, basePorts)
		}
		defer ports.Release()
		basePorts[ports.BasePort] = true
	}
}

func TestRangesBelowEphemeralPortsComeFirst(t *testing.T) {
	blocks := orderFirstBlocks(2, firstBlockPort+4*portsPerBlock)
	if first := slices.Sorted(slices.Values(blocks[:3])); !slices.Equal(first, []int{0, 1, 2}) || len(blocks) != portBlockCount-1 {
		t.Fatalf("the %d blocks start with %v, expected %d that start with 0, 1 and 2", len(blocks), first, portBlockCount-1)
	}
}
