package registry

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

func (m *Committee) getStripeCount() int { return cmp.Or(m.StripeCount, DefaultStripeCount) }

func (t *SignerTable) buildCommittee(key epochKey, packed packedDefinition) *Committee {
	d := packed.unpack()
	committee := &Committee{Name: key.name, Epoch: key.number, Threshold: int(d.threshold), StripeCount: int(d.stripeCount)}
	committee.Members = make([]string, d.memberCount)
	for index, node := range d.getMembers() {
		committee.Members[index] = t.graph.GetID(node)
	}
	return committee
}

// FindDefinition returns a new copy of the definition of an epoch, or nil if the epoch is not registered.
func (s *State) FindDefinition(name string, number uint64) *Committee {
	key := epochKey{name, number}
	if _, packed, isRegistered := s.Epochs.findEpoch(key); isRegistered {
		return s.Signers.buildCommittee(key, packed)
	}
	return nil
}

func (c *change) addCommittee(committee *Committee) error {
	if err := committee.validateFields(); err != nil {
		return err
	}
	nodes := make([]lineage.Node, len(committee.Members), certificate.MaxMembers)
	if err := c.resolveMembers(nodes, committee.Members); err != nil {
		return err
	}
	key := epochKey{committee.Name, committee.Epoch}
	earlier := c.newCommittees[key]
	if _, packed, isRegistered := c.state.Epochs.findEpoch(key); isRegistered {
		earlier = c.state.Signers.buildCommittee(key, packed)
		if committee.Restored {
			setMapEntry(&c.isRestored, key, true)
		}
	}
	if earlier != nil {
		return compareDefinitions(committee, earlier)
	}
	setMapEntry(&c.newCommittees, key, committee)
	if committee.Restored {
		setMapEntry(&c.addedSeals, key, newRoundPrefix(AllRounds))
	}
	c.memberNodes = append(c.memberNodes, nodes...)
	addFact(c, &c.facts.Committees, *committee, UpdateNew)
	return nil
}

func (m *Committee) validateFields() error {
	memberCount := len(m.Members)
	switch {
	case memberCount == 0 || memberCount > certificate.MaxMembers:
		return fmt.Errorf("members has %d elements, expected 1 to %d", memberCount, certificate.MaxMembers)
	case m.Threshold <= memberCount/2 || m.Threshold > memberCount:
		return fmt.Errorf("threshold is %d, expected %d to %d: more than half of the members, and at most all",
			m.Threshold, memberCount/2+1, memberCount)
	case m.StripeCount < 0 || m.StripeCount > MaxGroupCount:
		return fmt.Errorf("stripeCount is %d, expected 1 to %d", m.StripeCount, MaxGroupCount)
	}
	return certificate.ValidateName("name", m.Name)
}

// resolveMembers fills nodes with the distinct signers that members names.
func (c *change) resolveMembers(nodes []lineage.Node, members []string) (err error) {
	for index, id := range members {
		nodes[index], err = c.lineage.resolveReference("members", index, id)
		if err != nil {
			return err
		}
		if _, isSigner := c.lineage.getPublicKey(nodes[index]); !isSigner {
			return fmt.Errorf("members[%d] %q is not a signer: its lineage declaration has no publicKey", index, id)
		}
		if earlier := slices.Index(nodes, nodes[index]); earlier < index {
			return fmt.Errorf("members[%d] %q repeats members[%d]", index, id, earlier)
		}
	}
	return nil
}

// compareDefinitions returns an error that names the first differing field.
func compareDefinitions(committee, earlier *Committee) error {
	describeMismatch := func(field string, actual, expected any) error {
		return fmt.Errorf("%s is %#v, but %s is already defined with %#v; a changed committee needs a new epoch",
			field, actual, epochKey{committee.Name, committee.Epoch}, expected)
	}
	switch {
	case len(committee.Members) != len(earlier.Members):
		return describeMismatch("members count", len(committee.Members), len(earlier.Members))
	case committee.Threshold != earlier.Threshold:
		return describeMismatch("threshold", committee.Threshold, earlier.Threshold)
	case committee.getStripeCount() != earlier.getStripeCount():
		return describeMismatch("stripeCount", committee.getStripeCount(), earlier.getStripeCount())
	}
	for index, id := range committee.Members {
		if id != earlier.Members[index] {
			return describeMismatch(fmt.Sprintf("members[%d]", index), id, earlier.Members[index])
		}
	}
	return nil
}

// getClosedRounds returns what the state has sealed and pruned of the epoch that
// target names. Both results are empty for an epoch that the change registers.
func (c *change) getClosedRounds(target *Range) (logged, stored closedRounds, err error) {
	key := epochKey{target.Committee, target.Epoch}
	switch row, _, isRegistered := c.state.Epochs.findEpoch(key); {
	case row != nil:
		return row.closure.Value().logged, row.closure.Value().stored, nil
	case isRegistered:
		return compactedClosure.logged, compactedClosure.stored, nil
	case c.newCommittees[key] == nil:
		err = cmp.Or(certificate.ValidateName("committee", key.name), fmt.Errorf("%s is not registered", key))
	}
	return logged, stored, err
}

func (c *change) addSeal(seal *Range) error {
	logged, stored, err := c.getClosedRounds(seal)
	if err != nil {
		return err
	}
	key, round := epochKey{seal.Committee, seal.Epoch}, seal.ThroughRound
	setMapEntry(&c.addedSeals, key, c.addedSeals[key].join(newRoundPrefix(round)))
	if c.isRestored[key] && round == AllRounds {
		c.addReusedEpoch(key)
	}
	addFact(c, &c.facts.Seals, *seal, getFactStatus(logged.sealed.contains(round), stored.sealed.contains(round)))
	return nil
}

func (c *change) addPrune(prune *Range) error {
	logged, stored, err := c.getClosedRounds(prune)
	if err != nil {
		return err
	}
	key, round := epochKey{prune.Committee, prune.Epoch}, prune.ThroughRound
	switch sealed := logged.sealed.join(c.addedSeals[key]); {
	case !sealed.hasRounds:
		return fmt.Errorf("%s has no seal; only sealed rounds can be pruned", key)
	case round == AllRounds && !sealed.contains(round):
		return fmt.Errorf("throughRound covers all rounds, but %s is sealed only through round %d", key, sealed.last)
	case !sealed.contains(round):
		return fmt.Errorf("throughRound is %d, but %s is sealed only through round %d", round, key, sealed.last)
	}
	addFact(c, &c.facts.Prunes, *prune, getFactStatus(logged.pruned.contains(round), stored.pruned.contains(round)))
	return nil
}
