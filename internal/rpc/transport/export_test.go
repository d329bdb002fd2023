package transport

// NewBlockingGroup returns the group of a system that has no Poller.
func NewBlockingGroup() Group { return Group{blockingReader{}} }

// HasTLSBufferFields reports whether this release of Go has the fields of tlsbuffer.go.
func HasTLSBufferFields() bool { return recordBufferField.exists && handshakeBufferField.exists }
