package replica

// IsCopyBehind reports whether a copy from a peer has run for longer than maxCopyDuration.
// Records that the peer stored that long ago may then still be missing here.
func (r *Replica) IsCopyBehind() bool {
	for slot := range r.host.Layout.Replicas {
		if s := &r.sources[slot]; s.isCopying && r.host.IsDue(s.startTime.Add(maxCopyDuration)) {
			return true
		}
	}
	return false
}
