package statements

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/signature"
)

// verificationState tracks the check of unverified statements. A signer can be
// registered long before the registration reaches a group that is cut off.
type verificationState struct {
	// isDue means that an unverified statement may have a registered signer. So does a log of another size than logSize.
	isDue     bool
	logSize   uint64
	isRunning bool
}

func (l *List) isRegistered(signed certificate.Signature) bool {
	_, isRegistered := l.host.Registry.Signers.FindSignerID(signed.PublicKey)
	return isRegistered
}

// startVerification checks one batch of the unverified statements whose signers are registered.
func (l *List) startVerification() {
	h, v := l.host, &l.verification
	if v.isRunning || !v.isDue && v.logSize == h.Registry.Size() {
		return
	}
	v.isDue, v.logSize = false, h.Registry.Size()
	var batch []*statement
	l.table.unverified.byAge.Ascend(func(s *statement) bool {
		if l.isRegistered(s.Signature) {
			batch = append(batch, s)
		}
		return len(batch) < maxCheckCount
	})
	if len(batch) == 0 {
		return
	}
	v.isRunning = true
	mesh, unverified := h.Genesis.Anchor.Mesh, groupStatements(batch)
	var verified []wire.SavedCertificate
	h.Environment.Offload(host.WorkProofs, func() { verified = selectValid(mesh, unverified) }, func() {
		l.JoinCopied(verified...) // first, because the removal frees slots
		l.Remove(unverified)
		v.isRunning, v.isDue = false, true
	})
}

// selectValid returns the certificates with only their valid signatures, as verified ones.
func selectValid(mesh string, unverified []wire.SavedCertificate) (verified []wire.SavedCertificate) {
	for _, saved := range unverified {
		message := certificate.AppendSignedBytes(nil, mesh, saved.Key, saved.HeadDigest)
		saved.Signatures = slices.DeleteFunc(slices.Clone(saved.Signatures), func(signed certificate.Signature) bool {
			return !signature.Verify((*[32]byte)(&signed.PublicKey), message, &signed.Signature)
		})
		saved.IsUnverified, saved.Client = false, ""
		verified = append(verified, saved)
	}
	return verified
}
