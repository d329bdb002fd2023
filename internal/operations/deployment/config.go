// Package deployment creates and reads mesh directories, and runs their nodes
// as child processes.
//
//	nodes/node-0/       config.json, address-book.bin, ca.pem, cert.pem, key.pem
//	nodes/node-0/data/  the store
//	nodes/node-0/anchor.bin  the store's progress, which reveals a rollback of data/
//	client/             config.json, ca.pem, cert.pem, key.pem
//	admin/              config.json, address-book.bin, ca.pem, cert.pem, key.pem,
//	                    ca-key.pem, authority-key.pem, journal/, issued/
//	logs/node-0.log     output of a supervised node
//
// address-book.bin is an authority-signed topology.AddressBook.
package deployment

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/textfile"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/identity"
)

const (
	configFormatVersion = 1
	fingerprintKeyBytes = 16

	configFile       = "config.json"
	addressBookFile  = "address-book.bin"
	authorityKeyFile = "authority-key.pem"
)

// GetAdminDirectory returns the directory of the CA and authority keys.
func GetAdminDirectory(meshDirectory string) string { return filepath.Join(meshDirectory, "admin") }

// GetClientDirectory returns the directory of the default client identity.
func GetClientDirectory(meshDirectory string) string { return filepath.Join(meshDirectory, "client") }

func getNodesDirectory(meshDirectory string) string { return filepath.Join(meshDirectory, "nodes") }

// GetNodeDirectory returns the only directory that a node reads.
func GetNodeDirectory(meshDirectory string, id topology.NodeID) string {
	return filepath.Join(getNodesDirectory(meshDirectory), id.String())
}

// GetDataDirectory returns the directory of a node's mutable state.
func GetDataDirectory(meshDirectory string, id topology.NodeID) string {
	return filepath.Join(GetNodeDirectory(meshDirectory, id), "data")
}

// GetLogPath returns the file to which a supervised node's output is appended.
func GetLogPath(meshDirectory string, id topology.NodeID) string {
	return filepath.Join(meshDirectory, "logs", id.String()+".log")
}

// meshSettings is admin/config.json, and the part of a node's config.json that
// is the same on all nodes. It never changes after Init.
type meshSettings struct {
	FormatVersion      int    `json:"formatVersion"`
	Mesh               string `json:"mesh"`
	AuthorityPublicKey []byte `json:"authorityPublicKey"`
	Replicas           int    `json:"replicas"`
	InitialGroupCount  int    `json:"initialGroupCount"`
	BasePort           int    `json:"basePort"`
	FingerprintKey     []byte `json:"fingerprintKey"`
}

func (s *meshSettings) validate() error {
	switch {
	case s.FormatVersion != configFormatVersion:
		return fmt.Errorf("formatVersion is %d, expected %d", s.FormatVersion, configFormatVersion)
	case len(s.AuthorityPublicKey) != len(certificate.PublicKey{}):
		return fmt.Errorf("authorityPublicKey has %d bytes, expected %d", len(s.AuthorityPublicKey), len(certificate.PublicKey{}))
	case len(s.FingerprintKey) != fingerprintKeyBytes:
		return fmt.Errorf("fingerprintKey has %d bytes, expected %d", len(s.FingerprintKey), fingerprintKeyBytes)
	}
	if err := validateNodeCount(s.InitialGroupCount*s.Replicas, s.Replicas); err != nil {
		return err
	}
	return certificate.ValidateName("mesh", s.Mesh)
}

func (s *meshSettings) getGenesis() registry.Genesis {
	anchor := authority.Anchor{Mesh: s.Mesh, PublicKey: certificate.PublicKey(s.AuthorityPublicKey)}
	return registry.Genesis{Anchor: anchor, Replicas: s.Replicas, GroupCount: s.InitialGroupCount}
}

type nodeSettings struct {
	meshSettings
	// Node is empty in a directory that the first release wrote.
	Node   string           `json:"node,omitempty"`
	Listen topology.Address `json:"listen"`
	// AnchorPath, if relative, starts at the node's directory.
	AnchorPath string `json:"anchorPath,omitempty"`
}

// findOwner returns the node for which the settings were written, or "" if that is unknown.
func (s *nodeSettings) findOwner(addresses []topology.Address) string {
	index := slices.IndexFunc(addresses, func(address topology.Address) bool { return address.API == s.Listen.API })
	if s.Node != "" || index < 0 {
		return s.Node
	}
	return topology.NodeID(index).String()
}

// clientSettings is a client directory's config.json.
type clientSettings struct {
	// Endpoints lists the API addresses in node order.
	Endpoints []string `json:"endpoints"`
	Replicas  int      `json:"replicas"`
	// Genesis is present for an auditor or an administrator.
	Genesis *genesisSettings `json:"genesis,omitempty"`
}

