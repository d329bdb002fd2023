package reports

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// ExposureQuery selects the signers of an Exposure.
type ExposureQuery struct {
	// Signers are lineage IDs or base64 public keys. One that is revoked, or has no key, also selects its descendants.
	Signers []string
	// AllAccused adds every signer that is revoked or has evidence against it, and the members that
	// became related after their epoch was registered.
	AllAccused bool
	// QuorumLostOnly omits the releases whose remaining weight meets the threshold.
	QuorumLostOnly bool
}

// ExposedSigner is a signer that an ExposureQuery selected.
type ExposedSigner struct {
	ID        string `json:"id"`
	PublicKey string `json:"publicKey"`
}

// Exposure lists the possibly accepted releases that relied on any of Signers.
type Exposure struct {
	// Signer and PublicKey repeat the element of Signers, if there is exactly one.
	Signer    string          `json:"signer,omitempty"`
	PublicKey string          `json:"publicKey,omitempty"`
	Signers   []ExposedSigner `json:"signers"`
	Completeness
	Releases []*Release `json:"releases"`
}

// Release is a digest that may have been accepted for a decision key.
type Release struct {
	meshclient.EpochName
	Round      uint64 `json:"round,string"`
	HeadDigest string `json:"headDigest"`
	// RemainingWeight is the weight of the recorded signers, without those in
	// ExposureQuery.Signers and without any that is revoked or has evidence against it.
	RemainingWeight int `json:"remainingWeight"`
	Threshold       int `json:"threshold"`
	// Time and Client come from the earliest mark.
	Time   time.Time `json:"time"`
	Client string    `json:"client"`
	// Signers are the IDs of the selected signers that the release carries.
	Signers []string `json:"signers"`
}

// exposedEpoch is an epoch with the members that the query selected.
type exposedEpoch struct {
	*registry.Epoch
	// selected members expose every release that they signed, and lateRelatives one that they signed together.
	selected      bitset.Set
	lateRelatives relatives
}

// selectExposing returns the members, among the signers of a release, for which it is listed.
func (e exposedEpoch) selectExposing(signers bitset.Set) bitset.Set {
	return signers&e.selected | e.lateRelatives.selectRelated(signers)
}

// exposureScan joins the marks of all owners.
type exposureScan struct {
	reportProgress func(format string, arguments ...any)
	// epochs has, by ID, the epochs that may have records. names also has the compacted ones.
	epochs map[uint32]exposedEpoch
	names  map[meshclient.EpochName]uint32

	mutex        sync.Mutex
	marks        MarkSet
	lastProgress time.Time
}

// FetchExposure joins the marks of the responding owners of each group that serves a selected
// signer. An acceptance has marks at a majority, so the marks of any majority include it.
func (a *Reporter) FetchExposure(ctx context.Context, query ExposureQuery) (*Exposure, error) {
	view, err := a.FetchRegistryViewWith(ctx, a.FetchRegistryForGroups)
	if err != nil {
		return nil, err
	}
	state := view.State
	isSelected, err := resolveSigners(state, query.Signers)
	if err != nil {
		return nil, err
	}
	var lateRelatives map[meshclient.EpochName]relatives
	if query.AllAccused {
		maps.Copy(isSelected, view.IsAccused)
		maps.Copy(isSelected, selectSignerKeys(state.Lineage(), slices.Collect(maps.Keys(maps.Collect(state.Signers.GetLineageRevocations(0))))))
		lateRelatives, err = a.fetchLateRelatives(ctx, state)
		if err != nil {
			return nil, err
		}
	}
	exposure := newExposure(state, isSelected, lateRelatives)
	scan := &exposureScan{reportProgress: a.ReportProgress, lastProgress: time.Now()}
	scan.marks.Checker = a.NewMarkChecker(func(id uint32) *registry.Epoch { return scan.epochs[id].Epoch })
	scan.selectEpochs(state, isSelected, lateRelatives)
	exposure.IncompleteGroups = a.scanExposedGroups(ctx, state, scan)
	if err := a.AssessCompleteness(ctx, state, ListScope{Names: scan.names, CouldSelectLostEpochs: len(isSelected) > 0}, &exposure.Completeness); err != nil {
		return nil, err
	}
	if exposure.Releases, err = scan.listReleases(view, query.QuorumLostOnly); err != nil {
		return nil, err
	}
	return exposure, ctx.Err()
}

// scanExposedGroups returns the groups in which no majority answered.
func (a *Reporter) scanExposedGroups(ctx context.Context, state *registry.State, scan *exposureScan) []topology.GroupID {
	request, groups := BuildRangeScan(state, func(id uint32) bool { return scan.epochs[id].Epoch != nil })
	request.IncludeUnverified = true
	request.MinLogSize = 0 // An owner with a shorter log still has every mark that it wrote.
	isComplete := make([]bool, state.GroupCount())
	var scans sync.WaitGroup
	for _, group := range groups {
		scans.Go(func() {
			_, err := a.ScanGroup(ctx, GroupScan{Group: group, Request: request, Visit: scan.addMarks})
			if isComplete[group] = err == nil; err != nil && ctx.Err() == nil {
				a.ReportProgress("warning: %v", err)
			}
		})
	}
	scans.Wait()
	return slices.DeleteFunc(groups, func(group topology.GroupID) bool { return isComplete[group] })
}

