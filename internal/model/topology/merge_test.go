package topology

import (
	"slices"
	"testing"
)

func TestMergeKeepsNewestKeysAndRejectsConflicts(t *testing.T) {
	layout, replaced := Layout{Replicas: 3}, Address{Peer: "new", Keys: KeyState{MinGeneration: 2}}
	own := &AddressBook{Version: 3, Nodes: make([]Address, 3)}
	other := &AddressBook{Version: 2, Nodes: []Address{0: replaced, 5: {}}}
	merged, err := own.Merge(layout, other)
	if err != nil || !merged.Includes(other) || merged.Nodes[0] != replaced || merged.Version != 3 {
		t.Errorf("merged book is %+v and error is %v", merged, err)
	}
	for _, nodes := range [][]Address{{replaced, replaced, {}}, {{Peer: "other"}, {}, {}}} {
		if _, err := own.Merge(layout, &AddressBook{Nodes: nodes}); err == nil {
			t.Errorf("Merge accepted %+v", nodes)
		}
	}
}

func TestNodeWithTwoKeysOfOneGenerationGetsNeither(t *testing.T) {
	buildBook := func(hash KeyHash) *AddressBook {
		return &AddressBook{Nodes: []Address{{Keys: KeyState{MinGeneration: 7, Hash: hash}}, {}, {}}}
	}
	first, second := buildBook(KeyHash{1}), buildBook(KeyHash{2})
	merged, err := first.Merge(Layout{Replicas: 3}, second)
	if err != nil || first.Includes(second) || !merged.Includes(first) || !merged.Includes(second) || !merged.GetKeys(0).IsRevoked(7) {
		t.Errorf("the merge is %+v with the error %v, expected a successor of both books that revokes generation 7", merged, err)
	}
	if merged, err = buildBook(KeyHash{}).Merge(Layout{Replicas: 3}, second); err != nil || merged.GetKeys(0) != second.GetKeys(0) {
		t.Errorf("the merge with a book without hashes is %+v with the error %v, expected the keys %+v", merged, err, second.GetKeys(0))
	}
}

func TestListForeignNodes(t *testing.T) {
	listed := Address{API: "api", Peer: "peer", Keys: KeyState{MinGeneration: 2, Hash: KeyHash{1}, MayStillRun: true}}
	revoked := KeyState{MinGeneration: 3, AwaitsReplacement: true, MayStillRun: true}
	for name, test := range map[string]struct {
		change    func(own, other *Address)
		isForeign bool
	}{
		"unchanged":            {func(_, _ *Address) {}, false},
		"confirmed as stopped": {func(_, other *Address) { other.Keys.MayStillRun = false }, true},
		"revoked":              {func(_, other *Address) { other.Keys = revoked }, false},
		"revoked as stopped":   {func(_, other *Address) { other.Keys = KeyState{MinGeneration: 3, AwaitsReplacement: true} }, true},
		"moved and revoked":    {func(_, other *Address) { other.Peer, other.Keys.AwaitsReplacement = "other", true }, true},
		"API moved":            {func(_, other *Address) { other.API = "other" }, true},
		"replaced":             {func(_, other *Address) { other.Keys.MinGeneration = 3 }, true},
		"hash added":           {func(own, _ *Address) { own.Keys.Hash = KeyHash{} }, true},
		"hash removed":         {func(_, other *Address) { other.Keys.Hash = KeyHash{} }, true},
		"revocation withdrawn": {func(own, _ *Address) { own.Keys.AwaitsReplacement = true }, true},
		"retired":              {func(_, other *Address) { other.Keys.MinGeneration = RetiredGeneration }, true},
	} {
		own, other := &AddressBook{Nodes: []Address{listed}}, &AddressBook{Nodes: []Address{listed, listed}}
		test.change(&own.Nodes[0], &other.Nodes[0])
		expected := []NodeID{1}
		if test.isForeign {
			expected = []NodeID{0, 1}
		}
		if actual := own.ListForeignNodes(other); !slices.Equal(actual, expected) {
			t.Errorf("%s: the foreign nodes are %v, expected %v", name, actual, expected)
		}
	}
}
