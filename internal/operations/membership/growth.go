package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// Growth describes a mesh whose groups have six owners.
type Growth struct {
	Replicas int `json:"replicas"`
	// Nodes are the added owners.
	Nodes    []Node   `json:"nodes"`
	Warnings []string `json:"warnings,omitempty"`
}

// GrowGroups extends every group from five owners to six. The address book has the step that it has reached, so a
// later call continues an interrupted one. It signs each step only while every node is ready with the previous one.
func (a *Manager) GrowGroups(ctx context.Context, hosts []meshdirectory.Host) (*Growth, error) {
	if replicas := a.Mesh.Genesis.Replicas; replicas != topology.GrowableReplicas {
		return nil, fmt.Errorf("the mesh was created with groups of %d, and only groups of %d can grow", replicas, topology.GrowableReplicas)
	}
	statuses, err := a.FetchStatusesForChange(ctx, rejectDamage)
	if err != nil {
		return nil, err
	}
	book := &a.Mesh.AddressBook
	// `identity install` needs the admin directory's lock, which this command holds.
	needsCertificates := book.Growth == topology.GrowthNone && a.Mesh.CA.IsExternal()
	if book.Growth == topology.GrowthNone {
		err = a.Mesh.BeginGrowth(hosts)
	} else if book.Growth.IsUnfinished() {
		if err = a.Mesh.CheckGrowthHosts(hosts); err == nil {
			statuses, err = a.waitBeforeUnpublishedStep(ctx, statuses)
		}
	}
	if err != nil {
		return nil, err
	}
	for {
		a.UseOwnAddressBook()
		if _, err := a.commitAddressBook(ctx, statuses); err != nil {
			return nil, err
		}
		a.ReportProgress("Step %d of %d: %s", book.Growth, topology.GrowthComplete, a.describeGrowthStep())
		if needsCertificates {
			return nil, errors.New("the added owners have no certificates yet; install those, start the nodes, and run this command again to continue")
		}
		if statuses, err = a.completeGrowthStep(ctx); err != nil {
			return nil, err
		}
		if book.Growth == topology.GrowthComplete {
			return a.describeGrowth(), nil
		}
		if err := a.Mesh.AdvanceGrowth(); err != nil {
			return nil, err
		}
	}
}

// completeGrowthStep ends with a poll in which every node is ready with the current step, and returns its statuses.
// They include the added owners, which count in the quorum of the next step.
func (a *Manager) completeGrowthStep(ctx context.Context) ([]meshclient.StatusReply, error) {
	if step := a.Mesh.AddressBook.Growth; step >= topology.GrowthCounted && step < topology.GrowthComplete {
		if _, err := a.waitForGrowthStep(ctx, step, a.checkGrowthStep); err != nil {
			return nil, err
		}
		if err := a.certifyGrowth(); err != nil {
			return nil, err
		}
	}
	return a.waitForGrowthStep(ctx, a.Mesh.AddressBook.Growth, a.checkGrowthStep)
}

// waitBeforeUnpublishedStep repeats the wait of a command that was killed after it had signed a step, and before any node had it.
func (a *Manager) waitBeforeUnpublishedStep(ctx context.Context, statuses []meshclient.StatusReply) ([]meshclient.StatusReply, error) {
	book := &a.Mesh.AddressBook
	hasBook := func(status *qcmeshv1.GetStatusResponse) bool { return status.AddressBookVersion >= book.Version }
	if book.Growth == topology.GrowthListed || meshclient.HasAny(statuses, hasBook) {
		return statuses, nil
	}
	return a.waitForGrowthStep(ctx, book.Growth-1, func(status *qcmeshv1.GetStatusResponse) error {
		if hasBook(status) || book.Growth == topology.GrowthCounted && isAddedOwner(status) {
			return nil
		}
		return meshclient.CheckReady(status)
	})
}

