// Package credentials loads the X.509 certificates with which clients,
// nodes, administrators and auditors authenticate over TLS 1.3.
//
// A certificate's subject holds the name as its common name and the role as its
// organizational unit. That of a replacement node has the key generation as its
// serial number attribute. Keys are ECDSA P-256; journal/decisions/tls-key-type.md says why.
package credentials

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Role determines which methods an identity may call. The zero value is no role.
type Role uint8

// The roles of a mesh.
const (
	RoleClient Role = iota + 1
	RoleNode
	RoleAdministrator
	RoleAuditor
)

var roleNames = []string{"client", "node", "administrator", "auditor"}

func (r Role) String() string {
	if r == 0 || int(r) > len(roleNames) {
		return fmt.Sprintf("unknown(%d)", uint8(r))
	}
	return roleNames[r-1]
}

// ListKeyUsages returns the extended key usages that the role needs. A node also dials its peers.
func (r Role) ListKeyUsages() []x509.ExtKeyUsage {
	if r == RoleNode {
		return []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	}
	return []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
}

// ParseRole is the inverse of Role.String.
func ParseRole(text string) (Role, error) {
	index := slices.Index(roleNames, text)
	if index < 0 {
		return 0, fmt.Errorf("role %q is invalid, expected one of %s", text, strings.Join(roleNames, ", "))
	}
	return Role(index + 1), nil
}

// Identity is the subject of a certificate.
type Identity struct {
	Role Role
	Name string
	// KeyGeneration is 0 unless the identity is a replacement node.
	KeyGeneration topology.KeyGeneration
}

// FromName returns the only identity that may have name. A revocation lists
// names, so the roles have disjoint ones: node-N for nodes, administrator and
// administrator/NAME for administrators, auditor/NAME for auditors, and all others for clients.
func FromName(name string) Identity {
	if _, err := topology.ParseNodeID(name); err == nil {
		return Identity{Role: RoleNode, Name: name}
	}
	if prefix, _, _ := strings.Cut(name, "/"); prefix == RoleAdministrator.String() {
		return Identity{Role: RoleAdministrator, Name: name}
	}
	if strings.HasPrefix(name, RoleAuditor.String()+"/") {
		return Identity{Role: RoleAuditor, Name: name}
	}
	return Identity{Role: RoleClient, Name: name}
}

// Validate checks that the name is well formed and belongs to the role.
func (i Identity) Validate() error {
	if err := certificate.ValidateName("identity name", i.Name); err != nil {
		return err
	}
	// The first release had no auditors, and issued such names to clients, which stay clients.
	expected := FromName(i.Name).Role
	if i.Role != expected && (i.Role != RoleClient || expected != RoleAuditor) {
		return fmt.Errorf("identity name %q has role %s, expected %s", i.Name, i.Role, expected)
	}
	return nil
}

// BuildSubject is the inverse of FromCertificate.
func (i Identity) BuildSubject() pkix.Name {
	name := pkix.Name{CommonName: i.Name, OrganizationalUnit: []string{i.Role.String()}}
	if i.KeyGeneration != 0 {
		name.SerialNumber = strconv.FormatUint(uint64(i.KeyGeneration), 10)
	}
	return name
}

// FromCertificate returns the subject of leaf, which the caller has verified.
func FromCertificate(leaf *x509.Certificate) (Identity, error) {
	role, err := ParseRole(strings.Join(leaf.Subject.OrganizationalUnit, ","))
	if err != nil {
		return Identity{}, fmt.Errorf("certificate %q: %w", leaf.Subject.CommonName, err)
	}
	subject := Identity{Role: role, Name: leaf.Subject.CommonName}
	if text := leaf.Subject.SerialNumber; text != "" && role == RoleNode {
		generation, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return Identity{}, fmt.Errorf("certificate %q: key generation: %w", subject.Name, err)
		}
		subject.KeyGeneration = topology.KeyGeneration(generation)
	}
	if err := subject.Validate(); err != nil {
		return Identity{}, err
	}
	return subject, nil
}
