package credentials

import (
	"encoding/hex"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/textfile"
)

var meshURIPattern = regexp.MustCompile(meshURIPrefix + `\S*`)

// ReadGenesisHash returns the genesis hash of the mesh whose CAs are trust, which is from the file at
// caPath, or zero if that is unknown. The hash comes from a mesh URI between the file's PEM blocks or,
// without one, from the cert.pem beside the file, if one of the CAs issued that.
func ReadGenesisHash(caPath string, trust *Trust) (genesisHash [32]byte, err error) {
	content, err := textfile.Read(caPath)
	if err != nil {
		return genesisHash, err
	}
	uris := slices.Compact(meshURIPattern.FindAllString(string(content), -1))
	if len(uris) == 0 {
		leaf, err := ReadLeaf(filepath.Join(filepath.Dir(caPath), CertificateFile))
		if err == nil && trust.CheckMember(leaf, "") == nil && GetMeshURI(leaf) != "" {
			uris = append(uris, GetMeshURI(leaf))
		}
	}
	if len(uris) == 0 {
		return genesisHash, nil
	}
	decoded, err := hex.DecodeString(strings.TrimPrefix(uris[0], meshURIPrefix))
	if err != nil || len(decoded) != len(genesisHash) || len(uris) > 1 {
		return genesisHash, fmt.Errorf("%s names the meshes %.100q, expected one: %s and 64 hexadecimal digits", caPath, uris[:min(len(uris), 2)], meshURIPrefix)
	}
	return [32]byte(decoded), nil
}
