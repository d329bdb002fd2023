#!/usr/bin/env python3
# After a finished restore, the group restarts. node-4 has one flipped bit in an old registry entry, and node-3 has a backup from before the restore.
# Those two start first. Expected: both stale disks are refilled with no command. CONTROL=1 omits the flipped bit.
import contextlib, os, sys
sys.path.insert(0, f"{os.environ['HARNESS_DIRECTORY']}/leads")
from rollback_support import *

NODES = range(5)


def run_test(work_directory):
    mesh, signers, usd_signers = Mesh(f"{work_directory}/mesh"), create_signers("eur"), create_signers("usd")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    mesh.register_committee("usd", 1, usd_signers)
    time.sleep(0.5)
    mesh.create_snapshot(NODES, "backup")
    mesh.register_committee("gbp", 1, create_signers("gbp"))
    time.sleep(0.5)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.create_snapshot([3], "abandoned")
    mesh.restore_snapshot(NODES, "backup")
    mesh.start_nodes(NODES)
    if not wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in NODES), 30):
        raise RuntimeError("setup: the group does not wait for a restore")
    mesh.run_command("restore", "--all")
    mesh.register_committee("eur", 2, signers)
    certificate = sign_certificate("eur", 2, 1, "first", signers[:7])
    mesh.require_verdict(0, certificate, ACCEPT)

    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.restore_snapshot([3], "abandoned")
    if not IS_CONTROL:
        with contextlib.suppress(RuntimeError):  # raised once neither the entry nor a Paxos value has the ID
            while True:
                flip_bit(mesh.get_data_directory(4), usd_signers[0].id.encode())
    mesh.start_nodes([3, 4])
    time.sleep(3)
    mesh.start_nodes([0, 1, 2])
    if not mesh.wait_until_ready(NODES, 10):
        mesh.stop_nodes(NODES, signal.SIGTERM)
        mesh.start_nodes(NODES)
    if not mesh.wait_until_ready(NODES, 10):
        print(mesh.run_command("status", must_succeed=False).stdout)
        response = mesh.verify_certificate(0, certificate)
        restore = mesh.run_command("restore", "--all", "--timeout", "3s", must_succeed=False)
        print("restore:", restore.stderr.strip().splitlines()[-1])
        mesh.stop_nodes([4], signal.SIGTERM)
        mesh.replace_data(4, None)
        mesh.start_nodes([4])
        print("ready once node-4's data is removed:", mesh.wait_until_ready(NODES, 20))
        return f"after another restart, an accepted certificate gets {describe_response(response)}"


run_scenario(run_test)
