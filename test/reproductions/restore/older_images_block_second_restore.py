#!/usr/bin/env python3
"""Follows "Restore from backup" in a mesh that was restored once before. Two nodes get a backup from after that restore.
The other machines return to images from before it. CONTROL=1 omits the earlier restore."""
from harness import *

NODES, KEPT = range(5), [0, 1]


def run_restore(directory):
    mesh = Mesh(f"{directory}/mesh", len(NODES))
    mesh.start_until_ready(NODES)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    shutil.copytree(f"{mesh.directory}/nodes", f"{directory}/images")
    mesh.start_until_ready(NODES)
    if not os.environ.get("CONTROL"):
        mesh.run_command("restore", "--all", "--json")
    mesh.register_committee("eur", 1, create_signers("eur"))
    time.sleep(1)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.create_snapshot(KEPT, "backup")
    mesh.start_until_ready(NODES)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.restore_snapshot(KEPT, "backup")
    for node in set(NODES) - set(KEPT):
        shutil.rmtree(f"{mesh.directory}/nodes/node-{node}")
        shutil.copytree(f"{directory}/images/node-{node}", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_nodes(NODES)
    time.sleep(4)
    result = mesh.run_command("restore", "--all", "--json", "--timeout", "10s", must_succeed=False)
    return result.returncode != 0 and f"restore exits with status {result.returncode}: {result.stderr.strip().splitlines()[-1]}"


run_with_both_anchor_settings(run_restore)
