package reuse

// MaxRetainedCapacity bounds the elements of a slice or map that is kept after a burst.
const MaxRetainedCapacity = 1024

// ShrinkSlice copies values if they fill less than a quarter of a large capacity.
func ShrinkSlice[S ~[]E, E any](values S) S {
	if cap(values) > MaxRetainedCapacity && len(values) < cap(values)/4 {
		return append(S(nil), values...)
	}
	return values
}
