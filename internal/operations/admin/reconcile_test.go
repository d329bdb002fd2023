package admin

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// BenchmarkReconcileJournal compares a complete journal with a year's log: 350
// daily updates of 2,000 committees. Their members are undeclared, which keeps
// the state small and does not change the comparison.
func BenchmarkReconcileJournal(b *testing.B) {
	directory := b.TempDir()
	if err := meshdirectory.Init(meshdirectory.Options{Directory: directory, NodeCount: 5}); err != nil {
		b.Fatal(err)
	}
	admin, err := Open(directory)
	if err != nil {
		b.Fatal(err)
	}
	state, update := registry.NewState(admin.Mesh.Genesis), registry.Update{Committees: make([]registry.Committee, 2000)}
	for index := range update.Committees {
		for member := range 11 {
			update.Committees[index].Members = append(update.Committees[index].Members, fmt.Sprintf("bank-%d/signer-%d", member, index))
		}
	}
	for day := range uint64(350) {
		for index := range update.Committees {
			update.Committees[index].Name, update.Committees[index].Epoch = fmt.Sprint("committee-", index), day
		}
		signed := admin.Mesh.Authority.Sign(&update)
		if err := admin.Journal.AppendUpdate(day, 0, signed); err != nil {
			b.Fatal(err)
		}
		if err := state.Append(codec.Append(nil, &registry.Entry{Updates: []authority.Signed{signed}})); err != nil {
			b.Fatal(err)
		}
	}
	reconcile := func() {
		index, err := admin.Journal.ReadIndex()
		if err == nil {
			err = admin.reconcileJournal(b.Context(), index, state)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	reconcile()
	for b.Loop() {
		reconcile()
	}
}
