package simulation

import "testing"

func TestCopiesAndMergesReadNoDeviceOnTheEventLoop(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		lagging := s.nodes[4]
		stored := lagging.getProcess().store
		stored.blockingReadCount = 0
		partition := s.isolateNodes(lagging)
		s.acceptManyKeys()
		s.network.removeFilter(partition)
		s.decideAll(certificateX, certificateX, certificateX)
		s.waitUntilSettled()
		if stored.blockingReadCount > 0 {
			t.Fatalf("the event loop made %d reads that may wait for the device, expected none", stored.blockingReadCount)
		}
	})
}
