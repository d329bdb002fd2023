package credentials

import (
	"encoding/hex"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var meshURIPattern = regexp.MustCompile(meshURIPrefix + `[0-9a-f]{64}`)

// parseMeshURI returns the mesh URI between the PEM blocks of content, or "".
func parseMeshURI(content []byte) (string, error) {
	uris := slices.Compact(meshURIPattern.FindAllString(string(content), -1))
	if len(uris) > 1 {
		return "", fmt.Errorf("the file names the meshes %q, expected one", uris[:2])
	}
	return strings.Join(uris, ""), nil
}

// FindGenesisHash returns the genesis hash of the CAs' mesh, or zero if that is unknown. The hash comes
// from MeshURI or, without one, from the cert.pem in directory, if one of the CAs issued that.
func (t *Trust) FindGenesisHash(directory string) (genesisHash [32]byte) {
	uri := t.MeshURI
	if uri == "" {
		if leaf, err := ReadLeaf(filepath.Join(directory, CertificateFile)); err == nil && t.CheckMember(leaf, "") == nil {
			uri = GetMeshURI(leaf)
		}
	}
	if decoded, err := hex.DecodeString(strings.TrimPrefix(uri, meshURIPrefix)); err == nil && len(decoded) == len(genesisHash) {
		genesisHash = [32]byte(decoded)
	}
	return genesisHash
}
