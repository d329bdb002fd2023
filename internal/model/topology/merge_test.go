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
