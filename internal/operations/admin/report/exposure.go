package report

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	"github.com/wilhaven/qcmesh/internal/operations/admin/markscan"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// ExposureQuery selects the signers of an Exposure.
type ExposureQuery struct {
	// Signers are lineage IDs or base64 public keys.
	Signers []string
	// All adds every signer that is revoked or has evidence against it, and the members
	// that became related after their epoch was registered.
	All bool
	// QuorumLostOnly omits the releases whose remaining weight meets the threshold.
	QuorumLostOnly bool
	// Since omits earlier releases, unless it is zero.
	Since time.Time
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
	registry.EpochName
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
	// Reasons say why Signers are selected. They are sorted and distinct.
	Reasons []ExposureReason `json:"reasons"`
}

// ExposureReason is why a signer may not deserve the weight that it had in a release.
type ExposureReason string

const (
	// ExposureEquivocation applies to a signer with evidence against it.
	ExposureEquivocation ExposureReason = "equivocation"
	// ExposureRevoked applies to a signer that the registry revokes.
	ExposureRevoked ExposureReason = "revoked"
	// ExposureSharedLineage applies to two signers of a release that a later parent made related.
	ExposureSharedLineage ExposureReason = "shared_lineage"
	// ExposureSuspected applies to a signer in ExposureQuery.Signers to which neither of the first two applies.
	ExposureSuspected ExposureReason = "suspected"
)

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

func (e exposedEpoch) listReasons(signers, accused bitset.Set) (reasons []ExposureReason) {
	if signers&e.selected&accused != 0 {
		reasons = append(reasons, ExposureEquivocation)
	}
	if signers&e.selected&e.GetRevokedMembers() != 0 {
		reasons = append(reasons, ExposureRevoked)
	}
	if e.lateRelatives.selectRelated(signers) != 0 {
		reasons = append(reasons, ExposureSharedLineage)
	}
	if signers&e.selected&^accused&^e.GetRevokedMembers() != 0 {
		reasons = append(reasons, ExposureSuspected)
	}
	return reasons
}

// exposureScan joins the marks of all owners.
type exposureScan struct {
	reportProgress func(format string, arguments ...any)
	// epochs has, by ID, the epochs that may have records. names also has the compacted ones.
	epochs map[uint32]exposedEpoch
	names  map[registry.EpochName]bool

	mutex        sync.Mutex
	marks        *markTable
	lastProgress time.Time
}

// FetchExposure takes the union of the marks of a majority of each group that serves
// a selected signer. An acceptance has marks at a majority, so that union includes it.
func (r *Reporter) FetchExposure(ctx context.Context, query ExposureQuery) (*Exposure, error) {
	view, err := r.fetchRegistryViewWith(ctx, r.registry.FetchRegistryForGroups)
	if err != nil {
		return nil, err
	}
	state := view.State
	isSelected, err := resolveSigners(state, query.Signers)
	if err != nil {
		return nil, err
	}
	var lateRelatives map[registry.EpochName]relatives
	if query.All {
		maps.Copy(isSelected, view.isAccused)
		for _, revoked := range state.ListRevokedSigners() {
			isSelected[revoked.PublicKey] = true
		}
		lateRelatives, err = r.fetchLateRelatives(ctx, state)
		if err != nil {
			return nil, err
		}
	}
	exposure := newExposure(state, isSelected, lateRelatives)
	scan := &exposureScan{reportProgress: r.connection.ReportProgress, marks: newMarkTable(), lastProgress: time.Now()}
	scan.selectEpochs(state, isSelected, lateRelatives)
	request, groups := markscan.BuildRangeScan(state, func(id uint32) bool { return scan.epochs[id].Epoch != nil })
	request.MinLogSize = 0 // An owner with a shorter log still has every mark that it wrote.
	request.MinUnixTimeMs = getMinUnixMilli(query.Since)
	if exposure.IncompleteGroups, err = r.scanner.ScanGroups(ctx, groups, request, scan.addMarks); err != nil {
		return nil, err
	}
	if err := r.log.SyncRegistry(ctx, state); err != nil {
		return nil, err
	}
	exposure.addLosses(state, slices.SortedFunc(maps.Keys(scan.names), registry.EpochName.Compare), query.Since)
	exposure.Releases = scan.listReleases(view, query.QuorumLostOnly)
	return exposure, ctx.Err()
}

