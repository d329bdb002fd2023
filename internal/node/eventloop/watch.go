package eventloop

import (
	"context"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol"
)

// watcher logs quarantines, and the loss and return of the group's majority. The loop owns it.
type watcher struct {
	loop *Loop
	// verifier is the start of the node that evidenceCount and pending refer to.
	verifier      *protocol.Verifier
	evidenceCount int
	pending       []*registry.LoggedEvidence
	// missedCheckCounts has, by slot, the number of checks since an owner's last message.
	missedCheckCounts [topology.MaxReplicas]int
	isMajorityLost    bool
}

// Watch logs changes of the verifier's state until ctx ends. Start it before Run.
func (l *Loop) Watch(ctx context.Context) {
	w := &watcher{loop: l}
	l.watcher = w
	l.post(w.logChanges)
	go func() {
		for ticks := time.Tick(watchInterval); ; {
			select {
			case <-ticks:
				l.post(w.logChanges)
			case <-ctx.Done():
				return
			}
		}
	}()
}

func (w *watcher) logChanges() {
	w.logQuarantines()
	w.logMajority()
}

func (w *watcher) logQuarantines() {
	v := w.loop.verifier
	isNewStart := v != w.verifier
	if isNewStart {
		w.verifier, w.evidenceCount, w.pending = v, 0, nil
	}
	logged := v.Registry.Signers.ListEvidence()
	w.pending, w.evidenceCount = append(w.pending, logged[w.evidenceCount:]...), len(logged)
	var publicKeys, ids []string
	pendingCount := len(w.pending)
	w.pending = slices.DeleteFunc(w.pending, func(proof *registry.LoggedEvidence) bool {
		if proof.Stored && len(ids) < maxLoggedSigners {
			id, _ := v.Registry.Signers.FindSignerID(proof.PublicKey)
			publicKeys, ids = append(publicKeys, proof.PublicKey.String()), append(ids, id)
		}
		return proof.Stored
	})
	// The quarantines that a start finds on its disk are not news.
	if len(ids) > 0 && !isNewStart {
		w.loop.Logger.Warn("quarantined signers", "count", pendingCount-len(w.pending), "ids", ids, "publicKeys", publicKeys)
	}
}

func (w *watcher) logMajority() {
	v := w.loop.verifier
	for slot := range v.Layout.Replicas {
		w.missedCheckCounts[slot]++
		if hasReceived := &w.loop.network.hasReceived[slot]; *hasReceived || slot == v.Slot {
			w.missedCheckCounts[slot], *hasReceived = 0, false
		}
	}
	unresponsive := w.loop.ListUnresponsivePeers()
	isLost := v.Layout.Replicas-len(unresponsive) < v.Layout.Majority()
	if isLost && !w.isMajorityLost {
		w.loop.Logger.Error("lost contact with a majority of the group", "group", v.Group, "unresponsive", unresponsive)
	} else if !isLost && w.isMajorityLost {
		w.loop.Logger.Info("regained contact with a majority of the group", "group", v.Group, "unresponsive", unresponsive)
	}
	w.isMajorityLost = isLost
}

// ListUnresponsivePeers returns the owners of the group whose messages are overdue. Call it only on the loop, after Watch.
func (l *Loop) ListUnresponsivePeers() []string {
	v := l.verifier
	// An idle owner reports to one of its peers each second, in round robin.
	maxMissedCheckCount := 2 * v.Layout.Replicas
	var unresponsive []string
	for slot := range v.Layout.Replicas {
		if l.watcher.missedCheckCounts[slot] > maxMissedCheckCount && !l.network.hasReceived[slot] {
			unresponsive = append(unresponsive, v.Layout.Owner(v.Group, slot).String())
		}
	}
	return unresponsive
}

// markReceived notes a message from node for logMajority and ProbePeers.
func (n *network) markReceived(node topology.NodeID) {
	v := n.loop.verifier
	if layout := v.Layout; layout.Group(node) == v.Group {
		n.hasReceived[layout.Slot(node)] = true
		n.receivedCounts[layout.Slot(node)]++
	}
}