func (a *Manager) describeGrowthStep() string {
	switch step := a.Mesh.AddressBook.Growth; step {
	case topology.GrowthListed:
		added := a.Mesh.ListAddedOwners()
		text := fmt.Sprintf("copy these directories under %s to their hosts, and start them:", config.GetNodesDirectory(a.Mesh.Directory))
		for _, node := range a.describeNodes(added) {
			text += fmt.Sprintf("\n  %s\t%s\t%s", node.ID, node.API, node.Site)
		}
		for _, warning := range slices.Concat(a.Mesh.ListPlacementWarnings(), a.ListSigningWarnings(added), a.listAnchorWarnings(added[0])) {
			text += "\nwarning: " + warning
		}
		return text
	case topology.GrowthCounted:
		return "a quorum is four of six owners, and the added ones copy their groups' records"
	case topology.GrowthComplete:
		return "recoveries rely on six owners"
	default:
		return fmt.Sprintf("owner %d of each group recovers from the others", step-topology.GrowthCounted)
	}
}

func (a *Manager) waitForGrowthStep(ctx context.Context, step topology.GrowthStep, check func(*qcmeshv1.GetStatusResponse) error) ([]meshclient.StatusReply, error) {
	statuses, err := a.WaitForFreshStatuses(ctx, a.ListNodesWithUncounted(), check)
	if err != nil {
		return nil, fmt.Errorf("the growth has stopped at step %d of %d, which is safe; run this command again to continue: %w", step, topology.GrowthComplete, err)
	}
	return statuses, nil
}

// checkGrowthStep fails unless the node is ready with the admin directory's book. An added owner that counts in no quorum need only run.
func (a *Manager) checkGrowthStep(status *qcmeshv1.GetStatusResponse) error {
	book := &a.Mesh.AddressBook
	if book.Growth == topology.GrowthListed && isAddedOwner(status) {
		return nil
	}
	if status.AddressBookVersion != book.Version {
		return fmt.Errorf("it has address book version %d, expected %d", status.AddressBookVersion, book.Version)
	}
	return meshclient.CheckReady(status)
}

func isAddedOwner(status *qcmeshv1.GetStatusResponse) bool {
	id, err := topology.ParseNodeID(status.NodeId)
	return err == nil && id.IsAdded()
}

// certifyGrowth must follow the step at which every node counts six owners, because a renewed certificate is in no receipt of five.
func (a *Manager) certifyGrowth() error {
	directories, err := a.Mesh.ListOutdatedCertificates()
	if err != nil || a.Mesh.CA.IsExternal() {
		return err
	}
	for _, directory := range directories {
		leaf, err := a.Mesh.CA.Renew(directory)
		if err != nil {
			return err
		}
		if err := a.Mesh.GetIssuedIdentities().RecordCertificate(leaf); err != nil {
			return err
		}
	}
	return nil
}

func (a *Manager) describeGrowth() *Growth {
	result := &Growth{Replicas: a.Layout.Replicas, Nodes: a.describeNodes(a.Mesh.ListAddedOwners()), Warnings: a.Mesh.ListPlacementWarnings()}
	renewal := "`qcmesh identity renew`"
	if a.Mesh.CA.IsExternal() {
		renewal = "`qcmesh identity request` and `install`"
		result.Warnings = append(result.Warnings, "renew the nodes' certificates with "+renewal+", so that they state six owners")
	} else if missing := slices.DeleteFunc(a.ListNodes(), func(id topology.NodeID) bool {
		return atomicfile.IsPresent(config.GetNodeDirectory(a.Mesh.Directory, id))
	}); len(missing) > 0 {
		result.Warnings = append(result.Warnings, fmt.Sprintf("the mesh directory lacks %s, so their certificates do not state six owners yet; "+
			"run %s, and copy each node's cert.pem to its host", FormatNodeList(missing), renewal))
	} else if !a.Mesh.IsOnLoopback() {
		result.Warnings = append(result.Warnings, "copy each node's renewed cert.pem to its host, which needs no restart")
	}
	result.Warnings = append(result.Warnings,
		"give each client and gateway a certificate that states six owners, with "+renewal+"; one that starts with an earlier certificate tolerates only two lying owners",
		"check new receipts with `qcmesh receipt verify --replicas 6`; three stolen node keys can sign a receipt of five with their earlier certificates")
	return result
}

// checkGrowthFinished precedes a change that needs one group size.
func (a *Manager) checkGrowthFinished() error {
	if a.Mesh.AddressBook.Growth.IsUnfinished() {
		return errors.New("the groups are growing to six owners; first complete `qcmesh topology grow`")
	}
	return nil
}
