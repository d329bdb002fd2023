package chaos

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"

	"golang.org/x/net/dns/dnsmessage"
)

// meshHost is the host of every node in the address book. Each machine resolves
// it to a loopback address of its own, at which only its proxies listen. A proxy
// therefore knows where a connection comes from, although all machines share the
// address book that the administrator's commands sign.
const meshHost = "mesh.chaos.test"

// The addresses of meshHost for the load's clients, and for the administrator's
// commands, which no partition affects.
var (
	clientProxyAddress = netip.AddrFrom4([4]byte{127, 77, 0, 1})
	adminProxyAddress  = netip.AddrFrom4([4]byte{127, 77, 0, 2})
)

func getProxyAddress(machineIndex int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 77, 1, byte(1 + machineIndex)})
}

// UseClientProxies makes this process reach the mesh of a chaos run as a client.
// It replaces net.DefaultResolver, so call it before any other use of the network.
func UseClientProxies() { net.DefaultResolver = newFixedResolver(clientProxyAddress) }

// UseAdminProxies is UseClientProxies for an administrator's command.
func UseAdminProxies() { net.DefaultResolver = newFixedResolver(adminProxyAddress) }

// newFixedResolver resolves every name to address, within the process.
func newFixedResolver(address netip.Addr) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		go func() {
			defer serverEnd.Close()
			_ = answerQuery(serverEnd, address) // The resolver reports the closed pipe.
		}()
		return clientEnd, nil
	}}
}

// answerQuery serves one DNS query in the framing of TCP.
func answerQuery(stream io.ReadWriter, address netip.Addr) error {
	var length uint16
	if err := binary.Read(stream, binary.BigEndian, &length); err != nil {
		return err
	}
	packed := make([]byte, length)
	if _, err := io.ReadFull(stream, packed); err != nil {
		return err
	}
	var message dnsmessage.Message
	if err := message.Unpack(packed); err != nil {
		return err
	}
	message.Response, message.Authoritative = true, true
	for _, question := range message.Questions {
		if question.Type == dnsmessage.TypeA {
			header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
			message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: address.As4()}})
		}
	}
	packed, err := message.Pack()
	if err != nil {
		return err
	}
	_, err = stream.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packed))), packed...))
	return err
}
