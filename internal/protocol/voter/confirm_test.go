package voter

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

func TestOnlyATrueMajorityCanDecideWithoutAConfirmingOwner(t *testing.T) {
	for actual := (topology.Layout{Replicas: 1}); actual.Replicas <= topology.MaxReplicas; actual.Replicas++ {
		for assumed := (topology.Layout{Replicas: 1}); assumed.Replicas <= topology.MaxReplicas; assumed.Replicas++ {
			for group := range topology.GroupID(2 * topology.MaxReplicas) {
				unconfirmedCount := 0
				for slot := range assumed.Replicas {
					if node := assumed.Owner(group, slot); actual.Group(node) == group && !isConfirmingOwner(actual, node) {
						unconfirmedCount++
					}
				}
				canDecide := unconfirmedCount >= assumed.Majority()
				isUnsafe := assumed.Majority() < actual.Majority() || group > 0 && assumed.Replicas < actual.Replicas
				// In a group of odd size, a correct client needs no confirmed vote while all owners are up.
				if canDecide && isUnsafe || !canDecide && assumed == actual && actual.Replicas%2 == 1 {
					t.Errorf("group %d of size %d gives %d unconfirmed votes to a client that assumes size %d", group, actual.Replicas, unconfirmedCount, assumed.Replicas)
				}
			}
		}
	}
}
