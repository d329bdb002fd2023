package credentials

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/jsonfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

const (
	// RevokedNodesFile lets a client reject revoked nodes before it has reached any other.
	RevokedNodesFile          = "revoked-nodes.json"
	revokedNodesFormatVersion = 1
)

// RevokedNodes is the content of a RevokedNodesFile. The zero value revokes nothing.
type RevokedNodes struct {
	FormatVersion     int                               `json:"formatVersion"`
	MinKeyGenerations map[string]topology.KeyGeneration `json:"minKeyGenerations"`
	// RemovalTimes has, for each minimum that a node has had, a time by which the keys below it were removed.
	RemovalTimes map[string]map[topology.KeyGeneration]time.Time `json:"removalTimes,omitempty"`
}

// FormatSuccessor returns the content of the file that follows r, with the revocations of addresses
// and known, or nil if there are none. A revocation that r lacks gets the time now.
func (r *RevokedNodes) FormatSuccessor(addresses []topology.Address, known map[string]topology.KeyGeneration, now time.Time) ([]byte, error) {
	file := RevokedNodes{revokedNodesFormatVersion, map[string]topology.KeyGeneration{}, map[string]map[topology.KeyGeneration]time.Time{}}
	maps.Copy(file.MinKeyGenerations, known)
	for index, address := range addresses {
		if name := topology.NodeID(index).String(); address.Keys.MinGeneration > known[name] {
			file.MinKeyGenerations[name] = address.Keys.MinGeneration
		}
	}
	if len(file.MinKeyGenerations) == 0 {
		return nil, nil
	}
	for name, minGeneration := range file.MinKeyGenerations {
		times := map[topology.KeyGeneration]time.Time{minGeneration: now.UTC()}
		maps.Copy(times, r.RemovalTimes[name])
		maps.DeleteFunc(times, func(generation topology.KeyGeneration, _ time.Time) bool { return generation > minGeneration }) // reinstated
		file.RemovalTimes[name] = times
	}
	content, err := json.MarshalIndent(file, "", "  ")
	return append(content, '\n'), err
}

// FindRemovalTime returns the earliest known time by which the key of node with generation was removed.
// That key's certificate is valid from notBefore.
func (r *RevokedNodes) FindRemovalTime(node topology.NodeID, generation topology.KeyGeneration, notBefore time.Time) (removedAt time.Time, isKnown bool) {
	var candidates []time.Time
	for minGeneration, recorded := range r.RemovalTimes[node.String()] {
		if generation < minGeneration {
			candidates = append(candidates, recorded)
		}
	}
	// Earlier releases recorded no time. Their generation is from the clock, unless it precedes the certificate.
	if minGeneration := r.MinKeyGenerations[node.String()]; generation < minGeneration && minGeneration > topology.GetClockGeneration(notBefore) {
		if end, isClock := minGeneration.GetClockIntervalEnd(); isClock {
			candidates = append(candidates, end)
		}
	}
	if len(candidates) == 0 {
		return time.Time{}, false
	}
	return slices.MinFunc(candidates, time.Time.Compare), true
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
	file, err := ReadRevokedNodesFile(filepath.Join(directory, RevokedNodesFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return file.MinKeyGenerations, err
}

// ReadRevokedNodesFile reads the RevokedNodesFile at path. With an error it returns the zero value.
func ReadRevokedNodesFile(path string) (RevokedNodes, error) {
	var file RevokedNodes
	if err := jsonfile.Read(path, &file); err != nil {
		return RevokedNodes{}, err
	}
	if file.FormatVersion != revokedNodesFormatVersion {
		return RevokedNodes{}, fmt.Errorf("%s: formatVersion is %d, expected %d", path, file.FormatVersion, revokedNodesFormatVersion)
	}
	for name := range file.MinKeyGenerations {
		if _, err := topology.ParseNodeID(name); err != nil {
			return RevokedNodes{}, fmt.Errorf("%s: %w", path, err)
		}
	}
	return file, nil
}
