package linkpool

import "net"

// maxMachineCount bounds the memory for the hosts that a faulty verifier can report.
const maxMachineCount = 1 << 14

// machine is what the links to one host share. They pass the same queues, and each alone is used too rarely to notice one in time.
type machine struct {
	// isCongested means that the latest vote from the host was late. More packets would lengthen
	// the queue, so its links get no ping, and their stalls cause neither a handshake nor a retry.
	isCongested bool
}

func (p *Pool) getOrAddMachine(endpoint string) *machine {
	host, _, err := net.SplitHostPort(endpoint)
	if err != nil {
		host = endpoint
	}
	if p.machines[host] == nil {
		if len(p.machines) >= maxMachineCount {
			clear(p.machines)
		}
		p.machines[host] = new(machine)
	}
	return p.machines[host]
}

// IsHostCongested reports whether l is not nil, and the latest vote from any verifier on its host was late.
func (l *Link) IsHostCongested() bool { return l != nil && l.machine.isCongested }
