package transport

// NewBlockingGroup returns the group of a system that has no Poller.
func NewBlockingGroup() Group { return Group{blockingReader{}} }
