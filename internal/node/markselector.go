package node

import (
	"bytes"
	"math"
	"sort"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/storage"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// markSelector chooses the marks of a scan. It is used off the event loop.
type markSelector interface {
	selectsEpoch(id uint32) bool
	// getPeriod returns the times outside which no mark is selected.
	getPeriod() storage.Period
	// addRecord adds to page what the scan asks for from a record of a selected epoch.
	addRecord(page *qcmeshv1.ScanMarksResponse, key storage.Key, stored *record.Record)
}

// parseMarkSelection returns a constructor that must run on the event loop.
func parseMarkSelection(request *qcmeshv1.ScanMarksRequest) (func(*registry.State) markSelector, error) {
	if request.Summarize {
		return func(state *registry.State) markSelector {
			return summarySelector{rangeSelector{request, state.EpochCount()}, map[uint32]*qcmeshv1.EpochSummary{}}
		}, nil
	}
	if len(request.EpochRanges) > 0 {
		return func(state *registry.State) markSelector { return rangeSelector{request, state.EpochCount()} }, nil
	}
	var signer certificate.PublicKey
	err := apiconvert.CopyField(signer[:], request.PublicKey, "publicKey")
	return func(state *registry.State) markSelector {
		return signerSelector{state.ListUnprunedEpochsOfSigners(signer), signer}
	}, err
}

// signerSelector selects the marks that rely on one signer.
type signerSelector struct {
	epochs map[uint32]*registry.Epoch // those of signer, by ID
	signer certificate.PublicKey
}

func (s signerSelector) selectsEpoch(id uint32) bool { return s.epochs[id] != nil }

func (signerSelector) getPeriod() storage.Period { return storage.AllTime }

func (s signerSelector) addRecord(page *qcmeshv1.ScanMarksResponse, key storage.Key, stored *record.Record) {
	for _, mark := range stored.Marks {
		if epoch := s.epochs[key.Space]; mark.Members.Has(epoch.FindMember(&s.signer)) {
			page.Marks = append(page.Marks, &qcmeshv1.KeyMark{
				Committee: epoch.Name, Epoch: epoch.Number, Round: key.Round, Mark: convertMark(mark, epoch.Members),
			})
		}
	}
}

// rangeSelector selects by epoch ID and time. It leaves names and keys to the caller,
// so its cost on the event loop does not depend on the number of epochs.
type rangeSelector struct {
	request    *qcmeshv1.ScanMarksRequest
	epochCount uint32
}

func (s rangeSelector) selectsEpoch(id uint32) bool {
	ranges := s.request.EpochRanges
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].LastId >= id })
	return id < s.epochCount && index < len(ranges) && ranges[index].FirstId <= id
}

func (s rangeSelector) getPeriod() storage.Period {
	period := storage.Period{First: uint64(max(s.request.MinUnixTimeMs, 1)), Last: math.MaxUint64}
	if end := s.request.EndUnixTimeMs; end != 0 {
		period.Last = uint64(max(end, 2) - 1)
	}
	return period
}

func (s rangeSelector) addRecord(page *qcmeshv1.ScanMarksResponse, key storage.Key, stored *record.Record) {
	page.EpochMarks = s.appendMarks(page.EpochMarks, key, stored, s.request.IncludeSignatures)
}

func (s rangeSelector) appendMarks(marks []*qcmeshv1.EpochMark, key storage.Key, stored *record.Record, includesSignatures bool) []*qcmeshv1.EpochMark {
	for _, mark := range stored.Marks {
		if int64(mark.UnixMilli) < s.request.MinUnixTimeMs || s.request.EndUnixTimeMs != 0 && int64(mark.UnixMilli) >= s.request.EndUnixTimeMs {
			continue
		}
		selected := &qcmeshv1.EpochMark{
			EpochId: key.Space, Round: key.Round, HeadDigest: mark.Digest[:], MemberBits: uint32(mark.Members), UnixTimeMs: int64(mark.UnixMilli), Client: mark.Client,
		}
		for _, set := range stored.Sets {
			if includesSignatures && set.Digest == mark.Digest {
				selected.SignerBits, selected.Signatures = uint32(set.Members), bytes.Clone(set.Signatures)
			}
		}
		marks = append(marks, selected)
	}
	return marks
}

// unverifiedSelector is a rangeSelector for unverified records, whose signatures the caller checks.
type unverifiedSelector struct{ rangeSelector }

func (s unverifiedSelector) addRecord(page *qcmeshv1.ScanMarksResponse, key storage.Key, stored *record.Record) {
	page.UnverifiedMarks = s.appendMarks(page.UnverifiedMarks, key, stored, true)
}

// summarySelector reduces the records of each selected epoch to one summary per response.
type summarySelector struct {
	rangeSelector
	summaries map[uint32]*qcmeshv1.EpochSummary // by epoch ID
}

func (summarySelector) getPeriod() storage.Period { return storage.AllTime }

func (s summarySelector) addRecord(page *qcmeshv1.ScanMarksResponse, key storage.Key, stored *record.Record) {
	for _, mark := range stored.Marks {
		summary := s.summaries[key.Space]
		if summary == nil {
			summary = &qcmeshv1.EpochSummary{EpochId: key.Space, EarliestUnixTimeMs: int64(mark.UnixMilli)}
			s.summaries[key.Space] = summary
			page.EpochSummaries = append(page.EpochSummaries, summary)
		}
		summary.EarliestUnixTimeMs = min(summary.EarliestUnixTimeMs, int64(mark.UnixMilli))
		summary.LatestMarkUnixTimeMs = max(summary.LatestMarkUnixTimeMs, int64(mark.UnixMilli))
		summary.LatestUnixTimeMs = max(summary.LatestUnixTimeMs, int64(stored.GetLatestUnixMilli()))
	}
}
