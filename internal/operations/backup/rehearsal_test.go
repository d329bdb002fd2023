package backup

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestRehearsalKeepsTheRelationsOfAQuarantinedSignerAndRevokesNoDescendant(t *testing.T) {
	source, members := registrytest.NewLog(t, 1), []string{"0", "child", "second-child", "sibling", "unrelated"}
	update := &registry.Update{Lineage: []registry.Declaration{{ID: "image"}}, Committees: []registry.Committee{{Name: "eur", Epoch: 1, Threshold: 3, Members: members}}}
	for index, parents := range [][]string{{"image"}, {"0"}, {"0"}, {"image"}, nil} {
		update.Lineage = append(update.Lineage, registry.Declaration{ID: members[index], PublicKey: registrytest.DerivePublicKey(members[index]), Parents: parents})
	}
	source.Apply(update)
	source.AppendEntry(registry.Entry{Evidence: registrytest.BuildProofs(1)}) // against the key of "0"
	rehearsal := registrytest.NewLog(t, 1)
	rehearsal.Apply(buildRehearsalUpdate(source.State))

	expected, actual := source.FindEpoch("eur", 1), rehearsal.FindEpoch("eur", 1)
	require.Equal(t, "accused member count", expected.Accused.Count(), 1)
	require.Equal(t, "revoked members", actual.Revoked, expected.Accused)
	for index := range members {
		require.Equal(t, fmt.Sprint("relatives of member ", index), rehearsal.Signers.Resolve(actual).Related(index), source.Signers.Resolve(expected).Related(index))
	}
}
