package prefetch

import "testing"

func TestNilAndEmptyArgumentsDoNotPanic(t *testing.T) {
	defer func() {
		if cause := recover(); cause != nil {
			t.Errorf("panicked with %v, expected no effect", cause)
		}
	}()
	Value[[4096]byte](nil)
	Slice[int](nil)
	Slice([]int{})
}
