// Package meshdirectory creates, reads and changes mesh directories. Package config
// defines a node's files, and package supervisor runs the nodes.
//
//	nodes/node-0/       config.json, address-book.bin, ca.pem, cert.pem, key.pem
//	nodes/node-0/data/  the store
//	nodes/node-0/anchor/  the journal and received-updates/, unless anchorDirectory is set
//	anchors/node-0/     the same, in a mesh without a hosts file
//	client/             config.json, ca.pem, cert.pem, key.pem
//	admin/              config.json, address-book.bin, ca.pem, cert.pem, key.pem,
//	                    ca-key.pem, authority-key.pem, journal/, issued/
//	recovery-key.pem    the first recovery key, until the operator moves or replaces it
//	logs/node-0.log     output of a supervised node
//
// address-book.bin is an authority-signed topology.AddressBook.
package meshdirectory

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

const authorityKeyFile = "authority-key.pem"

// GetAdminDirectory returns the directory of the CA and authority keys.
func GetAdminDirectory(meshDirectory string) string { return filepath.Join(meshDirectory, "admin") }

// GetClientDirectory returns the directory of the default client identity.
func GetClientDirectory(meshDirectory string) string { return filepath.Join(meshDirectory, "client") }

// clientSettings is a client directory's config.json.
type clientSettings struct {
	// Endpoints lists the API addresses in node order.
	Endpoints []string `json:"endpoints"`
	// Replicas is the initial group size.
	Replicas int `json:"replicas"`
	// Genesis is for an auditor or an administrator. Every role has it, so that one file serves all identities.
	Genesis *genesisSettings `json:"genesis,omitempty"`
}

// ListNodes returns, in order, the nodes that have a directory in meshDirectory and
// are not retired. If hostName is not empty, it returns only those on that host.
func ListNodes(meshDirectory, hostName string) ([]topology.NodeID, error) {
	entries, err := os.ReadDir(config.GetNodesDirectory(meshDirectory))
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
			node, err := config.Load(meshDirectory, id)
			if err != nil {
				return nil, err
			}
			if !GetHost(*node.AddressBook.Find(id)).isSameMachine(Host{Name: hostName}) {
				continue
			}
		}
		ids = append(ids, id)
	}
	if len(ids) == 0 {
		return nil, fmt.Errorf("%s has no node for host %q, other than retired ones", config.GetNodesDirectory(meshDirectory), hostName)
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

func writeSettings(directory string, settings any) error {
	content, err := json.MarshalIndent(settings, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, config.SettingsFile), append(content, '\n'), 0o600)
}
