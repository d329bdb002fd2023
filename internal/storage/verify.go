package storage

// verifyFiles checks every checksum of a store with at most maxVerifiedSize bytes of log. Damage
// that only a later read finds makes the disk stale then, possibly together with other disks of
// its group. A larger store is skipped, so that a start does not take longer as history grows.
func (r *recovery) verifyFiles() error {
	var logSize Position
	for _, listed := range r.manifest.segments {
		logSize += listed.end - listed.base
	}
	if logSize > r.limits.maxVerifiedSize {
		return nil
	}
	for _, listed := range r.manifest.segments {
		if err := newSegmentReader(listed, listed.base).visitRecords(func(record) error { return nil }); err != nil {
			return err
		}
	}
	for _, listed := range r.manifest.runs {
		for partition := range listed.getPartitionCount() {
			if err := listed.verifyPartition(listed.getLayout(partition)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *run) verifyPartition(layout partitionLayout) error {
	data := make([]byte, layout.end-layout.start)
	err := r.readBytes(data, layout.start)
	for offset := layout.start; err == nil && offset < layout.end; {
		size := filterBlockSize
		if offset < layout.fenceOffset {
			size = min(leafBlockSize, layout.fenceOffset-offset)
		} else if offset == layout.fenceOffset {
			size = layout.filterOffset - offset
		}
		_, err = r.getPayload(data[offset-layout.start:][:size], offset)
		offset += size
	}
	return err
}
