package history

import "github.com/wilhaven/qcmesh/internal/model/topology"

// NodeUsage is one verifier's resource use. Counters cover the timed part;
// ResidentBytes and the connection counts are from its end.
type NodeUsage struct {
	Node                  topology.NodeID
	CPUSeconds            float64
	PeerMessageCount      uint64
	SyncCount             uint64
	ResidentBytes         uint64
	PeerConnectionCount   uint32
	ClientConnectionCount uint32
}

// Usage sums up the verifiers that reported their resource use. "Per certificate"
// divides all of their work, whatever the kind of request, by the number of
// accepted new certificates.
type Usage struct {
	NodeCount                     int     `json:"nodeCount"`
	CPUMicrosecondsPerCertificate float64 `json:"cpuMicrosecondsPerCertificate"`
	PeerMessagesPerCertificate    float64 `json:"peerMessagesPerCertificate"`
	SyncsPerCertificate           float64 `json:"syncsPerCertificate"`
	MeanResidentMiB               float64 `json:"meanResidentMiB"`
	MaxResidentMiB                float64 `json:"maxResidentMiB"`
	PeerConnectionsPerNode        float64 `json:"peerConnectionsPerNode"`
	ClientConnectionsPerNode      float64 `json:"clientConnectionsPerNode"`
}

func computeUsage(nodes []NodeUsage, certificateCount float64) *Usage {
	var total NodeUsage
	var maxResidentBytes uint64
	for _, node := range nodes {
		total.CPUSeconds += node.CPUSeconds
		total.PeerMessageCount += node.PeerMessageCount
		total.SyncCount += node.SyncCount
		total.ResidentBytes += node.ResidentBytes
		total.PeerConnectionCount += node.PeerConnectionCount
		total.ClientConnectionCount += node.ClientConnectionCount
		maxResidentBytes = max(maxResidentBytes, node.ResidentBytes)
	}
	nodeCount := float64(len(nodes))
	return &Usage{
		NodeCount:                     len(nodes),
		CPUMicrosecondsPerCertificate: computeRatio(total.CPUSeconds*1e6, certificateCount),
		PeerMessagesPerCertificate:    computeRatio(float64(total.PeerMessageCount), certificateCount),
		SyncsPerCertificate:           computeRatio(float64(total.SyncCount), certificateCount),
		MeanResidentMiB:               computeRatio(float64(total.ResidentBytes), nodeCount*(1<<20)),
		MaxResidentMiB:                computeRatio(float64(maxResidentBytes), 1<<20),
		PeerConnectionsPerNode:        computeRatio(float64(total.PeerConnectionCount), nodeCount),
		ClientConnectionsPerNode:      computeRatio(float64(total.ClientConnectionCount), nodeCount),
	}
}

// computeImbalance returns the busiest group's count of new certificates over
// the mean of all groups.
func computeImbalance(histories []*History) float64 {
	counts := make(map[topology.GroupID]int)
	for _, history := range histories {
		for index := range history.Operations {
			if operation := &history.Operations[index]; operation.Kind == KindNew {
				counts[operation.Group]++
			}
		}
	}
	var total, busiest int
	for _, count := range counts {
		total, busiest = total+count, max(busiest, count)
	}
	return computeRatio(float64(busiest*histories[0].GroupCount), float64(total))
}
