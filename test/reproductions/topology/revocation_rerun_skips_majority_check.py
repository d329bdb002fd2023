#!/usr/bin/env python3
"""A revocation that no node has must not cost its group the majority without a confirmation.

`identity revoke node-8 --force` gets SIGINT before it has reached any node. Two other owners of group 1 then stop, which the group tolerates.
The command runs again without --yes and without a terminal; COMMAND names another one, such as "topology activate". Needs strace.
CONTROL=1 omits the interrupted run.
"""
from harness import *


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 12, 6), create_signers("bank")
    mesh.start_until_ready(range(12))
    mesh.register_committee("eur", 1, signers)
    certificate = sign_certificate("eur", 1, mesh.find_round("eur", 1, 1), "release", signers)
    arguments = ["identity", "revoke", "node-8", "--force"]
    if not os.environ.get("CONTROL"):
        injection = ["strace", "-f", "-o", "/dev/null", "-e", "trace=openat", "-e", "inject=openat:signal=INT:when=1", "-P", f"{mesh.directory}/admin/address-book.bin.lock"]
        result = subprocess.run([*injection, QCMESH, *arguments, "--directory", mesh.directory], stdin=subprocess.DEVNULL, text=True, capture_output=True)
        print(f"the interrupted command exited {result.returncode}: {result.stderr.strip()}")
    mesh.stop_nodes([10, 11])
    mesh.require_verdict(0, certificate, ACCEPT)
    if any(mesh.get_status(node).get("keyRevocations") for node in range(10)):
        raise RuntimeError("setup: a node has the revocation")
    result = mesh.run_command(*(os.environ.get("COMMAND", "").split() or arguments), input_text="", must_succeed=False)
    print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
    wait_until(lambda: 8 in mesh.get_exit_statuses(), 5)
    if (response := mesh.decide_certificate(0, certificate)).get("verdict") != ACCEPT:
        return f"expected a request for --yes, and a group that still decides; the command exited {result.returncode}, and a key of group 1 gets {describe_response(response)}"


run_scenario(run_test)
