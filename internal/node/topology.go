package node

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// topologyPage is a response that is being filled with placements.
type topologyPage struct {
	response      *qcmeshv1.GetTopologyResponse
	freeByteCount int
}

// addPlacement reports whether the page has room for another placement.
func (p *topologyPage) addPlacement(placement registry.Placement) bool {
	message := &qcmeshv1.Placement{Committee: placement.Committee, Epoch: placement.Epoch, Groups: make([]uint32, len(placement.Stripes))}
	for index, group := range placement.Stripes {
		message.Groups[index] = uint32(group)
	}
	p.response.Placements = append(p.response.Placements, message)
	p.freeByteCount -= 1 + protowire.SizeBytes(proto.Size(message))
	return p.freeByteCount > 0
}

func (s *server) GetTopology(ctx context.Context, request *qcmeshv1.GetTopologyRequest) (*qcmeshv1.GetTopologyResponse, error) {
	if request.CurrentOnly {
		return s.readCurrentPlacements(ctx, request.PlacementOffset)
	}
	return s.readAllPlacements(ctx, request.PlacementOffset)
}

func (s *server) readCurrentPlacements(ctx context.Context, offset uint32) (*qcmeshv1.GetTopologyResponse, error) {
	page := topologyPage{s.describeNodes(), maxCurrentTopologyBytes}
	return callLoop(ctx, s, func(v *protocol.Verifier, done func(*qcmeshv1.GetTopologyResponse, error)) {
		page.response.EpochCount = v.Registry.Epochs.CountRegisteredEpochs()
		page.response.NextPlacementOffset = max(offset, page.response.EpochCount)
		for id, placement := range v.Registry.Epochs.GetCurrentPlacements(v.Registry.Epochs.FindEpochID(offset)) {
			if !page.addPlacement(placement) {
				page.response.NextPlacementOffset = v.Registry.Epochs.CountEpochsBelow(id + 1)
				break
			}
		}
		done(page.response, nil)
	})
}

func (s *server) readAllPlacements(ctx context.Context, offset uint32) (*qcmeshv1.GetTopologyResponse, error) {
	response := s.describeNodes()
	page := topologyPage{response, maxTopologyBytes - proto.Size(response)}
	reader, err := callLoop(ctx, s, func(v *protocol.Verifier, done func(*registrylog.PlacementReader, error)) {
		response.EpochCount = v.Registry.Epochs.CountRegisteredEpochs()
		done(v.Log.Entries.NewPlacementReader(offset), nil)
	})
	if err != nil {
		return nil, err
	}
	if err := reader.VisitPlacements(page.addPlacement); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	response.NextPlacementOffset = offset + uint32(len(response.Placements))
	return response, nil
}

func (s *server) describeNodes() *qcmeshv1.GetTopologyResponse {
	book := s.loop.GetAddressBook()
	layout := book.GetLayout(s.config.Genesis.Replicas)
	response := &qcmeshv1.GetTopologyResponse{
		Mesh: s.config.Genesis.Anchor.Mesh, Replicas: uint32(layout.Replicas), AddressBookVersion: book.Version, GrowthStep: uint32(book.Growth),
		LastRetiredReleaseUnixTimeMs: book.GetLastRetiredRelease(layout),
	}
	for _, node := range book.ListMembers() {
		address := book.Find(node)
		if address.IsRetired() {
			// Callers find owners by index, and may have placements that name the retired group, so
			// its nodes stay in the list. All of its epochs are pruned, and any verifier answers for
			// those, so the nodes get the addresses of group 0.
			address = book.Find(layout.Owner(topology.RegistryGroup, layout.Slot(node)))
			if layout.Slot(node) == 0 {
				response.RetiredGroups = append(response.RetiredGroups, uint32(layout.Group(node)))
			}
		}
		response.Nodes = append(response.Nodes, &qcmeshv1.Node{
			Id: node.String(), Endpoint: address.API, Group: uint32(layout.Group(node)), Site: address.Site,
			MinKeyGeneration: uint64(s.loop.GetNodeRevocations().GetMinGeneration(node.String())),
		})
	}
	return response
}
