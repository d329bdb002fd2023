package meshclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// bookSource describes the address book that an Observer's addresses come from.
type bookSource struct {
	// anchor is nil without an admin directory. The addresses then come from GetTopology.
	anchor *authority.Anchor
	Chain  authority.Chain
	// Signed is set if the book came from a node.
	Signed authority.Signed
}

// SurveyMesh returns a copy of o with the newest address book that any node has, and the
// statuses of that book's nodes. With an error, it returns those of the last book that it could read.
func (o *Observer) SurveyMesh(ctx context.Context) (*Observer, []StatusReply, error) {
	return o.surveyNodes(ctx, (*Observer).ListNodes, new(qcmeshv1.GetStatusRequest))
}

// surveyNodes is SurveyMesh for the nodes that listNodes selects from each book.
func (o *Observer) surveyNodes(ctx context.Context, listNodes func(*Observer) []topology.NodeID, request *qcmeshv1.GetStatusRequest) (*Observer, []StatusReply, error) {
	for current := *o; ; {
		statuses := current.fetchStatusesWith(ctx, listNodes(&current), request)
		if isNewer, err := current.fetchNewerAddresses(ctx, statuses); err != nil || !isNewer {
			return &current, statuses, err
		}
	}
}

// fetchNewerAddresses replaces the addresses if one of statuses shows a newer address book.
func (o *Observer) fetchNewerAddresses(ctx context.Context, statuses []StatusReply) (isNewer bool, err error) {
	var nodes []topology.NodeID
	known := o.Addresses.Version
	for _, status := range statuses {
		if status.Response.GetAddressBookVersion() > known {
			nodes = append(nodes, status.Node)
		}
	}
	if len(nodes) == 0 {
		return false, nil
	}
	if o.Source.anchor == nil {
		err = o.fetchPublicAddresses(ctx, nodes)
	} else {
		err = o.fetchSignedAddresses(ctx, nodes)
	}
	if err == nil && o.Addresses.Version <= known {
		err = fmt.Errorf("a node returned version %d", o.Addresses.Version)
	}
	if err != nil {
		return false, fmt.Errorf("address book version %d is out of date, and the newer one of %s is unusable: %w", known, nodes[0], err)
	}
	return true, nil
}

func (o *Observer) fetchPublicAddresses(ctx context.Context, nodes []topology.NodeID) error {
	response, err := CallAny(ctx, o, nodes, NodeClient.GetTopology, &qcmeshv1.GetTopologyRequest{PlacementOffset: math.MaxUint32})
	if err != nil {
		return err
	}
	book := topology.AddressBook{Version: response.AddressBookVersion, Growth: topology.GrowthStep(response.GrowthStep)}
	layout := book.GetLayout(int(response.Replicas))
	if layout.Replicas < 1 || len(response.Nodes)%layout.Replicas != 0 {
		return fmt.Errorf("a node lists %d nodes in groups of %d", len(response.Nodes), layout.Replicas)
	}
	for index, node := range response.Nodes {
		address := topology.Address{API: node.Endpoint, Site: node.Site}
		if slices.Contains(response.RetiredGroups, node.Group) {
			address = topology.Address{Keys: topology.KeyState{MinGeneration: topology.RetiredGeneration}, LastReleaseUnixMilli: response.LastRetiredReleaseUnixTimeMs}
		}
		if index%layout.Replicas < layout.CountInitialOwners() {
			book.Nodes = append(book.Nodes, address)
		} else {
			book.AddedNodes = append(book.AddedNodes, address)
		}
	}
	o.Layout, o.Addresses = layout, book
	return nil
}

func (o *Observer) fetchSignedAddresses(ctx context.Context, nodes []topology.NodeID) error {
	response, err := CallAny(ctx, o, nodes, NodeClient.GetAddressBook, new(qcmeshv1.GetAddressBookRequest))
	if err != nil {
		return err
	}
	book, err := topology.OpenAddressBook(*o.Source.anchor, o.Source.Chain, response.SignedAddressBook)
	if err != nil {
		return err
	}
	if err := book.CheckIncludes(&o.Addresses); err != nil {
		return fmt.Errorf("version %d %w, and %w", book.Version, ErrDivergentBook, err)
	}
	o.UseAddressBook(book)
	o.Source.Signed = response.SignedAddressBook
	return nil
}

func (o *Observer) UseAddressBook(book *topology.AddressBook) {
	o.Addresses, o.Layout = *book, book.GetLayout(o.Layout.CountInitialOwners())
}

// isRejection reports whether err comes from a running node that does not trust this command, or the reverse.
func isRejection(err error) bool {
	operation, isNetworkError := errors.AsType[*net.OpError](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isNetworkError && operation.Op == "remote error" || isUntrusted || connect.CodeOf(err) == connect.CodePermissionDenied
}

// CheckAdmitted fails unless most running nodes admit the command. The others may
// have a newer address book, but a few faulty nodes must not prevent their own revocation.
func CheckAdmitted(statuses []StatusReply) error {
	rejections := slices.DeleteFunc(slices.Clone(statuses), func(status StatusReply) bool { return !isRejection(status.Err) })
	if len(rejections) > 0 && len(rejections) >= len(ListAnswering(statuses)) {
		return fmt.Errorf("the admin directory may be out of date: %d running nodes and this command do not accept each other's certificates, such as %s: %w",
			len(rejections), rejections[0].Node, rejections[0].Err)
	}
	return nil
}

// ErrDivergentBook marks a newer address book that lacks a change of the admin directory's.
var ErrDivergentBook = errors.New("is from another copy of the admin directory")
