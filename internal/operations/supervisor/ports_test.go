package supervisor

import "testing"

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
