package coordinator

import (
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

type cachedStatement struct {
	signer certificate.PublicKey
	certificate.Statement
	// isSaved means that statementLog has the statement.
	isSaved bool
}

// statementCache has the latest statements that a record may omit: those for a sealed key, which may be
// pruned or beyond the quota, and those of registered signers outside the epoch. It keeps two generations.
type statementCache struct {
	current, previous map[certificate.Key][]cachedStatement
	// currentKeys and previousKeys have the keys in the order of their addition, including removed ones.
	currentKeys, previousKeys []certificate.Key
	currentCount              int
}

// findOrAdd returns the statement that the signer of added has for key, after adding that one if there is none.
// The result is valid until the next call, and is nil if key has no room.
func (s *statementCache) findOrAdd(key certificate.Key, added cachedStatement) *cachedStatement {
	for _, cached := range [...][]cachedStatement{s.current[key], s.previous[key]} {
		if index := slices.IndexFunc(cached, func(other cachedStatement) bool { return other.signer == added.signer }); index >= 0 {
			return &cached[index]
		}
	}
	if s.current == nil || s.currentCount == statementsPerGeneration {
		*s = statementCache{current: make(map[certificate.Key][]cachedStatement), previous: s.current, previousKeys: s.currentKeys}
	}
	index := len(s.current[key])
	if index == maxCachedStatementsPerKey {
		return nil
	}
	key.Committee = strings.Clone(key.Committee)
	if index == 0 {
		s.currentKeys = append(s.currentKeys, key)
	}
	s.current[key] = append(s.current[key], added)
	s.currentCount++
	return &s.current[key][index]
}

// listCertificates returns the statements for key, grouped by digest.
func (s *statementCache) listCertificates(key certificate.Key) (listed []certificate.Certificate) {
	for _, cached := range slices.Concat(s.previous[key], s.current[key]) {
		index := slices.IndexFunc(listed, func(signed certificate.Certificate) bool {
			return signed.HeadDigest == cached.HeadDigest && len(signed.Signatures) < certificate.MaxMembers
		})
		if index < 0 {
			index, listed = len(listed), append(listed, certificate.Certificate{Key: key, HeadDigest: cached.HeadDigest})
		}
		listed[index].Signatures = append(listed[index].Signatures, certificate.Signature{PublicKey: cached.signer, Signature: cached.Signature})
	}
	return listed
}

func (s *statementCache) removeStatements(signed *certificate.Certificate) {
	for _, generation := range [...]map[certificate.Key][]cachedStatement{s.current, s.previous} {
		remaining := slices.DeleteFunc(generation[signed.Key], func(cached cachedStatement) bool {
			return cached.HeadDigest == signed.HeadDigest && slices.Contains(signed.Signatures, certificate.Signature{PublicKey: cached.signer, Signature: cached.Signature})
		})
		if len(remaining) == 0 {
			delete(generation, signed.Key)
		} else {
			generation[signed.Key] = remaining
		}
	}
}

// findOutsiders returns the signatures of registered signers without evidence that are no members of the epoch.
func (c *Coordinator) findOutsiders(o *operation) (outsiders clientwire.Positions) {
	for position := range o.Certificate.Signatures {
		if o.members[position] >= 0 {
			continue
		}
		signer := o.Certificate.Signatures[position].PublicKey
		if _, isRegistered := c.host.Registry.FindSignerID(signer); isRegistered && !c.log.HasVerifiedProof(signer) {
			outsiders |= 1 << position
		}
	}
	return outsiders
}

// listUnrecorded returns wire.Merge.Unrecorded for o.
func (o *operation) listUnrecorded() []certificate.Certificate {
	positions := o.validOutsiders
	if o.epoch.IsSealed(o.Certificate.Round) {
		for member := range o.statements.Members.All() {
			positions |= 1 << o.chosen[member]
		}
	}
	if positions == 0 {
		return nil
	}
	selected := certificate.Certificate{Key: o.Certificate.Key, HeadDigest: o.Certificate.HeadDigest}
	for position, signature := range o.Certificate.Signatures {
		if positions.Has(position) {
			selected.Signatures = append(selected.Signatures, signature)
		}
	}
	return []certificate.Certificate{selected}
}

// compareUnrecorded adds the statements of a client's request, and saves them within the limiter's rate.
func (c *Coordinator) compareUnrecorded(unrecorded []certificate.Certificate) {
	if len(unrecorded) == 0 || !c.replica.IsServing() {
		return
	}
	limiter, now := c.statementLog.limiter, c.host.Now
	if c.addStatements(&unrecorded[0], !c.host.IsBacklogged() && limiter.TokensAt(now) >= 1) {
		limiter.ReserveN(now, 1)
	}
}

// addStatements caches the statements of signed, and submits a proof for each signer who recently signed another digest for the same key.
func (c *Coordinator) addStatements(signed *certificate.Certificate, maySave bool) (hasSaved bool) {
	epoch := c.host.Registry.FindEpoch(signed.Committee, signed.Epoch)
	saved := certificate.Certificate{Key: signed.Key, HeadDigest: signed.HeadDigest}
	for _, signature := range signed.Signatures {
		added := certificate.Statement{HeadDigest: signed.HeadDigest, Signature: signature.Signature}
		switch first := c.statements.findOrAdd(signed.Key, cachedStatement{signer: signature.PublicKey, Statement: added}); {
		case first == nil:
		case first.HeadDigest != added.HeadDigest:
			c.log.SubmitProof(new(certificate.NewEvidence(c.host.Genesis.Anchor.Mesh, signature.PublicKey, signed.Key, first.Statement, added)))
		case maySave && epoch != nil && !first.isSaved && (epoch.IsPruned(signed.Round) || epoch.FindMember(&signature.PublicKey) < 0):
			// The statements of an unpruned key's members are saved in its record, within a quota of their own.
			first.isSaved, saved.Signatures = true, append(saved.Signatures, signature)
		}
	}
	if len(saved.Signatures) > 0 {
		c.saveStatements(&saved)
	}
	c.queueIfMoved(signed.Key) // The key may have moved while its request was open.
	return len(saved.Signatures) > 0
}
