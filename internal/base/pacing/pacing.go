// Package pacing divides background work into short slices with pauses between them.
//
// Go has no goroutine priorities. It lets a goroutine run for 10 ms, and polls the network
// no more often while all threads are busy, so work that never pauses delays every request.
package pacing

import "time"

const (
	sliceDuration = 500 * time.Microsecond
	// stepsPerCheck keeps the cost of reading the clock far below that of the work.
	stepsPerCheck = 8
)

// Policy returns the pause after a slice that took workTime. It is safe for concurrent
// use. A nil Policy never pauses and reads no clock.
type Policy func(workTime time.Duration) (pause time.Duration)

// Pacer belongs to one job on one goroutine. The zero value never pauses.
type Pacer struct {
	policy     Policy
	sliceStart time.Time
	stepCount  uint
}

// StartJob returns the pacer of a job that starts now.
func (p Policy) StartJob() *Pacer {
	if p == nil {
		return new(Pacer)
	}
	return &Pacer{policy: p, sliceStart: time.Now()}
}

// RecordStep follows a few microseconds of work, and pauses if the slice has ended.
// The caller must hold no lock.
func (p *Pacer) RecordStep() {
	p.stepCount++
	if p.stepCount%stepsPerCheck == 0 {
		p.PauseIfDue()
	}
}

// PauseIfDue is RecordStep for a larger unit of work.
func (p *Pacer) PauseIfDue() {
	if p.policy == nil {
		return
	}
	if workTime := time.Since(p.sliceStart); workTime >= sliceDuration {
		time.Sleep(p.policy(workTime))
		p.sliceStart = time.Now()
	}
}
