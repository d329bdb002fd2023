#!/usr/bin/env python3
# Four disks return to a backup. node-4 keeps its newer disk, which has one flipped bit in a registry entry from before the backup.
# node-4 is killed during `restore`, after its order and before the first new entry, and starts again.
# Expected: node-4 becomes ready, and `restore` finishes or its rerun does. CONTROL=1 omits the flipped bit.
import contextlib, os, sys
sys.path.insert(0, f"{os.environ['HARNESS_DIRECTORY']}/leads")
from rollback_support import *
from evidence.delayed_mesh import DelayedMesh

NODES, DAMAGED_NODE = range(5), 4


def run_test(work_directory):
    mesh, signers, usd_signers = DelayedMesh(f"{work_directory}/mesh", use_proxy=True), create_signers("eur"), create_signers("usd")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    mesh.register_committee("usd", 1, usd_signers)
    time.sleep(0.5)
    mesh.create_snapshot(NODES, "backup")
    mesh.register_committee("gbp", 1, create_signers("gbp"))
    time.sleep(0.5)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.restore_snapshot(range(4), "backup")
    if not IS_CONTROL:
        with contextlib.suppress(RuntimeError):  # raised once neither the entry nor a Paxos value has the ID
            while True:
                flip_bit(mesh.get_data_directory(DAMAGED_NODE), usd_signers[0].id.encode())
    mesh.delay_seconds = 0.03
    mesh.start_nodes(NODES)
    if not wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in range(4)), 30):
        raise RuntimeError("setup: the group does not wait for a restore")
    restore = subprocess.Popen([QCMESH, "restore", "--all", "--timeout", "10s", "--directory", mesh.directory],
                               stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    if not any(line.startswith("Replaying") for line in restore.stderr):
        raise RuntimeError("setup: the restore did not reach its replay")
    mesh.stop_nodes([DAMAGED_NODE])
    time.sleep(3)
    mesh.start_nodes([DAMAGED_NODE])
    print("restore:", restore.stderr.read().strip()[-400:], "exit status", restore.wait())
    if restore.returncode != 0:
        mesh.stop_nodes([DAMAGED_NODE])
        mesh.start_nodes([DAMAGED_NODE])
        time.sleep(2)
        rerun = mesh.run_command("restore", "--all", "--timeout", "10s", must_succeed=False)
        print("rerun:", rerun.stderr.strip()[-400:], "exit status", rerun.returncode)
    if not mesh.wait_until_ready(NODES, 5):
        print(mesh.run_command("status", must_succeed=False).stdout)
        return f"node-{DAMAGED_NODE} is not ready: {mesh.get_status(DAMAGED_NODE).get('splitView')}"


run_scenario(run_test)
