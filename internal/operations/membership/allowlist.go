package membership

import (
	"context"
	"crypto/x509"
	"slices"
	"sync"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// completeAllowList adds to the admin directory's book the keys that it lacks, of the nodes that have answered.
func (a *Manager) completeAllowList(ctx context.Context, statuses []meshclient.StatusReply) error {
	nodes := slices.DeleteFunc(meshclient.ListAnswering(statuses), func(node topology.NodeID) bool { return !a.Addresses.Find(node).Keys.LacksHash() })
	hashes := map[topology.NodeID]topology.KeyHash{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			var leaf *x509.Certificate
			if meshclient.CallEach(credentials.WithServerCertificate(ctx, &leaf), &a.Observer, []topology.NodeID{node}, meshclient.NodeClient.GetStatus, new(qcmeshv1.GetStatusRequest))[0].Err != nil {
				return
			}
			if server, err := credentials.FromCertificate(leaf); err == nil && server.Name == node.String() && !a.Addresses.Find(node).Keys.IsRevoked(server.KeyGeneration) {
				mutex.Lock()
				defer mutex.Unlock()
				hashes[node] = topology.HashKey(leaf.RawSubjectPublicKeyInfo)
			}
		})
	}
	calls.Wait()
	missing := slices.DeleteFunc(a.ListNodes(), func(node topology.NodeID) bool {
		_, isFound := hashes[node]
		return isFound || !a.Addresses.Find(node).Keys.LacksHash()
	})
	if len(missing) > 0 {
		a.ReportProgress("warning: the address book lacks the public keys of %v; run this command again once they answer", missing)
	}
	if len(hashes) == 0 {
		return nil
	}
	defer a.UseOwnAddressBook()
	return a.Mesh.AddKeyHashes(hashes)
}
