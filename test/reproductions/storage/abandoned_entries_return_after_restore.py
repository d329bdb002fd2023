#!/usr/bin/env python3
# Restores a mesh from four backups and one surviving disk, in which one bit of a registry entry is flipped. Later restarts that disk's node.
# Expected: the node recovers with the mesh's registry log. CONTROL=1 flips no bit.
# MODE=inject changes no registry fact while the node is down, and expects the mesh's log to stay as it is.
import glob, os, signal, struct, time
from harness import *

NODES, REGISTRY_LOG_SPACE = range(5), 0xFFFFFFFB


def get_log_size(mesh, node):
    return int(mesh.get_status(node)["checkpoint"]["size"])


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    mesh.start_until_ready(NODES)
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    time.sleep(0.5)
    backup_size = get_log_size(mesh, 0)
    mesh.create_snapshot(NODES, "backup")
    for round_number, signer in enumerate(signers):  # Each equivocation adds a proof and a marker to the registry log.
        for text in ("first", "second"):
            mesh.require_verdict(0, sign_certificate("eur", 1, round_number, text, [signer]), REFUSE)
        time.sleep(0.2)
    mesh.run_command("evidence", "export", "--output", f"{work_directory}/evidence.json")
    print(f"the log had {backup_size} entries at the backup, and has {get_log_size(mesh, 0)} now")

    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.restore_snapshot(NODES[1:], "backup")
    if os.environ.get("CONTROL") != "1":
        with open(glob.glob(f"{mesh.get_data_directory(0)}/*.log")[0], "r+b") as file:
            content = file.read()
            offset = content.index(struct.pack("<IQ", REGISTRY_LOG_SPACE, backup_size)) + 40
            os.pwrite(file.fileno(), bytes([content[offset] ^ 1]), offset)
    mesh.start_nodes(NODES)
    if not wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in NODES), 20):
        raise RuntimeError("setup: the group does not wait for a restore")
    mesh.run_command("restore", "--all", "--evidence", f"{work_directory}/evidence.json")
    restored_size = get_log_size(mesh, 1)
    print(f"restore exited 0, and the log has {restored_size} entries")

    mesh.stop_nodes([0], signal.SIGTERM)
    if os.environ.get("MODE") != "inject":
        mesh.register_committee("eur", 2, create_signers("new"))
    expected_size = get_log_size(mesh, 1)
    mesh.start_nodes([0])
    if not mesh.wait_until_ready([0], 15):
        return f"after a plain restart, node-0 waits for {mesh.get_status(0).get('waitingFor', '')[:110]}"
    time.sleep(2)
    if os.environ.get("MODE") == "inject" and get_log_size(mesh, 1) > expected_size + 1:
        return f"a plain restart of node-0 made the mesh's log grow from {expected_size} to {get_log_size(mesh, 1)} entries that Paxos never chose"


run_scenario(run_test)
