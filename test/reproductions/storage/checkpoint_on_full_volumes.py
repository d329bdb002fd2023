#!/usr/bin/env python3
# Each node's whole directory is on its own volume, with its undeclared anchor. Another file fills every volume before a checkpoint. Needs root.
# Expected: the nodes reopen their stores, and store a prune without `resume`. CONTROL=1 leaves the space free.
from open.scenario_support import *


def count_failed_stores(mesh):
    return sum("storage failed" in open(f"{mesh.directory}/node-{node}.log").read() for node in NODES)


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", is_declared=False), create_signers("eur")
    save_machines(mesh, NODES, "initial")
    volumes = [f"{mesh.directory}/nodes/node-{node}" for node in NODES]
    for node, volume in zip(NODES, volumes):
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", volume], check=True)
        shutil.copytree(f"{mesh.directory}/initial/node-{node}", volume, dirs_exist_ok=True)
    try:
        mesh.start_until_ready(NODES)
        mesh.register_committee("eur", 1, signers)
        for round_number in range(200):
            mesh.require_verdict(4, sign_certificate("eur", 1, round_number, "first", signers), ACCEPT)
        for volume in [] if IS_CONTROL else volumes:
            fill_volume(volume)
        require_condition(lambda: IS_CONTROL or count_failed_stores(mesh) == len(NODES), "a failed checkpoint on every node")
        result = mesh.apply_registry([{kind: {"committee": "eur", "epoch": 1, "throughRound": 200}} for kind in ("seal", "prune")], "--timeout", "30s", must_succeed=False)
        print(result.stderr[-500:], mesh.run_command("status", must_succeed=False).stdout)
        if result.returncode:
            return "the prune is not stored after the stores were reopened"
    finally:
        mesh.stop_nodes(NODES)
        for volume in volumes:
            subprocess.run(["umount", "--lazy", volume])


run_scenario(run_test)
