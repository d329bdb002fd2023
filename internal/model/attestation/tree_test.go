package attestation

import (
	"math/bits"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
)

// computeReferenceRoot is the recursive definition: the left subtree has the largest
// power of two below the leaf count.
func computeReferenceRoot(leaves []Hash) Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	leftCount := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	return hashChildren(computeReferenceRoot(leaves[:leftCount]), computeReferenceRoot(leaves[leftCount:]))
}

func TestEveryPathOfEveryTreeLeadsToTheReferenceRoot(t *testing.T) {
	var leaves []Hash
	for leafCount := 1; leafCount <= MaxLeafCount; leafCount++ {
		leaves = append(leaves, Hash{byte(leafCount), 1})
		tree, expected := BuildTree(leaves), computeReferenceRoot(leaves)
		if tree.GetRoot() != expected {
			t.Fatalf("root of %d leaves is %x, expected %x", leafCount, tree.GetRoot(), expected)
		}
		for index, leaf := range leaves {
			path := tree.AppendPath(nil, index)
			if root, err := ComputeRoot(leaf, index, leafCount, path); err != nil || root != expected {
				t.Fatalf("leaf %d of %d gives root %x and error %v, expected %x", index, leafCount, root, err, expected)
			}
			if _, err := ComputeRoot(leaf, index, leafCount, append(path, leaf)); err == nil {
				t.Fatalf("leaf %d of %d accepts a path with an extra hash", index, leafCount)
			}
		}
	}
}

func TestKeyMessageIsShorterThanAnyThatTLSSigns(t *testing.T) {
	const tlsPrefixBytes = 64 // two random values in TLS 1.2, and padding in TLS 1.3
	if length := len(keyDomain) + len(certificate.PublicKey{}); length >= tlsPrefixBytes {
		t.Fatalf("message has %d bytes, expected fewer than %d", length, tlsPrefixBytes)
	}
}
