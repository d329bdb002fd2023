// Liar stands for a compromised verifier. It serves a node's API address with the node's
// key, forwards each connection to the real node, and falsifies the votes and lookups.
package main

import (
	"crypto/tls"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

func main() {
	nodeDirectory := flag.String("node-directory", "", "directory with the node's key and certificate")
	clientDirectory := flag.String("client-directory", "", "identity for the connections to the real node")
	listenAddress := flag.String("listen", "", "the node's published API address")
	nodeAddress := flag.String("node", "", "the address on which the real node listens")
	mesh := flag.String("mesh", "", "name of the mesh")
	lies := flag.String("lies", "", "comma-separated names of lies, in addition to endorsing every certificate")
	flag.Parse()

	nodeCredentials, err := credentials.LoadCredentials(*nodeDirectory)
	exitOnError(err)
	clientCredentials, err := credentials.LoadCredentials(*clientDirectory)
	exitOnError(err)
	serverConfig := nodeCredentials.ServerConfig()
	serverConfig.NextProtos = []string{clientwire.VoteProtocol, clientwire.VerifyProtocol, "h2", "http/1.1"}
	listener, err := tls.Listen("tcp", *listenAddress, serverConfig)
	exitOnError(err)
	fmt.Println("listening")
	for {
		inbound, err := listener.Accept()
		exitOnError(err)
		forger := &forger{mesh: *mesh, endpoint: *listenAddress, lies: strings.Split(*lies, ",")}
		go func() {
			log.Print(forwardConnection(inbound.(*tls.Conn), *nodeAddress, clientCredentials.ClientConfig(), forger))
		}()
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// forwardConnection returns the error that has ended the connection.
func forwardConnection(inbound *tls.Conn, nodeAddress string, config *tls.Config, forger *forger) error {
	defer inbound.Close()
	if err := inbound.Handshake(); err != nil {
		return err
	}
	protocol := inbound.ConnectionState().NegotiatedProtocol
	if protocol != "" {
		config.NextProtos = []string{protocol}
	}
	config.ServerName, _, _ = net.SplitHostPort(inbound.LocalAddr().String())
	outbound, err := tls.Dial("tcp", nodeAddress, config)
	if err != nil {
		return err
	}
	defer outbound.Close()
	ended := make(chan error, 2)
	forward := func(output io.Writer, input io.Reader) {
		if protocol == clientwire.VoteProtocol {
			ended <- forwardFrames(output, input, forger)
			return
		}
		_, err := io.Copy(output, input)
		ended <- err
	}
	go forward(outbound, inbound)
	go forward(inbound, outbound)
	return <-ended
}

// forwardFrames copies frames, each of which follows its size as four little-endian bytes.
func forwardFrames(output io.Writer, input io.Reader, forger *forger) error {
	for {
		var size uint32
		if err := binary.Read(input, binary.LittleEndian, &size); err != nil {
			return err
		}
		frame := make([]byte, size)
		if _, err := io.ReadFull(input, frame); err != nil {
			return err
		}
		message, err := new(clientwire.Decoder).Decode(frame)
		if err != nil {
			return err
		}
		if err := forger.falsifyMessage(message); err != nil {
			return err
		}
		frame = clientwire.Append(new(codec.Coder), nil, message)
		if _, err := output.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(frame))), frame...)); err != nil {
			return err
		}
	}
}
