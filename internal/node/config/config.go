// Package config reads the directory of one node: its settings, address book and
// credentials. Package meshdirectory writes those files. The node imports this package,
// so it imports nothing from operations.
package config

import (
	"context"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/jsonfile"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

const (
	// FormatVersion is the only formatVersion of config.json.
	FormatVersion = 1
	// FingerprintKeyBytes is the size of the key of the records' fingerprints.
	FingerprintKeyBytes = 16
	// MaxNodeCount bounds the size of a mesh.
	MaxNodeCount = 10000
)

// The names of the files that a node's directory and the admin directory both have.
const (
	SettingsFile    = "config.json"
	AddressBookFile = "address-book.bin"
)

// GetNodesDirectory returns the parent of all node directories.
func GetNodesDirectory(meshDirectory string) string { return filepath.Join(meshDirectory, "nodes") }

// GetNodeDirectory returns the only directory that a node reads.
func GetNodeDirectory(meshDirectory string, id topology.NodeID) string {
	return filepath.Join(GetNodesDirectory(meshDirectory), id.String())
}

// GetDataDirectory returns the directory of a node's mutable state.
func GetDataDirectory(meshDirectory string, id topology.NodeID) string {
	return filepath.Join(GetNodeDirectory(meshDirectory, id), "data")
}

// MeshSettings is admin/config.json, and the part of a node's config.json that
// is the same on all nodes. It never changes after Init.
type MeshSettings struct {
	FormatVersion      int    `json:"formatVersion"`
	Mesh               string `json:"mesh"`
	AuthorityPublicKey []byte `json:"authorityPublicKey"`
	// RecoveryPublicKey is absent in a mesh of an earlier release.
	RecoveryPublicKey certificate.PublicKey `json:"recoveryPublicKey,omitzero"`
	Replicas          int                   `json:"replicas"`
	InitialGroupCount int                   `json:"initialGroupCount"`
	BasePort          int                   `json:"basePort"`
	FingerprintKey    []byte                `json:"fingerprintKey"`
}

// Validate returns an error that names the first invalid field.
func (s *MeshSettings) Validate() error {
	switch {
	case s.FormatVersion != FormatVersion:
		return fmt.Errorf("formatVersion is %d, expected %d", s.FormatVersion, FormatVersion)
	case len(s.AuthorityPublicKey) != len(certificate.PublicKey{}):
		return fmt.Errorf("authorityPublicKey has %d bytes, expected %d", len(s.AuthorityPublicKey), len(certificate.PublicKey{}))
	case len(s.FingerprintKey) != FingerprintKeyBytes:
		return fmt.Errorf("fingerprintKey has %d bytes, expected %d", len(s.FingerprintKey), FingerprintKeyBytes)
	}
	if err := ValidateNodeCount(s.InitialGroupCount*s.Replicas, s.Replicas); err != nil {
		return err
	}
	return certificate.ValidateName("mesh", s.Mesh)
}

// ValidateNodeCount returns an error unless nodeCount nodes form whole groups of replicas.
func ValidateNodeCount(nodeCount, replicas int) error {
	if replicas < 1 || replicas > topology.MaxReplicas {
		return fmt.Errorf("replicas is %d, expected 1 to %d", replicas, topology.MaxReplicas)
	}
	if nodeCount < 1 || nodeCount > MaxNodeCount || nodeCount%replicas != 0 {
		return fmt.Errorf("node count is %d, expected a positive multiple of the replica count %d, at most %d", nodeCount, replicas, MaxNodeCount)
	}
	return nil
}

// GetGenesis returns the settings that begin the registry log.
func (s *MeshSettings) GetGenesis() registry.Genesis {
	anchor := authority.Anchor{Mesh: s.Mesh, PublicKey: certificate.PublicKey(s.AuthorityPublicKey), RecoveryKey: s.RecoveryPublicKey}
	return registry.Genesis{Anchor: anchor, Replicas: s.Replicas, GroupCount: s.InitialGroupCount}
}

// NodeSettings is a node's config.json.
type NodeSettings struct {
	MeshSettings
	// Node is empty in a directory that the first release wrote.
	Node   string           `json:"node,omitempty"`
	Listen topology.Address `json:"listen"`
	// AnchorDirectory declares a directory that is never snapshotted, backed up or restored.
	// If it is relative, it starts at the node's directory.
	AnchorDirectory string `json:"anchorDirectory,omitempty"`
	// AnchorSubdirectory is the node's part of AnchorDirectory, by default its ID. A replacement has a new one.
	AnchorSubdirectory string `json:"anchorSubdirectory,omitempty"`
	// AnchorPath locates the anchor.bin of an earlier release. If it is relative, it starts at the node's directory.
	AnchorPath string `json:"anchorPath,omitempty"`
	// IsAnchorPathUnknown has no effect. An earlier release may have written it.
	IsAnchorPathUnknown bool `json:"isAnchorPathUnknown,omitempty"`
}

// validateListen requires each bind address. An empty one would bind a random port on all interfaces.
func (s *NodeSettings) validateListen() error {
	for _, field := range []struct{ name, address string }{{"api", s.Listen.API}, {"peer", s.Listen.Peer}, {"metrics", s.Listen.Metrics}} {
		_, port, err := net.SplitHostPort(field.address)
		if _, portErr := new(net.Resolver).LookupPort(context.Background(), "tcp", port); err != nil || port == "" || portErr != nil {
			return fmt.Errorf("listen.%s is %.300q, expected host:port or :port", field.name, field.address)
		}
	}
	return nil
}

// findOwner returns the node for which the settings were written, or "" if that is unknown.
func (s *NodeSettings) findOwner(addresses []topology.Address) string {
	index := slices.IndexFunc(addresses, func(address topology.Address) bool { return address.API == s.Listen.API })
	if s.Node != "" || index < 0 {
		return s.Node
	}
	return topology.NodeID(index).String()
}

// Node is everything that one verifier needs to run.
type Node struct {
	ID                topology.NodeID
	Genesis           registry.Genesis
	AddressBook       topology.AddressBook
	SignedAddressBook authority.Signed
	// UnadoptedAddressBook is the book of SaveUnadoptedAddressBook, or nil.
	UnadoptedAddressBook authority.Signed
	// Listen holds the bind addresses.
	Listen   topology.Address
	BasePort int
	// FingerprintKey is random, and the same on all nodes.
	FingerprintKey [FingerprintKeyBytes]byte
	DataDirectory  string
	// DeclaredDirectory is the resolved anchorDirectory, or empty; see GetAnchorDirectory.
	DeclaredDirectory string
	// hasFormerDefaultAnchors means that DeclaredDirectory is no declaration.
	hasFormerDefaultAnchors bool
	// AnchorSubdirectory is empty for the default.
	AnchorSubdirectory string
	// AnchorPath is empty for the default; see GetAnchorPath.
	AnchorPath  string
	Credentials *credentials.Credentials
	// threadCount is 0 unless SetThreadCount has been called.
	threadCount int
}

// GetGroup returns the node's group.
func (c *Node) GetGroup() topology.GroupID {
	if c.ID.IsAdded() {
		return topology.GrownLayout.Group(c.ID)
	}
	return topology.Layout{Replicas: c.Genesis.Replicas}.Group(c.ID)
}

// Load reads the directory of node id, and nothing else.
func Load(meshDirectory string, id topology.NodeID) (*Node, error) {
	config, err := readNodeDirectory(meshDirectory, id)
	if err != nil && atomicfile.IsPresent(GetNodeDirectory(meshDirectory, id)) {
		err = fmt.Errorf("%w; correct that file, copy it from nodes/%s on the administrator's machine, or run `qcmesh topology replace %[2]s`", err, id)
	}
	return config, err
}

func readNodeDirectory(meshDirectory string, id topology.NodeID) (*Node, error) {
	directory := GetNodeDirectory(meshDirectory, id)
	var settings NodeSettings
	err := ReadSettings(directory, &settings)
	if err != nil {
		return nil, err
	}
	config := &Node{
		ID:             id,
		Genesis:        settings.GetGenesis(),
		Listen:         settings.Listen,
		BasePort:       settings.BasePort,
		FingerprintKey: [FingerprintKeyBytes]byte(settings.FingerprintKey),
		DataDirectory:  GetDataDirectory(meshDirectory, id),
	}
	if err := config.setAnchorSettings(&settings); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(directory, SettingsFile), err)
	}
	config.SignedAddressBook, err = ReadAddressBook(directory, config.Genesis.Anchor, &config.AddressBook)
	if err != nil {
		return nil, err
	}
	if err := config.loadReceivedAddressBook(); err != nil {
		return nil, err
	}
	config.Credentials, err = credentials.LoadCredentials(directory)
	if err != nil {
		return nil, err
	}
	if err := CheckReplicas(directory, settings.Replicas, config.Credentials.GetLeaf()); err != nil {
		return nil, err
	}
	config.Credentials.RequireMesh(FormatMeshURI(config.Genesis))
	if name := config.Credentials.Identity().Name; name != id.String() {
		return nil, fmt.Errorf("%s holds the identity %q, expected %q", directory, name, id)
	}
	if !config.AddressBook.Has(id) {
		return nil, fmt.Errorf("the address book in %s has %d nodes, which excludes %s", directory, len(config.AddressBook.ListNodes()), id)
	}
	if owner := settings.findOwner(config.AddressBook.Nodes); owner != "" && owner != id.String() {
		return nil, fmt.Errorf("%s is the configuration of %s, expected that of %s", filepath.Join(directory, SettingsFile), owner, id)
	}
	if err := settings.validateListen(); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(directory, SettingsFile), err)
	}
	return config, nil
}

