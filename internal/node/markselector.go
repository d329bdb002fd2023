package node

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/storage"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// Upper bounds of the encoded size of a mark or a summary without its names and public keys, and of one public key.
const (
	maxMarkOverheadBytes = 80
	encodedKeyBytes      = 2 + len(certificate.PublicKey{})
)

// markSelector chooses the marks of a scan. It is used off the event loop.
type markSelector interface {
	// getSelection returns the keys of the selected epochs.
	getSelection() storage.Selection
	// addRecord adds to page what the scan asks for from a selected record, and returns an upper bound of its encoded size.
	addRecord(page *qcmeshv1.ScanMarksResponse, key storage.Key, stored *record.Record) (byteCount int)
}

// parseMarkSelection returns a constructor that must run on the event loop.
func parseMarkSelection(request *qcmeshv1.ScanMarksRequest) (func(*registry.Reader) markSelector, error) {
	if !request.Summarize && len(request.EpochRanges) == 0 {
		var signer certificate.PublicKey
		err := apiconvert.CopyField(signer[:], request.PublicKey, "publicKey")
		return func(state *registry.Reader) markSelector {
			return signerSelector{state.ListUnprunedEpochsOfSigner(signer), signer}
		}, err
	}
	selection, err := parseEpochRanges(request.EpochRanges)
	ranges := rangeSelector{selection, request.MinUnixTimeMs}
	return func(*registry.Reader) markSelector {
		if request.Summarize {
			return summarySelector{ranges, map[uint32]*qcmeshv1.EpochSummary{}}
		}
		return ranges
	}, err
}

// parseEpochRanges omits the spaces of the node's metadata.
func parseEpochRanges(ranges []*qcmeshv1.EpochRange) (selection storage.Selection, err error) {
	for index, ids := range ranges {
		if ids.FirstId > ids.LastId || index > 0 && ids.FirstId <= ranges[index-1].LastId {
			return nil, fmt.Errorf("epochRanges[%d] is %d to %d, expected ascending ranges that do not overlap", index, ids.FirstId, ids.LastId)
		}
		if ids.FirstId < host.FirstMetadataSpace {
			selection = appendSpaces(selection, ids.FirstId, min(ids.LastId, host.FirstMetadataSpace-1))
		}
	}
	return selection, nil
}

// signerSelector selects the marks that rely on one signer.
type signerSelector struct {
	epochs map[uint32]*registry.Epoch // those of signer, by ID
	signer certificate.PublicKey
}

func (s signerSelector) getSelection() (selection storage.Selection) {
	for _, id := range slices.Sorted(maps.Keys(s.epochs)) {
		selection = appendSpaces(selection, id, id)
	}
	return selection
}

func (s signerSelector) addRecord(page *qcmeshv1.ScanMarksResponse, key storage.Key, stored *record.Record) (byteCount int) {
	for _, mark := range stored.Marks {
		if epoch := s.epochs[key.Space]; mark.Members.Has(epoch.FindMember(&s.signer)) {
			page.Marks = append(page.Marks, &qcmeshv1.KeyMark{
				Committee: epoch.Name, Epoch: epoch.Number, Round: key.Round, Mark: convertMark(mark, epoch.Members),
			})
			byteCount += maxMarkOverheadBytes + len(epoch.Name) + len(mark.Client) + mark.Members.Count()*encodedKeyBytes
		}
	}
	return byteCount
}

// rangeSelector selects by epoch ID and time. It leaves names and keys to the caller,
// so its cost on the event loop does not depend on the number of epochs.
type rangeSelector struct {
	selection    storage.Selection
	minUnixMilli int64
}

func (s rangeSelector) getSelection() storage.Selection { return s.selection }

func (s rangeSelector) addRecord(page *qcmeshv1.ScanMarksResponse, key storage.Key, stored *record.Record) (byteCount int) {
	for index := range stored.Marks {
		if mark := &stored.Marks[index]; int64(mark.UnixMilli) >= s.minUnixMilli {
			page.EpochMarks = append(page.EpochMarks, &qcmeshv1.EpochMark{
				EpochId: key.Space, Round: key.Round, HeadDigest: slices.Clone(mark.Digest[:]),
				MemberBits: uint32(mark.Members), UnixTimeMs: int64(mark.UnixMilli), Client: mark.Client,
			})
			byteCount += maxMarkOverheadBytes + len(mark.Client)
		}
	}
	return byteCount
}

// summarySelector reduces the records of each selected epoch to one summary per response.
// Only a store that is being converted needs it.
type summarySelector struct {
	rangeSelector
	summaries map[uint32]*qcmeshv1.EpochSummary // by epoch ID
}

func (s summarySelector) addRecord(page *qcmeshv1.ScanMarksResponse, key storage.Key, stored *record.Record) (byteCount int) {
	for _, mark := range stored.Marks {
		summary := s.summaries[key.Space]
		if summary == nil {
			summary = &qcmeshv1.EpochSummary{EpochId: key.Space, EarliestUnixTimeMs: int64(mark.UnixMilli)}
			s.summaries[key.Space] = summary
			page.EpochSummaries = append(page.EpochSummaries, summary)
			byteCount = maxMarkOverheadBytes
		}
		summary.EarliestUnixTimeMs = min(summary.EarliestUnixTimeMs, int64(mark.UnixMilli))
		summary.LatestUnixTimeMs = max(summary.LatestUnixTimeMs, int64(stored.GetLatestUnixMilli()))
	}
	return byteCount
}
