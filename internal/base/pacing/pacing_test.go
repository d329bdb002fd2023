package pacing

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestJobPausesAfterEachSliceAndPaysOnlyForItsWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var workTimes []time.Duration
		start, pacer := time.Now(), Policy(func(workTime time.Duration) time.Duration {
			workTimes = append(workTimes, workTime)
			return time.Second
		}).StartJob()
		for range 2 * 2 * stepsPerCheck {
			time.Sleep(sliceDuration / (2 * stepsPerCheck))
			pacer.RecordStep()
		}
		if expected := []time.Duration{sliceDuration, sliceDuration}; !slices.Equal(workTimes, expected) {
			t.Errorf("the policy got work times %v, expected %v", workTimes, expected)
		}
		if elapsed, expected := time.Since(start), 2*(sliceDuration+time.Second); elapsed != expected {
			t.Errorf("the job took %v, expected %v", elapsed, expected)
		}
	})
}
