package restore

import (
	"errors"
	"os"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/admin/journal"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

func TestJournalBoundsTheRestoreIDAndDetectsDamage(t *testing.T) {
	directory := t.TempDir()
	if err := meshdirectory.Init(meshdirectory.Options{Directory: directory, NodeCount: 5}); err != nil {
		t.Fatal(err)
	}
	mesh, err := meshdirectory.LoadMesh(directory)
	if err != nil {
		t.Fatal(err)
	}
	updates := journal.New(meshdirectory.GetAdminDirectory(directory), mesh.Genesis.Anchor)
	const futureID uint64 = 1 << 63
	if _, err := updates.AppendAttempt(0, 0, mesh.Authority.Sign(&registry.Update{Restores: []registry.Restore{{ID: futureID}}})); err != nil {
		t.Fatal(err)
	}
	entries, err := updates.ReadEntries()
	if actual := chooseRestoreID(nil, entries); actual != futureID+registry.MinRestoreIDStep {
		t.Fatalf("restore ID is %d with error %v, expected %d", actual, err, futureID+registry.MinRestoreIDStep)
	}
	if err := os.Truncate(entries[0].Path, 70); err != nil {
		t.Fatal(err)
	}
	if _, err := updates.ReadEntries(); !errors.Is(err, authority.ErrSignature) {
		t.Errorf("error is %v for a truncated entry, expected %v", err, authority.ErrSignature)
	}
}
