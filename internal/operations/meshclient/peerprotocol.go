package meshclient

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// firstReleaseProtocol is the peer protocol of a node that reports none.
const firstReleaseProtocol = "qcmesh-peer/3"

// getPeerProtocol returns the empty string for a node that did not answer.
func getPeerProtocol(status StatusReply) string {
	if status.Err != nil {
		return ""
	}
	return cmp.Or(status.Response.PeerProtocol, firstReleaseProtocol)
}

// describeProtocolMismatch returns the empty string if all nodes that answered
// speak this binary's peer protocol. The binary counts because it is the one
// that a restarted node would run.
func describeProtocolMismatch(replies []StatusReply) string {
	nodesByProtocol := map[string][]string{}
	for _, status := range replies {
		if protocol := getPeerProtocol(status); protocol != "" && protocol != wire.Protocol {
			nodesByProtocol[protocol] = append(nodesByProtocol[protocol], status.Node.String())
		}
	}
	if len(nodesByProtocol) == 0 {
		return ""
	}
	var clauses []string
	for _, protocol := range slices.Sorted(maps.Keys(nodesByProtocol)) {
		nodes := nodesByProtocol[protocol]
		if len(nodes) > 1 {
			nodes[0] += fmt.Sprintf(" and %d more", len(nodes)-1)
		}
		clauses = append(clauses, protocol+" on "+nodes[0])
	}
	return fmt.Sprintf("the peer protocol is %s, but %s in this binary; nodes with different protocols cannot connect, "+
		"so a rolling upgrade cannot finish: stop all nodes, install one version on every host, and start them again",
		strings.Join(clauses, ", "), wire.Protocol)
}
