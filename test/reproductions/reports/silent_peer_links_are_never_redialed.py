#!/usr/bin/env python3
# TCP proxies in front of the peer ports stop forwarding on their open connections, but keep them open, and serve new connections normally.
# Expected: the nodes replace the silent links, and a JSON Verify is accepted within WAIT_SECONDS (60). CONTROL=1 closes the connections instead.
import os, socket, time
from harness import *

WAIT_SECONDS = int(os.environ.get("WAIT_SECONDS", 60))


class StallingMesh(Mesh):
    stalled_links = frozenset()

    def copy_bytes(self, link, source, destination):
        try:
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                while link in self.stalled_links:  # Like a proxy whose write to the other side blocks.
                    time.sleep(1)
                destination.sendall(data)
        except OSError:
            pass
        self.shut_down_sockets(link[2:])


def scenario(work_directory):
    mesh, signers = StallingMesh(f"{work_directory}/mesh", use_proxy=True), create_signers("bank")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    for node in range(5):
        mesh.require_verdict(node, sign_certificate("eur", 1, node, "A", signers[:7]), ACCEPT)
    if os.environ.get("CONTROL"):
        for link in list(mesh.links):
            mesh.shut_down_sockets(link[2:])
    else:
        mesh.stalled_links = frozenset(mesh.links)
    start = time.monotonic()
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, 10, "A", signers[:7]), WAIT_SECONDS)
    print(f"after {time.monotonic() - start:.1f} s: {describe_response(response)}; new peer connections: {len(mesh.links - mesh.stalled_links)}; "
          f"ready: {[mesh.get_status(node).get('ready') for node in range(5)]}; `status` exits {mesh.run_command('status', must_succeed=False).returncode}")
    if response.get("verdict") != ACCEPT:
        return f"no acceptance for {WAIT_SECONDS} s, although new connections between all nodes work"


run_scenario(scenario)
