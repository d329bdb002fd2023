package lookup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/collector/directory"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/linkpool"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/timing"
)

// idleEnvironment has links that never connect or fail.
type idleEnvironment struct{}

func (idleEnvironment) Open(*linkpool.Link)            {}
func (idleEnvironment) Send(*linkpool.Link, []byte)    {}
func (idleEnvironment) Close(*linkpool.Link)           {}
func (idleEnvironment) IsStalled(*linkpool.Link) bool  { return false }
func (idleEnvironment) WillResume(*linkpool.Link) bool { return false }

func TestRefreshesAfterFailuresAskEveryOtherVerifierInTurn(t *testing.T) {
	const seedCount, passCount = 10, 3
	var seeds []string
	for index := range seedCount {
		seeds = append(seeds, fmt.Sprintf("verifier-%d:7000", index))
	}
	clock, nodes, random := new(timing.Clock), directory.New(seeds, 0), rand.New(rand.NewPCG(1, 2))
	resolver := NewResolver(Config{Clock: clock, Directory: nodes, Pool: linkpool.New(clock, nodes, idleEnvironment{}, random), Random: random})
	resolver.RecordAnswer(resolver.openTargetLink(0, nil, seeds))
	for pass := range passCount {
		var asked []string
		for range seedCount - 1 {
			asked = append(asked, resolver.chooseOtherLink()[0].Endpoint)
		}
		if slices.Sort(asked); !slices.Equal(asked, seeds[1:]) {
			t.Fatalf("pass %d asked %v, expected each of %v", pass, asked, seeds[1:])
		}
	}
}
