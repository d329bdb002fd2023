package admin

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// Exposure lists the possibly accepted releases that relied on one signer.
type Exposure struct {
	Signer    string `json:"signer"`
	PublicKey string `json:"publicKey"`
	// Incomplete reports that Releases may lack a release, for one of the next two
	// reasons.
	Incomplete bool `json:"incomplete"`
	// IncompleteGroups serve the signer, but no majority of their owners answered.
	IncompleteGroups []topology.GroupID `json:"incompleteGroups,omitempty"`
	// IncompleteEpochs include the signer, and were pruned or restored.
	IncompleteEpochs []EpochName `json:"incompleteEpochs,omitempty"`
	Releases         []*Release  `json:"releases"`
}

type releaseID struct {
	EpochName
	Round      uint64 `json:"round,string"`
	HeadDigest string `json:"headDigest"`
}

// Release is a digest that may have been accepted for a decision key.
type Release struct {
	releaseID
	// RemainingWeight is the weight of the recorded signers, without the signer in
	// question and without any that has evidence against it.
	RemainingWeight int `json:"remainingWeight"`
	Threshold       int `json:"threshold"`
	// Time and Client come from the earliest mark.
	Time   time.Time `json:"time"`
	Client string    `json:"client"`

	signers bitset.Set
}

// exposureScan joins the marks of all owners.
type exposureScan struct {
	admin  *Admin
	signer certificate.PublicKey
	epochs map[EpochName]*registry.Epoch

	releases     map[releaseID]*Release
	lastProgress time.Time
}

// FetchExposure takes the union of the marks of a majority of each group that
// serves signer, a lineage ID or a base64 public key. An acceptance has marks at
// a majority, so that union includes it.
func (a *Admin) FetchExposure(ctx context.Context, signer string) (*Exposure, error) {
	state, err := a.fetchRegistryForGroups(ctx)
	if err != nil {
		return nil, err
	}
	signer = ResolveLineageID(state, signer)
	scan := &exposureScan{admin: a, epochs: map[EpochName]*registry.Epoch{}, releases: map[releaseID]*Release{}, lastProgress: time.Now()}
	node, found := state.Lineage().FindNode(signer)
	if found {
		scan.signer, found = state.Lineage().GetPublicKey(node)
	}
	if !found {
		return nil, fmt.Errorf("signer %q is neither the lineage ID nor the base64 public key of a registered signer", signer)
	}

	exposure := &Exposure{Signer: signer, PublicKey: scan.signer.String()}
	var groups []topology.GroupID
	var names []EpochName
	for _, committee := range state.ListCommitteesOfSigner(scan.signer) {
		for _, number := range state.ListEpochNumbers(committee) {
			epoch := state.FindEpoch(committee, number)
			if epoch.FindMember(&scan.signer) < 0 {
				continue
			}
			names = append(names, getEpochName(epoch))
			if epoch.ID != registry.CompactedEpochID {
				scan.epochs[getEpochName(epoch)], groups = epoch, append(groups, epoch.Stripes...)
			}
		}
	}
	slices.Sort(groups)
	exposure.IncompleteGroups = a.scanGroups(ctx, slices.Compact(groups), &qcmeshv1.ScanMarksRequest{PublicKey: scan.signer[:]}, scan.addMarks)
	// An owner drops marks as soon as it learns of a prune, so only a later read of the registry shows them all.
	if err := a.syncRegistry(ctx, state); err != nil {
		return nil, err
	}
	for _, name := range names {
		if epoch := scan.epochs[name]; epoch == nil || epoch.IsRestored() || epoch.IsPruned(0) {
			exposure.IncompleteEpochs = append(exposure.IncompleteEpochs, name)
		}
	}
	exposure.Incomplete = len(exposure.IncompleteGroups)+len(exposure.IncompleteEpochs) > 0
	exposure.Releases = scan.listReleases(state)
	return exposure, ctx.Err()
}

func (s *exposureScan) addMarks(page *qcmeshv1.ScanMarksResponse) {
	for _, keyMark := range page.Marks {
		mark := keyMark.Mark
		id := releaseID{EpochName{keyMark.Committee, keyMark.Epoch}, keyMark.Round, base64.StdEncoding.EncodeToString(mark.GetHeadDigest())}
		epoch := s.epochs[id.EpochName]
		if epoch == nil {
			continue // registered after the scan started
		}
		release, found := s.releases[id]
		if !found {
			release = &Release{releaseID: id, Threshold: epoch.Threshold}
			s.releases[id] = release
		}
		if markTime := time.UnixMilli(mark.GetUnixTimeMs()).UTC(); !found || markTime.Before(release.Time) {
			release.Time, release.Client = markTime, mark.GetClient()
		}
		for index, signer := range epoch.Members {
			if slices.ContainsFunc(mark.GetPublicKeys(), func(key []byte) bool { return slices.Equal(key, signer.PublicKey[:]) }) {
				release.signers |= bitset.Only(index)
			}
		}
	}
	if time.Since(s.lastProgress) >= progressInterval {
		s.lastProgress = time.Now()
		s.admin.ReportProgress("Scanning: %d releases so far.", len(s.releases))
	}
}

func (s *exposureScan) listReleases(state *registry.State) []*Release {
	releases := make([]*Release, 0, len(s.releases))
	for _, release := range s.releases {
		epoch := s.epochs[release.EpochName]
		eligible := release.signers &^ epoch.Accused &^ bitset.Only(epoch.FindMember(&s.signer))
		release.RemainingWeight = state.Resolve(epoch).SelectIndependent(eligible).Count()
		releases = append(releases, release)
	}
	slices.SortFunc(releases, func(a, b *Release) int {
		return cmp.Or(a.compare(b.EpochName), cmp.Compare(a.Round, b.Round), cmp.Compare(a.HeadDigest, b.HeadDigest))
	})
	return releases
}
