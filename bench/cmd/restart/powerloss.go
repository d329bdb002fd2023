package main

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
)

// checkPrivateNetwork keeps the firewall rules and the deletion of sockets from affecting other programs.
func checkPrivateNetwork() error {
	interfaces, err := net.Interfaces()
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(interfaces, func(i net.Interface) bool { return i.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp }); index >= 0 {
		return fmt.Errorf("--power-loss changes the firewall, and interface %s is up; expected a new network namespace, as from `unshare --net`", interfaces[index].Name)
	}
	return nil
}

// dropPackets drops the packets of the nodes from firstNode on, and of no others.
func (s *scenario) dropPackets(ctx context.Context, firstNode int) error {
	if !s.isPowerLoss {
		return nil
	}
	script := "add table inet restart\ndelete table inet restart\n"
	if firstNode < s.nodeCount {
		ports := fmt.Sprint(s.basePort+portsPerNode*firstNode, "-", s.basePort+portsPerNode*s.nodeCount-1)
		script += fmt.Sprintf("table inet restart {\nchain input {\ntype filter hook input priority 0\ntcp sport %s drop\ntcp dport %[1]s drop\n}\n}\n", ports)
	}
	command := exec.CommandContext(ctx, "nft", "-f", "-")
	command.Stdin = strings.NewReader(script)
	_, err := harness.CaptureOutput(command)
	return err
}

// deleteSockets deletes the sockets of the killed nodes, which the kernel would otherwise close properly after the outage.
func (s *scenario) deleteSockets(ctx context.Context) error {
	if !s.isPowerLoss {
		return nil
	}
	filter := fmt.Sprintf("sport >= :%d and sport < :%d", s.basePort, s.basePort+portsPerNode*s.nodeCount)
	_, err := harness.CaptureOutput(exec.CommandContext(ctx, "ss", "--kill", "--tcp", "--numeric", filter))
	return err
}
