package attestation

import (
	"crypto/sha256"
	"fmt"

	"github.com/wilhaven/qcmesh/certificate"
)

// MaxLeafCount bounds a batch, and so a path to 8 hashes.
const MaxLeafCount = 256

// The prefixes keep a leaf from passing for an inner node.
const (
	leafPrefix  = 0
	innerPrefix = 1
)

// Hash is a node of a tree.
type Hash = [sha256.Size]byte

// HashLeaf returns the node of vote. Both values must pass Validate.
func HashLeaf(a *certificate.Acceptance, vote *certificate.ReceiptVote) Hash {
	const typicalLeafBytes = 1536 // a buffer of constant size stays on the stack
	return sha256.Sum256(appendLeaf(append(make([]byte, 0, typicalLeafBytes), leafPrefix), a, vote))
}

func hashChildren(left, right Hash) Hash {
	input := [1 + 2*sha256.Size]byte{innerPrefix}
	copy(input[1:], left[:])
	copy(input[1+sha256.Size:], right[:])
	return sha256.Sum256(input[:])
}

// Tree is a Merkle tree as in Certificate Transparency. It has one slice per level,
// from the leaves up. A last node without a sibling moves up unchanged.
type Tree [][]Hash

// BuildTree returns the tree of 1 to MaxLeafCount leaf hashes, and retains them.
func BuildTree(leaves []Hash) Tree {
	tree := Tree{leaves}
	for level := leaves; len(level) > 1; level = tree[len(tree)-1] {
		parents := make([]Hash, (len(level)+1)/2)
		for index := range parents {
			parents[index] = level[2*index]
			if 2*index+1 < len(level) {
				parents[index] = hashChildren(level[2*index], level[2*index+1])
			}
		}
		tree = append(tree, parents)
	}
	return tree
}

// GetRoot returns the hash that the owner signs.
func (t Tree) GetRoot() Hash { return t[len(t)-1][0] }

// AppendPath appends the sibling hashes of the leaf at index to path.
func (t Tree) AppendPath(path []Hash, index int) []Hash {
	for _, level := range t {
		if sibling := index ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
		index /= 2
	}
	return path
}

// ComputeRoot returns the root of a tree of leafCount leaves that has leaf at index.
func ComputeRoot(leaf Hash, index, leafCount int, path []Hash) (Hash, error) {
	if index < 0 || index >= leafCount || leafCount > MaxLeafCount {
		return Hash{}, fmt.Errorf("leafIndex is %d and leafCount is %d, expected 0 <= leafIndex < leafCount <= %d", index, leafCount, MaxLeafCount)
	}
	node, siblingCount := leaf, 0
	for width := leafCount; width > 1; index, width = index/2, (width+1)/2 {
		if index^1 >= width {
			continue
		}
		switch {
		case siblingCount >= len(path): // reported below, with the expected length
		case index%2 == 0:
			node = hashChildren(node, path[siblingCount])
		default:
			node = hashChildren(path[siblingCount], node)
		}
		siblingCount++
	}
	if len(path) != siblingCount {
		return Hash{}, fmt.Errorf("path has %d hashes, expected %d", len(path), siblingCount)
	}
	return node, nil
}
