package registryfile

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/registry"
)

type declarationFields struct {
	ID        string   `json:"id"`
	Parents   []string `json:"parents,omitempty"`
	PublicKey []byte   `json:"publicKey,omitempty"`
}

type committeeFields struct {
	Name        string   `json:"name"`
	Epoch       uint64   `json:"epoch"`
	Threshold   int      `json:"threshold"`
	Members     []string `json:"members"`
	StripeCount int      `json:"stripeCount,omitempty"`
}

type rangeFields struct {
	Committee    string  `json:"committee"`
	Epoch        uint64  `json:"epoch"`
	ThroughRound *uint64 `json:"throughRound,omitempty"`
}

// Write writes update as a registry file. It writes nothing and fails if the
// update holds a fact that files cannot express.
func Write(w io.Writer, update *registry.Update) error {
	isRestored := func(committee registry.Committee) bool { return committee.Restored }
	if update.GroupCount != 0 || len(update.Drains)+len(update.Revocations)+len(update.Restores) > 0 || !update.Rollback.IsEmpty() ||
		slices.ContainsFunc(update.Committees, isRestored) {
		return errors.New("a registry file cannot express group counts, drains, revoked identities or restores")
	}
	buffered := bufio.NewWriter(w)
	encoder := json.NewEncoder(buffered)
	var err error
	writeLine := func(kind registry.ItemKind, fields any) {
		if err == nil {
			err = encoder.Encode(map[registry.ItemKind]any{kind: fields})
		}
	}
	for _, declaration := range update.Lineage {
		for piece := range splitDeclaration(declaration) {
			fields := declarationFields{ID: piece.ID, Parents: piece.Parents}
			if piece.HasPublicKey() {
				fields.PublicKey = piece.PublicKey[:]
			}
			writeLine(registry.KindLineage, fields)
		}
	}
	for _, id := range update.RevokedSigners {
		writeLine(registry.KindRevoke, map[string]string{"signer": id})
	}
	for _, committee := range update.Committees {
		writeLine(registry.KindCommittee, committeeFields{
			Name: committee.Name, Epoch: committee.Epoch, Threshold: committee.Threshold,
			Members: append([]string{}, committee.Members...), StripeCount: committee.StripeCount,
		})
	}
	for _, seal := range update.Seals {
		writeLine(registry.KindSeal, convertRange(seal))
	}
	for _, prune := range update.Prunes {
		writeLine(registry.KindPrune, convertRange(prune))
	}
	if err != nil {
		return err
	}
	return buffered.Flush()
}

func convertRange(rounds registry.Range) rangeFields {
	fields := rangeFields{Committee: rounds.Committee, Epoch: rounds.Epoch}
	if rounds.ThroughRound != registry.AllRounds {
		fields.ThroughRound = &rounds.ThroughRound
	}
	return fields
}
