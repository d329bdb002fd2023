package transport

// ListDescriptors returns those of the connections in the set.
func (p *Poller) ListDescriptors() (descriptors []int) {
	for descriptor := range p.sockets {
		descriptors = append(descriptors, int(descriptor))
	}
	return descriptors
}

func (p *Poller) HasUnreadInput() bool { return p.hasUnreadInput }
