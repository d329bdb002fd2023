package wan

import (
	"sync"
	"time"
)

// Bottleneck is a machine with a namespace of its own, after those of the sites. All packets that it
// sends or receives share one queue with a limited rate, as in a software tunnel or a small gateway.
type Bottleneck struct {
	// Site is where the machine is. Packets between the two have no other delay or loss.
	Site int
	// QueueLength is the number of waiting packets from which further ones are dropped.
	QueueLength int

	mutex sync.Mutex
	// interval is the time for one packet, and idleAt when the last queued one leaves.
	interval    time.Duration
	idleAt      time.Time
	packetCount int
	packets     chan packet
}

// SetPacketRate limits the packets per second that follow. 0 removes the limit.
func (b *Bottleneck) SetPacketRate(rate float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.interval = 0; rate > 0 {
		b.interval = time.Duration(float64(time.Second) / rate)
	}
}

// TakePacketCount returns the number of packets that have arrived since the last call, dropped ones included.
func (b *Bottleneck) TakePacketCount() (count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	count, b.packetCount = b.packetCount, 0
	return count
}

// enqueuePacket calls deliver when the packet leaves, unless it drops the packet.
func (b *Bottleneck) enqueuePacket(deliver func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.packetCount++; len(b.packets) >= b.QueueLength {
		return
	}
	if now := time.Now(); now.After(b.idleAt) {
		b.idleAt = now
	}
	b.idleAt = b.idleAt.Add(b.interval)
	b.packets <- packet{deliver, b.idleAt}
}