// ReadAddressBook opens the address book in directory into book, and returns its signed form.
func ReadAddressBook(directory string, anchor authority.Anchor, book *topology.AddressBook) (authority.Signed, error) {
	path := filepath.Join(directory, AddressBookFile)
	signed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := anchor.Open(signed, book); err != nil {
		return nil, fmt.Errorf(`%s does not open with "mesh" (%q) and "authorityPublicKey" of %s: %w`, path, anchor.Mesh, filepath.Join(directory, SettingsFile), err)
	}
	return signed, nil
}

// ReadSettings decodes the config.json in directory into settings, and validates them.
func ReadSettings(directory string, settings interface{ Validate() error }) error {
	path := filepath.Join(directory, SettingsFile)
	if err := jsonfile.Read(path, settings); err != nil {
		return err
	}
	if err := settings.Validate(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// CheckReplicas compares replicas, which is from the config.json in directory, with what
// the CA states in leaf as the initial size. A wrong group size would make a minority a majority.
func CheckReplicas(directory string, replicas int, leaf *x509.Certificate) error {
	layout, err := credentials.GetLayout(leaf)
	if certified := layout.CountInitialOwners(); err == nil && certified != 0 && certified != replicas {
		return fmt.Errorf(`%s: "replicas" is %d, but the certificate of %s states groups of %d`,
			filepath.Join(directory, SettingsFile), replicas, leaf.Subject.CommonName, certified)
	}
	return err
}

// FormatMeshURI returns the URI by which a certificate names the mesh of genesis.
func FormatMeshURI(genesis registry.Genesis) string {
	return credentials.FormatMeshURI(registry.NewState(genesis).Checkpoint().Head)
}
