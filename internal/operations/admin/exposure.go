package admin

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// ExposureQuery selects the signers of an Exposure.
type ExposureQuery struct {
	// Signers are lineage IDs or base64 public keys.
	Signers []string
	// AllAccused adds every signer with evidence against it.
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
	// Incomplete reports that Releases may lack a release, for one of the next two
	// reasons.
	Incomplete bool `json:"incomplete"`
	// IncompleteGroups serve one of the signers, but no majority of their owners answered.
	IncompleteGroups []topology.GroupID `json:"incompleteGroups,omitempty"`
	// IncompleteEpochs include one of the signers, and were pruned or restored.
	IncompleteEpochs []EpochName `json:"incompleteEpochs,omitempty"`
	Releases         []*Release  `json:"releases"`
}

// Release is a digest that may have been accepted for a decision key.
type Release struct {
	EpochName
	Round      uint64 `json:"round,string"`
	HeadDigest string `json:"headDigest"`
	// RemainingWeight is the weight of the recorded signers, without the selected
	// ones and without any that has evidence against it.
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
	selected bitset.Set
}

// exposureScan joins the marks of all owners.
type exposureScan struct {
	reportProgress func(format string, arguments ...any)
	// epochs has, by ID, the epochs that may have records. names also has the compacted ones.
	epochs map[uint32]exposedEpoch
	names  map[EpochName]uint32

	marks        map[markID]*qcmeshv1.EpochMark
	lastProgress time.Time
}

// FetchExposure takes the union of the marks of a majority of each group that serves
// a selected signer. An acceptance has marks at a majority, so that union includes it.
func (a *Admin) FetchExposure(ctx context.Context, query ExposureQuery) (*Exposure, error) {
	accused := new(qcmeshv1.ListEvidenceResponse)
	if query.AllAccused {
		var err error
		accused, err = a.FetchEvidence(ctx)
		if err != nil {
			return nil, err
		}
	}
	state, err := a.fetchRegistryForGroups(ctx)
	if err != nil {
		return nil, err
	}
	signers, err := resolveSigners(state, query.Signers, accused.Evidence)
	if err != nil {
		return nil, err
	}
	exposure := newExposure(signers)
	scan := &exposureScan{reportProgress: a.ReportProgress, marks: map[markID]*qcmeshv1.EpochMark{}, lastProgress: time.Now()}
	scan.selectEpochs(state, signers)
	request, groups := buildRangeScan(state, func(id uint32) bool { return scan.epochs[id].Epoch != nil })
	request.MinLogSize = 0 // An owner with a shorter log still has every mark that it wrote.
	exposure.IncompleteGroups = a.scanGroups(ctx, groups, request, scan.addMarks)
	// An owner drops marks as soon as it learns of a prune, so only a later read of the registry shows them all.
	if err := a.syncRegistry(ctx, state); err != nil {
		return nil, err
	}
	for _, name := range slices.SortedFunc(maps.Keys(scan.names), EpochName.compare) {
		if epoch := state.FindEpochByID(scan.names[name]); epoch.IsRestored() || epoch.IsPruned(0) {
			exposure.IncompleteEpochs = append(exposure.IncompleteEpochs, name)
		}
	}
	exposure.Incomplete = len(exposure.IncompleteGroups)+len(exposure.IncompleteEpochs) > 0
	exposure.Releases = scan.listReleases(state, query.QuorumLostOnly)
	return exposure, ctx.Err()
}

// resolveSigners returns lineage IDs by public key. It skips a proof against an
// undeclared key, which is in no committee.
func resolveSigners(state *registry.State, names []string, proofs []*qcmeshv1.Evidence) (map[certificate.PublicKey]string, error) {
	signers := map[certificate.PublicKey]string{}
	addSigner := func(name string) (isSigner bool) {
		id := ResolveLineageID(state, name)
		node, found := state.Lineage().FindNode(id)
		if !found {
			return false
		}
		publicKey, isSigner := state.Lineage().GetPublicKey(node)
		if isSigner {
			signers[publicKey] = id
		}
		return isSigner
	}
	for _, name := range names {
		if isSigner := addSigner(name); !isSigner {
			return nil, fmt.Errorf("signer %q is neither the lineage ID nor the base64 public key of a registered signer", name)
		}
	}
	for _, proof := range proofs {
		addSigner(base64.StdEncoding.EncodeToString(proof.PublicKey))
	}
	return signers, nil
}

func newExposure(signers map[certificate.PublicKey]string) *Exposure {
	exposure := &Exposure{Signers: []ExposedSigner{}}
	for publicKey, id := range signers {
		exposure.Signers = append(exposure.Signers, ExposedSigner{id, publicKey.String()})
	}
	slices.SortFunc(exposure.Signers, func(a, b ExposedSigner) int { return cmp.Compare(a.ID, b.ID) })
	if len(signers) == 1 {
		exposure.Signer, exposure.PublicKey = exposure.Signers[0].ID, exposure.Signers[0].PublicKey
	}
	return exposure
}

func (s *exposureScan) selectEpochs(state *registry.State, signers map[certificate.PublicKey]string) {
	s.epochs, s.names = map[uint32]exposedEpoch{}, map[EpochName]uint32{}
	for _, committee := range state.ListCommitteesOfSigners(slices.Collect(maps.Keys(signers))...) {
		for _, number := range state.ListEpochNumbers(committee) {
			epoch := exposedEpoch{Epoch: state.FindEpoch(committee, number)}
			for index, member := range epoch.Members {
				if _, isSelected := signers[member.PublicKey]; isSelected {
					epoch.selected |= bitset.Only(index)
				}
			}
			if epoch.selected == 0 {
				continue
			}
			s.names[getEpochName(epoch.Epoch)] = epoch.ID
			if epoch.ID != registry.CompactedEpochID {
				s.epochs[epoch.ID] = epoch
			}
		}
	}
}

func (s *exposureScan) addMarks(page *qcmeshv1.ScanMarksResponse) {
	for _, mark := range page.EpochMarks {
		if s.epochs[mark.EpochId].selected&bitset.Set(mark.MemberBits) != 0 {
			joinMark(s.marks, mark)
		}
	}
	if time.Since(s.lastProgress) >= progressInterval {
		s.lastProgress = time.Now()
		s.reportProgress("Scanning: %d releases so far.", len(s.marks))
	}
}

func (s *exposureScan) listReleases(state *registry.State, isQuorumLostOnly bool) []*Release {
	releases := []*Release{}
	for _, mark := range s.marks {
		epoch, members := s.epochs[mark.EpochId], bitset.Set(mark.MemberBits)
		weight := state.Resolve(epoch.Epoch).SelectIndependent(members &^ epoch.Accused &^ epoch.selected).Count()
		if isQuorumLostOnly && weight >= epoch.Threshold {
			continue
		}
		release := &Release{
			EpochName: getEpochName(epoch.Epoch), Round: mark.Round, HeadDigest: base64.StdEncoding.EncodeToString(mark.HeadDigest),
			RemainingWeight: weight, Threshold: epoch.Threshold, Time: time.UnixMilli(mark.UnixTimeMs).UTC(), Client: mark.Client,
		}
		for index := range (members & epoch.selected).All() {
			release.Signers = append(release.Signers, epoch.Members[index].ID)
		}
		releases = append(releases, release)
	}
	slices.SortFunc(releases, func(a, b *Release) int {
		return cmp.Or(a.compare(b.EpochName), cmp.Compare(a.Round, b.Round), cmp.Compare(a.HeadDigest, b.HeadDigest))
	})
	return releases
}
