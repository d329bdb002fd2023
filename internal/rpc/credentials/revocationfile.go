package credentials

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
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

// FormatRevokedNodes returns the content of a RevokedNodesFile with the revocations of addresses and known, or nil if there are none.
func FormatRevokedNodes(addresses []topology.Address, known map[string]topology.KeyGeneration) ([]byte, error) {
	file := revokedNodes{revokedNodesFormatVersion, map[string]topology.KeyGeneration{}}
	maps.Copy(file.MinKeyGenerations, known)
	for index, address := range addresses {
		if name := topology.NodeID(index).String(); address.Keys.MinGeneration > known[name] {
			file.MinKeyGenerations[name] = address.Keys.MinGeneration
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
	minGenerations, err := ReadRevokedNodes(directory)
	if err != nil {
		return nil, err
	}
	if minGenerations == nil {
		return config, nil
	}
	return (&NodeRevocations{minGenerations: minGenerations}).RestrictConfig(config), nil
}

// ReadRevokedNodes returns the minimum key generations in the RevokedNodesFile of directory, or nil if there is no such file.
func ReadRevokedNodes(directory string) (map[string]topology.KeyGeneration, error) {
	var file revokedNodes
	path := filepath.Join(directory, RevokedNodesFile)
	if err := jsonfile.Read(path, &file); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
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
	return file.MinKeyGenerations, nil
}
