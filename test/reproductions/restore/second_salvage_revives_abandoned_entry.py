#!/usr/bin/env python3
# node-4 has a flipped bit in registry entry 1 when four other disks return to a backup with two entries. `restore` succeeds, and writes a new entry 2.
# Later one bit of that new entry flips at node-4, while all other disks are intact.
# Expected: node-4 is refilled with no command. CONTROL=1 flips a bit of the new entry 3 instead, which has no abandoned version.
import os, re, sys
sys.path.insert(0, f"{os.environ['HARNESS_DIRECTORY']}/leads")
from rollback_support import *

NODES, DAMAGED_NODE = range(5), 4
REGISTRY_LOG_SPACE, RECORD_HEADER_SIZE = 0xFFFFFFFB, 32


def damage_entry(mesh, entry_index):
    """Flips one bit in the value of the last stored version of an entry."""
    pattern = b"(?s)[\xd0-\xd3]..." + re.escape(struct.pack("<IQ", REGISTRY_LOG_SPACE, entry_index))
    for path in sorted(glob.glob(f"{mesh.get_data_directory(DAMAGED_NODE)}/*.log"), reverse=True):
        with open(path, "r+b") as file:
            data = file.read()
            if offsets := [match.start() + RECORD_HEADER_SIZE + 5 for match in re.finditer(pattern, data)]:
                return os.pwrite(file.fileno(), bytes([data[offsets[-1]] ^ 1]), offsets[-1])
    raise RuntimeError(f"setup: no segment has entry {entry_index}")


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    mesh.register_committee("usd", 1, create_signers("usd"))
    time.sleep(0.5)
    mesh.create_snapshot(NODES, "backup")
    mesh.register_committee("gbp", 1, create_signers("gbp"))
    time.sleep(0.5)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.restore_snapshot(range(4), "backup")
    damage_entry(mesh, 1)
    mesh.start_nodes(NODES)
    if not wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in NODES), 30):
        raise RuntimeError("setup: the group does not wait for a restore")
    mesh.run_command("restore", "--all")
    mesh.register_committee("eur", 2, signers)
    mesh.require_verdict(DAMAGED_NODE, sign_certificate("eur", 2, 1, "first", signers[:7]), ACCEPT)

    mesh.stop_nodes([DAMAGED_NODE], signal.SIGTERM)
    damage_entry(mesh, 3 if IS_CONTROL else 2)
    for _ in range(2):
        mesh.stop_nodes([DAMAGED_NODE], signal.SIGTERM)
        mesh.start_nodes([DAMAGED_NODE])
        if mesh.wait_until_ready(NODES, 8):
            return None
    return f"node-{DAMAGED_NODE} waits for {mesh.get_status(DAMAGED_NODE).get('waitingFor')}"


run_scenario(run_test)
