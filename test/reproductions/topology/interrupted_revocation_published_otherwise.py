#!/usr/bin/env python3
"""An interrupted `identity revoke NODE` must not invalidate the receipts from before its publication, whatever publishes it.

`identity revoke node-2 --force` gets SIGINT before it has reached any node. node-2 votes normally for 65 s more. PUBLISHER then has a chance
to publish the revocation: `restart` (of another node in the mesh directory), `restore` or `rotate`. The command then runs again. Needs strace.
CONTROL=1 omits the publisher, so the rerun publishes the revocation.
"""
from harness import *

PUBLISHER, NODES = os.environ.get("PUBLISHER", "restart"), range(6)


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 6, 6), create_signers("bank")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    arguments = ["identity", "revoke", "node-2", "--force"]
    injection = ["strace", "-f", "-o", "/dev/null", "-e", "trace=openat", "-e", "inject=openat:signal=INT:when=1", "-P", f"{mesh.directory}/admin/address-book.bin.lock"]
    result = subprocess.run([*injection, QCMESH, *arguments, "--directory", mesh.directory], stdin=subprocess.DEVNULL, text=True, capture_output=True)
    print(f"the interrupted command exited {result.returncode}: {result.stderr.strip()}")
    time.sleep(65)
    if any(mesh.get_status(node).get("keyRevocations") for node in NODES):
        raise RuntimeError("setup: a node has the revocation")
    paths = []
    for round_number in range(1, 31):
        request = {"certificate": sign_certificate("eur", 1, round_number, "release", signers), "includeReceipt": True}
        if (response := mesh.call_method(round_number % 6, "Verify", request)).get("verdict") == ACCEPT:
            paths.append(f"{work_directory}/receipt-{round_number}.json")
            with open(paths[-1], "w") as file:
                json.dump(response["receipt"], file)
    if len(paths) < 10:
        raise RuntimeError(f"setup: {len(paths)} of 30 certificates were accepted")

    if os.environ.get("CONTROL"):
        pass
    elif PUBLISHER == "restart":
        mesh.stop_nodes([5], signal.SIGTERM)
        mesh.start_until_ready([5])
        wait_until(lambda: mesh.get_status(0).get("keyRevocations"), 15)
    else:
        command = ["restore", "--all"] if PUBLISHER == "restore" else ["authority", "rotate", "--recovery-key", f"{mesh.directory}/recovery-key.pem"]
        result = mesh.run_command(*command, "--timeout", "10s", must_succeed=False)
        print(f"{command[0]} exited {result.returncode}: {result.stderr.strip()[-300:]}")
    mesh.run_command(*arguments)
    results = [mesh.run_command("receipt", "verify", path, "--ca", f"{mesh.directory}/client/ca.pem", must_succeed=False) for path in paths]
    if failures := [result for result in results if result.returncode != 0]:
        print((failures[0].stdout + failures[0].stderr).strip())
        return f"expected every receipt from before the publication to be valid; `receipt verify` rejects {len(failures)} of {len(paths)}"


run_scenario(run_test)
