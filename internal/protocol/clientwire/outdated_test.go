package clientwire

import (
	"encoding/binary"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// The expected bytes are spelled out, because the encoding of the earlier releases is fixed.
func FuzzUpgradeRejectionHasTheEncodingOfEarlierReleases(f *testing.F) {
	f.Add(uint64(1), byte(7), []byte("lookup"))
	f.Add(uint64(3<<47), byte(11), []byte{})
	f.Fuzz(func(t *testing.T, id uint64, requestKind byte, fields []byte) {
		const abstentionKind = 3
		encodedID := string(binary.AppendUvarint(nil, id))
		text := string(binary.AppendUvarint(nil, uint64(len(upgradeRejection)))) + upgradeRejection
		for _, test := range []struct{ protocol, request, expected string }{
			{OutdatedVoteProtocol, string([]byte{requestKind}) + encodedID, string([]byte{abstentionKind}) + encodedID + "\x00\x00" + text + "\x00\x00"},
			{OutdatedVerifyProtocol, encodedID, encodedID + text},
		} {
			reply, err := AppendUpgradeRejection(nil, test.protocol, append([]byte(test.request), fields...))
			require.NoError(t, err)
			require.Equal(t, "the reply in "+test.protocol, string(reply), test.expected)
			_, err = AppendUpgradeRejection(nil, test.protocol, []byte(test.request[:len(test.request)-1]))
			require.ErrorContains(t, err, "no request ID")
		}
	})
}
