package topology

import "testing"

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
