#!/usr/bin/env python3
"""Follows "Restore from backup" in a mesh that was restored once before. The nodes in KEPT get the backup of their data/ (or, with
MODE=salvage, keep a damaged disk). The others lose their machines and start empty. CONTROL=1 omits the earlier restore."""
from harness import *

NODES, KEPT = range(int(os.environ.get("NODE_COUNT", 5))), [int(node) for node in os.environ.get("KEPT", "0,1").split(",")]


def run_restore(directory):
    mesh, signers = Mesh(f"{directory}/mesh", len(NODES)), create_signers("eur")
    shutil.copytree(f"{mesh.directory}/nodes", f"{directory}/installed")
    mesh.start_until_ready(NODES)
    if not os.environ.get("CONTROL"):
        mesh.run_command("restore", "--all", "--json")
    mesh.register_committee("eur", 1, signers)
    certificate = sign_certificate("eur", 1, mesh.find_round("eur", 1, KEPT[0] // 5), "first", signers)
    for node in KEPT:
        mesh.require_verdict(node, certificate, ACCEPT)
    time.sleep(1)
    if os.environ.get("MODE") == "salvage":
        mesh.stop_nodes(NODES)
        for node in KEPT:
            open(f"{mesh.get_data_directory(node)}/CORRUPT", "w").close()
    else:
        mesh.create_snapshot(KEPT, "backup")
        mesh.register_committee("usd", 1, create_signers("usd"))
        time.sleep(0.5)
        mesh.stop_nodes(NODES)
        mesh.restore_snapshot(KEPT, "backup")
    for node in set(NODES) - set(KEPT):
        shutil.rmtree(f"{mesh.directory}/nodes/node-{node}")
        shutil.copytree(f"{directory}/installed/node-{node}", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_nodes(NODES)
    time.sleep(4)
    print(mesh.run_command("status", must_succeed=False).stdout)
    result = mesh.run_command("restore", "--all", "--json", "--timeout", os.environ.get("TIMEOUT", "10s"), must_succeed=False)
    if result.returncode != 0:
        return f"restore exits with status {result.returncode}: {result.stderr.strip().splitlines()[-1]}"
    response = mesh.decide_certificate(1, certificate | {"signatures": certificate["signatures"][:1]})
    return not response.get("possiblyAcceptedDigests") and f"the backup's acceptance is lost: {describe_response(response)}"


run_with_both_anchor_settings(run_restore)
