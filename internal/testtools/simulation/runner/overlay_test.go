package main

import (
	"slices"
	"testing"
)

func TestEditsMatchTheSource(t *testing.T) {
	for _, m := range slices.Concat(mutants, progressMutants) {
		if _, err := writeOverlay("../../..", t.TempDir(), slices.Concat(signatureCache, m.edits)); err != nil {
			t.Errorf("mutant %q: %v", m.name, err)
		}
	}
}
