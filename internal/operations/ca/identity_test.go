package ca

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

const testHost = "127.0.0.1"

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func issueCredentials(ca *CA, name string) *credentials.Credentials {
	return requireValue(ca.NewCredentials(credentials.FromName(name), testHost))
}

// runHandshake returns the server's view of a handshake over listener.
func runHandshake(listener net.Listener, server, client *tls.Config) (tls.ConnectionState, error) {
	clientErr := make(chan error)
	go func() {
		connection, err := tls.Dial("tcp", listener.Addr().String(), client)
		if err == nil {
			defer connection.Close()
		}
		clientErr <- err
	}()
	connection := tls.Server(requireValue(listener.Accept()), server)
	defer connection.Close()
	err := errors.Join(connection.Handshake(), <-clientErr)
	return connection.ConnectionState(), err
}

func TestHandshake(t *testing.T) {
	listener := requireValue(net.Listen("tcp", testHost+":0"))
	defer listener.Close()
	ca, otherCA := requireValue(New()), requireValue(New())
	node, client := issueCredentials(ca, "node-0"), issueCredentials(ca, "bank-7")

	for name, role := range map[string]credentials.Role{"bank-7": credentials.RoleClient, "node-01": credentials.RoleClient, "node-1": credentials.RoleNode, "administrator/2": credentials.RoleAdministrator,
		"auditor/risk": credentials.RoleAuditor, "auditor": credentials.RoleClient} {
		state := requireValue(runHandshake(listener, node.ServerConfig(), issueCredentials(ca, name).ClientConfig()))
		if actual := requireValue(credentials.FromCertificate(state.PeerCertificates[0])); actual != (credentials.Identity{Role: role, Name: name}) {
			t.Errorf("identity is %v, expected %s %s", actual, role, name)
		}
	}

	anonymous, foreign := client.ClientConfig(), issueCredentials(otherCA, "bank-7").ClientConfig()
	anonymous.GetClientCertificate, foreign.RootCAs = nil, client.GetTrust().Pool
	for name, configs := range map[string][2]*tls.Config{
		"client without a certificate": {node.ServerConfig(), anonymous},
		"client of another mesh":       {node.ServerConfig(), foreign},
		"expired client":               {node.ServerConfig(), issueCredentials(ca.WithValidity(-time.Minute), "bank-7").ClientConfig()},
		"server of another mesh":       {issueCredentials(otherCA, "node-0").ServerConfig(), client.ClientConfig()},
		"server with the client role":  {client.ServerConfig(), client.ClientConfig()},
		"server for another host":      {requireValue(ca.NewCredentials(credentials.FromName("node-0"), "other")).ServerConfig(), client.ClientConfig()},
	} {
		if _, err := runHandshake(listener, configs[0], configs[1]); err == nil {
			t.Errorf("%s: handshake succeeded", name)
		}
	}
}

func TestRolesHaveDisjointNames(t *testing.T) {
	ca := requireValue(New())
	for _, subject := range []credentials.Identity{{Role: credentials.RoleClient, Name: "node-3"}, {Role: credentials.RoleClient, Name: "administrator"}, {Role: credentials.RoleNode, Name: "bank-7"}, {Role: credentials.RoleAdministrator, Name: "bank-7"}, {Role: credentials.RoleClient, Name: "a\nb"}, {Role: 0, Name: "a"}} {
		if _, err := ca.NewCredentials(subject); err == nil {
			t.Errorf("issued %v, expected an error", subject)
		}
	}
}

func TestCredentialsReloadOnlyUsableFiles(t *testing.T) {
	ca, directory := requireValue(New()), t.TempDir()
	if err := ca.WithValidity(-time.Minute).Issue(directory, credentials.FromName("node-0"), testHost); err != nil {
		t.Fatal(err)
	}
	tlsCredentials := requireValue(credentials.LoadCredentials(directory))
	expired := tlsCredentials.NotAfter()
	if _, err := requireValue(New()).Renew(directory); err == nil {
		t.Error("another CA renewed the certificate")
	}
	expected := requireValue(ca.Renew(directory)).NotAfter
	if actual := tlsCredentials.NotAfter(); !actual.Equal(expected) || !actual.After(expired) {
		t.Errorf("NotAfter is %v after a renewal, expected %v", actual, expected)
	}
	if err := os.Truncate(filepath.Join(directory, credentials.CertificateFile), 100); err != nil {
		t.Fatal(err)
	}
	if actual := tlsCredentials.NotAfter(); !actual.Equal(expected) {
		t.Errorf("NotAfter is %v with a partly copied file, expected %v", actual, expected)
	}
}
