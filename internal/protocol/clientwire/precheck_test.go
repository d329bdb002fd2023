package clientwire

import (
	"bytes"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// A client that does not precheck sends and receives no further byte.
func TestFieldsOfPrechecksAreOmittedUnlessSet(t *testing.T) {
	var decoder Decoder
	for _, pair := range [][2]Message{
		{&VoteRequest{PrecheckedMesh: "a"}, &VoteRequest{}},
		{&Lookup{IncludeMeshName: true}, &Lookup{}},
		{&LookupReply{Replicas: 6, MeshName: "a"}, &LookupReply{Replicas: 6}},
	} {
		longer, shorter := Append(new(codec.Coder), nil, pair[0]), Append(new(codec.Coder), nil, pair[1])
		require.Equal(t, "the field follows all others", len(shorter) < len(longer) && bytes.HasPrefix(longer, shorter), true)
		for _, frame := range [][]byte{longer, shorter} { // The decoder reuses its VoteRequest.
			decoded, err := decoder.Decode(frame)
			require.NoError(t, err)
			require.Equal(t, "second encoding", Append(new(codec.Coder), nil, decoded), frame)
		}
		if _, err := decoder.Decode(append(shorter, 0)); err == nil {
			t.Errorf("a %T with a trailing zero byte was decoded, expected an error", pair[1])
		}
	}
}