// resolveSigners returns the set of the public keys that names, an ExposureQuery.Signers, selects.
func resolveSigners(state *registry.State, names []string) (map[certificate.PublicKey]bool, error) {
	graph, isSelected := state.Lineage(), map[certificate.PublicKey]bool{}
	for _, name := range names {
		node, err := findLineageNode(state, name)
		if err != nil {
			return nil, err
		}
		nodes := []lineage.Node{node}
		if _, isSigner := graph.GetPublicKey(node); !isSigner || state.Signers.GetLineageRevocation(node).IsLogged() {
			nodes = graph.ListDescendants(nodes)
		}
		added := selectSignerKeys(graph, nodes)
		if len(added) == 0 {
			return nil, fmt.Errorf("lineage ID %q has no public key, and no signer descends from it", name)
		}
		maps.Copy(isSelected, added)
	}
	return isSelected, nil
}

// newExposure omits an undeclared key, which may have a proof against it but is in no committee.
func newExposure(state *registry.State, isSelected map[certificate.PublicKey]bool, lateRelatives map[meshclient.EpochName]relatives) *Exposure {
	isListed := maps.Clone(isSelected)
	for name, related := range lateRelatives {
		for index := range related.selectRelated(bitset.Every).All() {
			isListed[state.FindEpoch(name.Committee, name.Epoch).Members[index].PublicKey] = true
		}
	}
	exposure := &Exposure{Signers: []ExposedSigner{}}
	for publicKey := range isListed {
		if id, found := state.Signers.FindSignerID(publicKey); found {
			exposure.Signers = append(exposure.Signers, ExposedSigner{id, publicKey.String()})
		}
	}
	slices.SortFunc(exposure.Signers, func(a, b ExposedSigner) int { return cmp.Compare(a.ID, b.ID) })
	if len(exposure.Signers) == 1 {
		exposure.Signer, exposure.PublicKey = exposure.Signers[0].ID, exposure.Signers[0].PublicKey
	}
	return exposure
}

func (s *exposureScan) selectEpochs(state *registry.State, isSelected map[certificate.PublicKey]bool, lateRelatives map[meshclient.EpochName]relatives) {
	s.epochs, s.names = map[uint32]exposedEpoch{}, map[meshclient.EpochName]uint32{}
	candidates := slices.Collect(maps.Keys(lateRelatives))
	for _, committee := range state.ListCommitteesOfSigners(slices.Collect(maps.Keys(isSelected))...) {
		for _, number := range state.Epochs.ListEpochNumbers(committee) {
			candidates = append(candidates, meshclient.EpochName{Committee: committee, Epoch: number})
		}
	}
	for _, name := range candidates {
		epoch := state.FindEpoch(name.Committee, name.Epoch)
		exposed := exposedEpoch{Epoch: epoch, selected: admin.SelectMembers(epoch, isSelected), lateRelatives: lateRelatives[name]}
		if exposed.selectExposing(bitset.Every) == 0 {
			continue
		}
		s.names[name] = epoch.ID
		if epoch.ID != registry.CompactedEpochID {
			s.epochs[epoch.ID] = exposed
		}
	}
}

func (s *exposureScan) addMarks(slot int, page *qcmeshv1.ScanMarksResponse) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isUnexposed := func(mark *qcmeshv1.EpochMark) bool {
		return s.epochs[mark.EpochId].selectExposing(bitset.Set(mark.MemberBits)) == 0
	}
	page.EpochMarks, page.UnverifiedMarks = slices.DeleteFunc(page.EpochMarks, isUnexposed), slices.DeleteFunc(page.UnverifiedMarks, isUnexposed)
	s.marks.AddPage(slot, page)
	if time.Since(s.lastProgress) >= meshclient.ProgressInterval {
		s.lastProgress = time.Now()
		s.reportProgress("Scanning: about %d releases so far.", len(s.marks.buffered.verified)+len(s.marks.buffered.unverified))
	}
}

func (s *exposureScan) listReleases(view *admin.RegistryView, isQuorumLostOnly bool) ([]*Release, error) {
	releases := []*Release{}
	err := s.marks.VisitJoined(func(mark *qcmeshv1.EpochMark) error {
		epoch, members := s.epochs[mark.EpochId], bitset.Set(mark.MemberBits)
		weight := view.Signers.Resolve(epoch.Epoch).SelectIndependent(members &^ view.SelectExcluded(epoch.Epoch) &^ epoch.selected).Count()
		if isQuorumLostOnly && weight >= epoch.Threshold {
			return nil
		}
		release := &Release{
			EpochName: meshclient.GetEpochName(epoch.Epoch), Round: mark.Round, HeadDigest: base64.StdEncoding.EncodeToString(mark.HeadDigest),
			RemainingWeight: weight, Threshold: epoch.Threshold, Time: time.UnixMilli(mark.UnixTimeMs).UTC(), Client: mark.Client,
		}
		for index := range epoch.selectExposing(members).All() {
			release.Signers = append(release.Signers, epoch.Members[index].ID)
		}
		releases = append(releases, release)
		return nil
	})
	slices.SortFunc(releases, func(a, b *Release) int {
		return cmp.Or(a.Compare(b.EpochName), cmp.Compare(a.Round, b.Round), cmp.Compare(a.HeadDigest, b.HeadDigest))
	})
	return releases, err
}
