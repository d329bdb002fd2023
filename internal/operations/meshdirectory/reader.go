package meshdirectory

import (
	"fmt"
	"path/filepath"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// genesisSettings lets an auditor or an administrator verify the registry log without the admin directory.
type genesisSettings struct {
	Mesh               string                `json:"mesh"`
	AuthorityPublicKey certificate.PublicKey `json:"authorityPublicKey"`
	RecoveryPublicKey  certificate.PublicKey `json:"recoveryPublicKey,omitzero"`
	InitialGroupCount  int                   `json:"initialGroupCount"`
}

// LoadReaderMesh returns a mesh with no keys and no addresses, from the client
// directory of an auditor or an administrator.
func LoadReaderMesh(meshDirectory string) (*Mesh, error) {
	directory := GetClientDirectory(meshDirectory)
	var settings clientSettings
	if err := config.ReadSettings(directory, &settings); err != nil {
		return nil, fmt.Errorf("load the mesh in directory %s: %w", meshDirectory, err)
	}
	tlsCredentials, err := credentials.LoadCredentials(directory)
	if err != nil {
		return nil, err
	}
	if tlsCredentials.Identity().Role == credentials.RoleClient {
		return nil, fmt.Errorf("this command needs %s, or an identity from `qcmesh identity issue auditor/NAME` in %s", GetAdminDirectory(meshDirectory), directory)
	}
	genesis := settings.Genesis
	if genesis == nil {
		return nil, fmt.Errorf("%s lacks the field \"genesis\"; take the file from a directory that `qcmesh identity issue` has written with this release", filepath.Join(directory, config.SettingsFile))
	}
	if err := config.ValidateNodeCount(genesis.InitialGroupCount*settings.Replicas, settings.Replicas); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(directory, config.SettingsFile), err)
	}
	anchor := authority.Anchor{Mesh: genesis.Mesh, PublicKey: genesis.AuthorityPublicKey, RecoveryKey: genesis.RecoveryPublicKey}
	return &Mesh{
		Directory: meshDirectory, Authority: authority.Signer{Mesh: genesis.Mesh},
		Genesis: registry.Genesis{Anchor: anchor, Replicas: settings.Replicas, GroupCount: genesis.InitialGroupCount},
	}, nil
}
