package signinghistory

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/certificate"
)

const (
	anySignerText  = "*"
	checksumLength = 2*sha256.Size + len("\n")
)

// entry states that signer, or with isAnySigner any key, may have signed digest.
type entry struct {
	isAnySigner bool
	signer      certificate.PublicKey
	digest      certificate.Digest
}

// record has all entries of one mesh and decision key.
type record struct {
	mesh    string
	key     certificate.Key
	entries []entry
}

func listEntries(digest certificate.Digest, signers []certificate.PublicKey) (entries []entry) {
	if len(signers) == 0 {
		return []entry{{isAnySigner: true, digest: digest}}
	}
	for _, signer := range signers {
		entries = append(entries, entry{signer: signer, digest: digest})
	}
	return entries
}

// checkConflict permits an entry that the record has, even after an equivocation, because it releases nothing new.
func (r *record) checkConflict(requested entry) error {
	if slices.Contains(r.entries, requested) {
		return nil
	}
	for _, recorded := range r.entries {
		mayShareSigner := recorded.isAnySigner || requested.isAnySigner || recorded.signer == requested.signer
		if mayShareSigner && recorded.digest != requested.digest {
			conflict := &ConflictError{Mesh: r.mesh, Key: r.key, RecordedDigest: recorded.digest, RequestedDigest: requested.digest}
			if !recorded.isAnySigner {
				conflict.Signer = &recorded.signer
			}
			return conflict
		}
	}
	return nil
}

func (r *record) addEntry(added entry) {
	if !slices.Contains(r.entries, added) {
		r.entries = append(r.entries, added)
	}
}

// encodeHeader is unambiguous, because a valid name has no space.
func (r *record) encodeHeader() []byte {
	return fmt.Appendf(nil, "%s %s %d %d\n", r.mesh, r.key.Committee, r.key.Epoch, r.key.Round)
}

// getName returns a hash, because names may contain "/", and may differ only in case.
func (r *record) getName() string {
	return fmt.Sprintf("%x", sha256.Sum256(r.encodeHeader()))
}

func (r *record) encode() []byte {
	content := r.encodeHeader()
	for _, recorded := range r.entries {
		signer := recorded.signer.String()
		if recorded.isAnySigner {
			signer = anySignerText
		}
		content = fmt.Appendf(content, "%s %s\n", signer, recorded.digest)
	}
	return fmt.Appendf(content, "%x\n", sha256.Sum256(content))
}

// decode adds the entries of content, which must be what encode returns for r's mesh and key.
func (r *record) decode(content []byte) error {
	body, hasHeader := bytes.CutPrefix(content, r.encodeHeader())
	if !hasHeader || len(body) <= checksumLength {
		return errors.New("is truncated or has the wrong first line")
	}
	for line := range strings.Lines(string(body[:len(body)-checksumLength])) {
		signer, digest, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		recorded := entry{isAnySigner: signer == anySignerText}
		if !decodeField(recorded.digest[:], digest) || !recorded.isAnySigner && !decodeField(recorded.signer[:], signer) {
			return fmt.Errorf("has an invalid line %d", len(r.entries)+2)
		}
		r.entries = append(r.entries, recorded)
	}
	if !bytes.Equal(r.encode(), content) {
		return errors.New("does not match its checksum")
	}
	return nil
}

func decodeField(target []byte, text string) bool {
	value, err := base64.StdEncoding.DecodeString(text)
	copy(target, value)
	return err == nil && len(value) == len(target)
}
