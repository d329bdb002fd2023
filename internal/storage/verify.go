package storage

// verifyFiles checks every checksum of a store with at most maxVerifiedSize bytes of log. Otherwise a
// later read would find the damage, possibly when other disks of the group are stale too. A larger
// store is left to the scrubber, so that a start does not take longer as history grows.
func (r *recovery) verifyFiles() error {
	if r.manifest.getLogSize(0) > r.limits.maxVerifiedSize {
		return nil
	}
	for _, listed := range r.manifest.segments {
		if err := verifySegment(listed); err != nil {
			return err
		}
	}
	for _, listed := range r.manifest.runs {
		if err := listed.verifyBlocks(); err != nil {
			return err
		}
	}
	return nil
}

func verifySegment(listed segment) error {
	return newSegmentReader(listed, listed.base).visitRecords(func(record) error { return nil })
}