// NodeConfig is everything that one verifier needs to run.
type NodeConfig struct {
	ID                topology.NodeID
	Genesis           registry.Genesis
	AddressBook       topology.AddressBook
	SignedAddressBook authority.Signed
	// Listen holds the bind addresses.
	Listen   topology.Address
	BasePort int
	// FingerprintKey is random, and the same on all nodes.
	FingerprintKey [fingerprintKeyBytes]byte
	DataDirectory  string
	// AnchorPath is empty for the default; see GetAnchorPath.
	AnchorPath  string
	Credentials *identity.Credentials
}

// LoadNodeConfig reads the directory of node id, and nothing else.
func LoadNodeConfig(meshDirectory string, id topology.NodeID) (*NodeConfig, error) {
	config, err := readNodeDirectory(meshDirectory, id)
	if err != nil && isPresent(GetNodeDirectory(meshDirectory, id)) {
		err = fmt.Errorf("%w; correct that file, copy it from nodes/%s on the administrator's machine, or run `qcmesh topology replace %[2]s`", err, id)
	}
	return config, err
}

func readNodeDirectory(meshDirectory string, id topology.NodeID) (*NodeConfig, error) {
	directory := GetNodeDirectory(meshDirectory, id)
	var settings nodeSettings
	err := readSettings(directory, &settings)
	if err != nil {
		return nil, err
	}
	config := &NodeConfig{
		ID:             id,
		Genesis:        settings.getGenesis(),
		Listen:         settings.Listen,
		BasePort:       settings.BasePort,
		FingerprintKey: [fingerprintKeyBytes]byte(settings.FingerprintKey),
		DataDirectory:  GetDataDirectory(meshDirectory, id),
	}
	if config.AnchorPath, err = resolveAnchorPath(directory, config.DataDirectory, settings.AnchorPath); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(directory, configFile), err)
	}
	if config.SignedAddressBook, err = readAddressBook(directory, config.Genesis.Anchor, &config.AddressBook); err != nil {
		return nil, err
	}
	if err := config.loadReceivedAddressBook(); err != nil {
		return nil, err
	}
	if config.Credentials, err = identity.LoadCredentials(directory); err != nil {
		return nil, err
	}
	config.Credentials.RequireMesh(formatMeshURI(config.Genesis))
	if name := config.Credentials.Identity().Name; name != id.String() {
		return nil, fmt.Errorf("%s holds the identity %q, expected %q", directory, name, id)
	}
	nodes := config.AddressBook.Nodes
	if int(id) >= len(nodes) {
		return nil, fmt.Errorf("the address book in %s has %d nodes, which excludes %s", directory, len(nodes), id)
	}
	if owner := settings.findOwner(nodes); owner != "" && owner != id.String() {
		return nil, fmt.Errorf("%s is the configuration of %s, expected that of %s", filepath.Join(directory, configFile), owner, id)
	}
	return config, nil
}

// ListNodes returns, in order, the nodes that have a directory in meshDirectory and
// are not retired. If hostName is not empty, it returns only those on that host.
func ListNodes(meshDirectory, hostName string) ([]topology.NodeID, error) {
	entries, err := os.ReadDir(getNodesDirectory(meshDirectory))
	if err != nil {
		return nil, err
	}
	var ids []topology.NodeID
	for _, entry := range entries {
		id, err := topology.ParseNodeID(entry.Name())
		if err != nil {
			continue // for example, an operator's backup copy
		}
		if isRetiredLocally(meshDirectory, id) {
			continue
		}
		if hostName != "" {
			config, err := LoadNodeConfig(meshDirectory, id)
			if err != nil {
				return nil, err
			}
			if GetHost(config.AddressBook.Nodes[id]).Name != hostName {
				continue
			}
		}
		ids = append(ids, id)
	}
	if len(ids) == 0 {
		return nil, fmt.Errorf("%s has no node for host %q, other than retired ones", getNodesDirectory(meshDirectory), hostName)
	}
	slices.Sort(ids)
	return ids, nil
}

// getListenAddress binds a loopback node to its own address. Any other node
// binds all interfaces, because its host name may resolve to a NAT address, or
// on the host itself to a loopback address.
func getListenAddress(address topology.Address) topology.Address {
	listen := topology.Address{API: address.API, Peer: address.Peer, Metrics: address.Metrics}
	if !GetHost(address).isLoopback() {
		for _, endpoint := range []*string{&listen.API, &listen.Peer, &listen.Metrics} {
			_, port, _ := net.SplitHostPort(*endpoint)
			*endpoint = ":" + port
		}
	}
	return listen
}

func readAddressBook(directory string, anchor authority.Anchor, book *topology.AddressBook) (authority.Signed, error) {
	path := filepath.Join(directory, addressBookFile)
	signed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := anchor.Open(signed, book); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return signed, nil
}

func readSettings(directory string, settings interface{ validate() error }) error {
	path := filepath.Join(directory, configFile)
	content, err := textfile.Read(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err = decoder.Decode(settings); err == nil {
		err = settings.validate()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeSettings(directory string, settings any) error {
	content, err := json.MarshalIndent(settings, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, configFile), append(content, '\n'), 0o600)
}
