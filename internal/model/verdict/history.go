package verdict

import (
	"bytes"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
)

// RefineReason returns ReasonQuorumLost if a certificate for digest is below its threshold
// although marks, the digests that owners have endorsed, contains digest. Otherwise it returns reason.
func RefineReason(reason certificate.Reason, digest certificate.Digest, marks []certificate.Digest) certificate.Reason {
	if reason == certificate.ReasonBelowThreshold && slices.Contains(marks, digest) {
		return certificate.ReasonQuorumLost
	}
	return reason
}

// CompactMarks sorts marks in place, and returns them without duplicates.
func CompactMarks(marks []certificate.Digest) []certificate.Digest {
	slices.SortFunc(marks, func(a, b certificate.Digest) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(marks)
}