// resolveSigners returns the set of the public keys of names.
func resolveSigners(state *registry.State, names []string) (map[certificate.PublicKey]bool, error) {
	isSelected := map[certificate.PublicKey]bool{}
	for _, name := range names {
		var publicKey certificate.PublicKey
		node, found := state.Lineage().FindNode(ResolveLineageID(state, name))
		if found {
			publicKey, found = state.Lineage().GetPublicKey(node)
		}
		if !found {
			return nil, fmt.Errorf("signer %q is neither the lineage ID nor the base64 public key of a registered signer", name)
		}
		isSelected[publicKey] = true
	}
	return isSelected, nil
}

// newExposure omits an undeclared key, which may have a proof against it but is in no committee.
func newExposure(state *registry.State, isSelected map[certificate.PublicKey]bool, lateRelatives map[registry.EpochName]relatives) *Exposure {
	isListed := maps.Clone(isSelected)
	for name, related := range lateRelatives {
		for index := range related.selectRelated(bitset.Every).All() {
			isListed[state.FindEpoch(name.Committee, name.Epoch).Members[index].PublicKey] = true
		}
	}
	exposure := &Exposure{Signers: []ExposedSigner{}}
	for publicKey := range isListed {
		if id, found := state.FindSignerID(publicKey); found {
			exposure.Signers = append(exposure.Signers, ExposedSigner{id, publicKey.String()})
		}
	}
	slices.SortFunc(exposure.Signers, func(a, b ExposedSigner) int { return cmp.Compare(a.ID, b.ID) })
	if len(exposure.Signers) == 1 {
		exposure.Signer, exposure.PublicKey = exposure.Signers[0].ID, exposure.Signers[0].PublicKey
	}
	return exposure
}

func (s *exposureScan) selectEpochs(state *registry.State, isSelected map[certificate.PublicKey]bool, lateRelatives map[registry.EpochName]relatives) {
	s.epochs, s.names = map[uint32]exposedEpoch{}, map[registry.EpochName]bool{}
	candidates := slices.Collect(maps.Keys(lateRelatives))
	for _, committee := range state.ListCommitteesOfSigners(slices.Collect(maps.Keys(isSelected))...) {
		for _, number := range state.ListEpochNumbers(committee) {
			candidates = append(candidates, registry.EpochName{Committee: committee, Epoch: number})
		}
	}
	for _, name := range candidates {
		epoch := state.FindEpoch(name.Committee, name.Epoch)
		exposed := exposedEpoch{Epoch: epoch, selected: selectMembers(epoch, isSelected), lateRelatives: lateRelatives[name]}
		if exposed.selectExposing(bitset.Every) == 0 {
			continue
		}
		s.names[name] = true
		if epoch.ID != registry.CompactedEpochID {
			s.epochs[epoch.ID] = exposed
		}
	}
}

func (s *exposureScan) addMarks(page *qcmeshv1.ScanMarksResponse) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, mark := range page.EpochMarks {
		if s.epochs[mark.EpochId].selectExposing(bitset.Set(mark.MemberBits)) == 0 {
			continue
		}
		if err := s.marks.addMark(mark); err != nil {
			return err
		}
	}
	if time.Since(s.lastProgress) >= connection.ProgressInterval {
		s.lastProgress = time.Now()
		s.reportProgress("Scanning: %d releases so far.", s.marks.countMarks())
	}
	return nil
}

func (s *exposureScan) listReleases(view *RegistryView, isQuorumLostOnly bool) []*Release {
	releases := []*Release{}
	for _, mark := range s.marks.drainMarks() {
		epoch, members := s.epochs[mark.epochID], mark.members
		accused := epoch.Accused | selectMembers(epoch.Epoch, view.isAccused)
		weight := view.Resolve(epoch.Epoch).SelectIndependent(members &^ accused &^ epoch.GetRevokedMembers() &^ epoch.selected).Count()
		if isQuorumLostOnly && weight >= epoch.Threshold {
			continue
		}
		release := &Release{
			EpochName: epoch.GetName(), Round: mark.round, HeadDigest: mark.digest.String(),
			RemainingWeight: weight, Threshold: epoch.Threshold, Time: time.UnixMilli(mark.unixMilli).UTC(), Client: s.marks.getClient(&mark),
			Reasons: epoch.listReasons(members, accused),
		}
		for index := range epoch.selectExposing(members).All() {
			release.Signers = append(release.Signers, epoch.Members[index].ID)
		}
		releases = append(releases, release)
	}
	slices.SortFunc(releases, func(a, b *Release) int {
		return cmp.Or(a.Compare(b.EpochName), cmp.Compare(a.Round, b.Round), cmp.Compare(a.HeadDigest, b.HeadDigest))
	})
	return releases
}
