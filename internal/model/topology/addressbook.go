package topology

import "github.com/wilhaven/qcmesh/internal/base/codec"

// Address says where a node listens. Each endpoint has the form host:port.
type Address struct {
	API     string `json:"api"`
	Peer    string `json:"peer"`
	Metrics string `json:"metrics"`
	Site    string `json:"site,omitempty"`
}

// AddressBook lists every node's address, indexed by NodeID. The highest
// version that the authority signed wins. It lives outside the registry log so
// that a registry owner can be replaced while its group is down.
type AddressBook struct {
	Version uint64    `json:"version"`
	Nodes   []Address `json:"nodes"`
}

// SigningDomain implements authority.Document.
func (*AddressBook) SigningDomain() string { return "qcmesh/address-book/v1" }

// Code implements codec.Value.
func (b *AddressBook) Code(c *codec.Coder) {
	codec.Uint(c, &b.Version)
	codec.Slice(c, &b.Nodes, func(address *Address, c *codec.Coder) {
		c.String(&address.API)
		c.String(&address.Peer)
		c.String(&address.Metrics)
		c.String(&address.Site)
	})
}
