package report

import (
	"encoding/base64"
	"encoding/json"
	"strconv"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// Acceptance is a digest that may have been accepted for a decision key. As with
// possiblyAcceptedDigests, no accepted digest is missing.
type Acceptance struct {
	registry.EpochName
	Round      uint64 `json:"round,string"`
	HeadDigest []byte `json:"headDigest"`
	// PublicKeys are those of the signers on which an owner relied.
	PublicKeys []string `json:"publicKeys"`
	// Time and Client come from the earliest mark.
	Time   time.Time `json:"time"`
	Client string    `json:"client"`
}

// acceptanceEncoder writes the same lines as a json.Encoder does for Acceptance. It encodes each
// client once, and an epoch's name and keys once per series of its marks. See journal/export.md.
type acceptanceEncoder struct {
	epoch         *registry.Epoch
	prefix        []byte   // the line up to the round
	quotedKeys    [][]byte // by member index
	quotedClients map[string][]byte
}

func quoteJSON(text string) []byte {
	quoted, _ := json.Marshal(text) // Every string has an encoding.
	return quoted
}

func (e *acceptanceEncoder) setEpoch(epoch *registry.Epoch) {
	e.epoch, e.quotedKeys = epoch, e.quotedKeys[:0]
	e.prefix = []byte(`{"committee":` + string(quoteJSON(epoch.Name)) + `,"epoch":"` + strconv.FormatUint(epoch.Number, 10) + `","round":"`)
	for _, member := range epoch.Members {
		e.quotedKeys = append(e.quotedKeys, quoteJSON(member.PublicKey.String()))
	}
}

func (e *acceptanceEncoder) appendLine(lines []byte, epoch *registry.Epoch, mark *joinedMark, client string) []byte {
	if epoch != e.epoch {
		e.setEpoch(epoch)
	}
	if e.quotedClients[client] == nil {
		e.quotedClients[client] = quoteJSON(client)
	}
	lines = strconv.AppendUint(append(lines, e.prefix...), mark.round, 10)
	lines = base64.StdEncoding.AppendEncode(append(lines, `","headDigest":"`...), mark.digest[:])
	lines = append(lines, `","publicKeys":[`...)
	separator := ""
	for index, key := range e.quotedKeys {
		if mark.members.Has(index) {
			lines, separator = append(append(lines, separator...), key...), ","
		}
	}
	lines = time.UnixMilli(mark.unixMilli).UTC().AppendFormat(append(lines, `],"time":"`...), time.RFC3339Nano)
	lines = append(append(lines, `","client":`...), e.quotedClients[client]...)
	return append(lines, "}\n"...)
}
