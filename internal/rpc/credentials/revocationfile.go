package credentials

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/base/jsonfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

const (
	// RevokedNodesFile lets a client reject revoked nodes before it has reached any other. It is
	// not a field of config.json, because released clients reject unknown fields.
	RevokedNodesFile          = "revoked-nodes.json"
	revokedNodesFormatVersion = 1
)

type revokedNodes struct {
	FormatVersion     int                               `json:"formatVersion"`
	MinKeyGenerations map[string]topology.KeyGeneration `json:"minKeyGenerations"`
}

// FormatRevokedNodes returns the content of a RevokedNodesFile, or nil if addresses revoke no key.
func FormatRevokedNodes(addresses []topology.Address) ([]byte, error) {
	file := revokedNodes{revokedNodesFormatVersion, map[string]topology.KeyGeneration{}}
	for index, address := range addresses {
		if address.Keys.MinGeneration > 0 {
			file.MinKeyGenerations[topology.NodeID(index).String()] = address.Keys.MinGeneration
		}
	}
	if len(file.MinKeyGenerations) == 0 {
		return nil, nil
	}
	content, err := json.MarshalIndent(file, "", "  ")
	return append(content, '\n'), err
}

// ApplyRevokedNodes returns config with the restrictions of the RevokedNodesFile in directory, if there is one.
func ApplyRevokedNodes(config *tls.Config, directory string) (*tls.Config, error) {
	var file revokedNodes
	path := filepath.Join(directory, RevokedNodesFile)
	if err := jsonfile.Read(path, &file); errors.Is(err, fs.ErrNotExist) {
		return config, nil
	} else if err != nil {
		return nil, err
	}
	if file.FormatVersion != revokedNodesFormatVersion {
		return nil, fmt.Errorf("%s: formatVersion is %d, expected %d", path, file.FormatVersion, revokedNodesFormatVersion)
	}
	for name := range file.MinKeyGenerations {
		if _, err := topology.ParseNodeID(name); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return (&NodeRevocations{minGenerations: file.MinKeyGenerations}).RestrictConfig(config), nil
}
