package connection

import (
	"os"
	"testing"

	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestCompareCheckpoints(t *testing.T) {
	newReply := func(size uint64, head string) StatusReply {
		return StatusReply{Response: &qcmeshv1.GetStatusResponse{Checkpoint: &qcmeshv1.Checkpoint{Size: size, HeadHash: []byte(head)}}}
	}
	unresponsive, alarmed := StatusReply{Err: os.ErrDeadlineExceeded}, StatusReply{Response: &qcmeshv1.GetStatusResponse{SplitView: true}}
	for index, test := range []struct {
		expected Consistency
		replies  []StatusReply
	}{
		{Consistent, []StatusReply{newReply(1, "a"), newReply(1, "a")}},
		{Lagging, []StatusReply{newReply(1, "a"), newReply(2, "b")}},
		{Incomplete, []StatusReply{unresponsive, newReply(1, "a"), newReply(1, "a")}},
		{SplitView, []StatusReply{newReply(1, "a"), newReply(1, "b"), unresponsive}},
		{SplitView, []StatusReply{unresponsive, alarmed}},
	} {
		if actual := CompareCheckpoints(test.replies); actual != test.expected {
			t.Errorf("case %d is %s, expected %s", index, actual, test.expected)
		}
	}
}

func TestLogTargetFollowsAStoreThatIsSetAside(t *testing.T) {
	target := NewLogTarget()
	for _, step := range []struct {
		sizes     []uint64
		isReached bool
	}{{[]uint64{9, 5}, false}, {[]uint64{0, 5}, false}, {[]uint64{5, 6}, true}} {
		var statuses []StatusReply
		for _, size := range step.sizes {
			statuses = append(statuses, StatusReply{Response: &qcmeshv1.GetStatusResponse{Checkpoint: &qcmeshv1.Checkpoint{Size: size}}})
		}
		if err := target.CheckReached(statuses); (err == nil) != step.isReached {
			t.Errorf("sizes %v give error %v, expected isReached %t", step.sizes, err, step.isReached)
		}
	}
}
