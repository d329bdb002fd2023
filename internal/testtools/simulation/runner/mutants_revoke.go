package main

func init() {
	const revoke = "model/registry/revoke.go"
	mutants = append(mutants,
		mutant{"revoked signer: no barrier", []edit{
			{revoke, "s.addAffectedSigners(barrier, &selection)", "s.addAffectedSigners(new(pendingBarrier), &selection)"},
		}},
		mutant{"revoked signer: counted until the marker arrives", []edit{
			{"model/verdict/verdict.go", "&^ facts.Epoch.Revoked", "&^ facts.Epoch.StoredRevoked"},
		}},
		mutant{"revoked signer: descendants still count", []edit{{revoke, "graph.ListDescendants(roots)", "roots[:0]"}}},
		mutant{"revoked signer: a later child still counts", []edit{{revoke, "; inherited.IsLogged() {", "; false {"}}},
		mutant{"revoked signer: a recovery disputes a mark on a later revocation", []edit{
			{"protocol/replica/lastactive.go", "state.Signers.SelectRevokedAt(epoch, a.size)", "epoch.Revoked"},
		}},
	)
}
