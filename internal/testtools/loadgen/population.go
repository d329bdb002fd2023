package loadgen

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

const (
	memberCount = 11
	threshold   = 7
	// spareCount members can be quarantined without disabling a committee.
	spareCount = memberCount - threshold

	allMembers history.Members = 1<<memberCount - 1
	// lowQuorum and highQuorum overlap in members 4, 5 and 6.
	lowQuorum  history.Members = 1<<threshold - 1
	highQuorum                 = lowQuorum << spareCount
	// sharedEquivocator is the member of a contested committee that also belongs
	// to other committees.
	sharedEquivocator = spareCount

	maxRootCount        = 400
	maxLineageDepth     = 30
	cloneCommitteeCount = 8
)

// membership is a signer's position in a committee.
type membership struct{ committee, member int }

// population builds the lineage and the committees. Every shard builds the same
// one. The first Config.CommitteeCount committees carry the valid load.
type population struct {
	history.Population
	namePrefix string
	random     *rand.Rand
	// hosts lists, by root, the nodes from which a signer may descend.
	hosts [][]int
	// honestSigners[i] descends from root i modulo the root count.
	honestSigners []int
	assignedCount int // how many of them belong to a committee
	// vacancies lists the committees of the valid load that have no equivocator.
	vacancies []int
	// overflow lists free positions in the committees that exist only for probes.
	overflow        []membership
	cloneCommittees []int
}

func newPopulation(config *Config, runID string) *population {
	p := &population{namePrefix: "load-" + runID, random: rand.New(rand.NewPCG(config.Seed, 0))}
	for range min(maxRootCount, config.SignerCount) {
		p.addRoot()
	}
	for index := range config.SignerCount {
		p.honestSigners = append(p.honestSigners, p.addSigner(p.chooseHost(index%len(p.hosts))))
	}
	for range config.CommitteeCount {
		committee := p.addCommittee(p.chooseIndependentSigners())
		p.Committees[committee].Epoch += uint64(config.getAgedDayCount())
	}
	p.vacancies = p.random.Perm(config.CommitteeCount)
	for index := range cloneCommitteeCount {
		p.addCloneCommittee(min(1+index*index, len(p.hosts)))
	}
	return p
}

func (p *population) addDeclaration(role string, parents ...int) int {
	index := len(p.Lineage)
	p.Lineage = append(p.Lineage, history.Declaration{ID: fmt.Sprintf("%s/%s-%d", p.namePrefix, role, index), Parents: parents})
	return index
}

// addRoot adds a bank and a chain of machines below it, with some diamonds.
func (p *population) addRoot() {
	chain := []int{p.addDeclaration("bank")}
	for len(chain) < maxLineageDepth-1 {
		parents := []int{chain[len(chain)-1]}
		if len(chain) > 1 && p.random.IntN(10) == 0 {
			parents = append(parents, p.addDeclaration("image", chain[len(chain)-2]))
		}
		chain = append(chain, p.addDeclaration("host", parents...))
	}
	p.hosts = append(p.hosts, chain)
}

func (p *population) chooseHost(root int) int { return chooseElement(p.random, p.hosts[root]) }

func chooseElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// addSigner reserves the public key, which Workload.deriveKeys fills in.
func (p *population) addSigner(parents ...int) int {
	signer := p.addDeclaration("signer", parents...)
	p.Lineage[signer].PublicKey = make([]byte, len(disposableKey{}.publicKey))
	return signer
}

// chooseIndependentSigners returns a committee's worth of honest signers with
// different roots. Once every signer has a committee, they are shared at random.
func (p *population) chooseIndependentSigners() []int {
	var members, roots []int
	for len(members) < memberCount {
		index := p.assignedCount
		p.assignedCount++
		if index >= len(p.honestSigners) {
			index = p.random.IntN(len(p.honestSigners))
		}
		if root := index % len(p.hosts); !slices.Contains(roots, root) {
			members, roots = append(members, p.honestSigners[index]), append(roots, root)
		}
	}
	return members
}

func (p *population) addCommittee(members []int) int {
	index := len(p.Committees)
	p.Committees = append(p.Committees, history.Committee{
		Name: fmt.Sprintf("%s/%d", p.namePrefix, index), Epoch: 1, Threshold: threshold, Members: members,
	})
	return index
}

// addCloneCommittee adds a committee whose members descend from rootCount roots,
// some of them from two.
func (p *population) addCloneCommittee(rootCount int) {
	members := make([]int, memberCount)
	for index := range members {
		parents := []int{p.chooseHost(p.random.IntN(rootCount))}
		if p.random.IntN(3) == 0 {
			parents = append(parents, p.chooseHost(p.random.IntN(rootCount)))
		}
		members[index] = p.addSigner(slices.Compact(parents)...)
	}
	p.cloneCommittees = append(p.cloneCommittees, p.addCommittee(members))
}

// addContestedCommittee adds a committee in which the given members are new
// signers, each its own root, that are going to equivocate.
func (p *population) addContestedCommittee(equivocators history.Members) int {
	members := p.chooseIndependentSigners()
	for index := range equivocators.All() {
		members[index] = p.addSigner()
		p.Lineage[members[index]].Equivocator = true
	}
	return p.addCommittee(members)
}

// shareEquivocator makes signer a member of committeeCount more committees. A
// committee of the valid load takes one equivocator at most, so its certificates
// stay valid and cost the same to verify. committeeCount must be the same in
// every call, which keeps one signer's overflow committees distinct.
func (p *population) shareEquivocator(signer, committeeCount int) []membership {
	memberships := make([]membership, committeeCount)
	for index := range memberships {
		if len(p.vacancies) > 0 {
			memberships[index], p.vacancies = membership{p.vacancies[0], memberCount - 1}, p.vacancies[1:]
		} else {
			if len(p.overflow) == 0 {
				p.addOverflowCommittees(committeeCount)
			}
			memberships[index], p.overflow = p.overflow[0], p.overflow[1:]
		}
		p.Committees[memberships[index].committee].Members[memberships[index].member] = signer
	}
	return memberships
}

func (p *population) addOverflowCommittees(committeeCount int) {
	first := len(p.Committees)
	for range committeeCount {
		p.addCommittee(p.chooseIndependentSigners())
	}
	for index := range committeeCount * spareCount {
		p.overflow = append(p.overflow, membership{first + index%committeeCount, threshold + index/committeeCount})
	}
}

// findHonestMembers returns the members that never equivocate.
func (p *population) findHonestMembers(committee int) (honest history.Members) {
	for index, signer := range p.Committees[committee].Members {
		if !p.Lineage[signer].Equivocator {
			honest |= 1 << index
		}
	}
	return honest
}
