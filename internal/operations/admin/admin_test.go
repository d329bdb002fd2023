package admin

import (
	"errors"
	"os"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestCompareCheckpoints(t *testing.T) {
	newReply := func(size uint64, head string) statusReply {
		return statusReply{response: &qcmeshv1.GetStatusResponse{Checkpoint: &qcmeshv1.Checkpoint{Size: size, HeadHash: []byte(head)}}}
	}
	silent, alarmed := statusReply{err: os.ErrDeadlineExceeded}, statusReply{response: &qcmeshv1.GetStatusResponse{SplitView: true}}
	for index, test := range []struct {
		expected Consistency
		replies  []statusReply
	}{
		{Consistent, []statusReply{newReply(1, "a"), newReply(1, "a")}},
		{Lagging, []statusReply{newReply(1, "a"), newReply(2, "b")}},
		{Incomplete, []statusReply{silent, newReply(1, "a"), newReply(1, "a")}},
		{SplitView, []statusReply{newReply(1, "a"), newReply(1, "b"), silent}},
		{SplitView, []statusReply{silent, alarmed}},
	} {
		if actual := compareCheckpoints(test.replies); actual != test.expected {
			t.Errorf("case %d is %s, expected %s", index, actual, test.expected)
		}
	}
}

func TestJournalBoundsTheRestoreIDAndDetectsDamage(t *testing.T) {
	directory := t.TempDir()
	if err := meshdirectory.Init(meshdirectory.Options{Directory: directory, NodeCount: 5}); err != nil {
		t.Fatal(err)
	}
	admin, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	const futureID uint64 = 1 << 63
	if err := admin.appendJournal(0, 0, admin.mesh.Authority.Sign(&registry.Update{Restores: []registry.Restore{{ID: futureID}}})); err != nil {
		t.Fatal(err)
	}
	journal, err := admin.readJournal()
	if err != nil {
		t.Fatal(err)
	}
	const minID, minIncarnation = futureID + registry.MinRestoreInterval, futureID + registry.MinRestoreIDStep
	if order, err := admin.chooseOrder(t.Context(), nil, nil, 0, true); err != nil || order.ID < minID || order.ID >= minID+clockStepPeriod || order.MinIncarnation != max(order.ID, minIncarnation) {
		t.Fatalf("order is %+v with error %v, expected an ID within clockStepPeriod of %d and incarnations above %d", order, err, minID, minIncarnation)
	}
	if err := os.Truncate(journal[0].path, 70); err != nil {
		t.Fatal(err)
	}
	if _, err := admin.readJournal(); !errors.Is(err, authority.ErrSignature) {
		t.Errorf("error is %v for a truncated entry, expected %v", err, authority.ErrSignature)
	}
}
