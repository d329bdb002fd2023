#!/usr/bin/env python3
"""Follows "Restore from backup". The nodes in NEWER keep their machines and get a newer backup (or, with MODE=salvage, keep a
damaged disk). The others are on new machines with an older backup. `restore --all` must succeed and keep the newer backup's records.
CONTROL=1 omits the registry update between the backups."""
from storage.anchor_support import *

NODES, NEWER = range(int(os.environ.get("NODE_COUNT", 10))), [int(node) for node in os.environ.get("NEWER", "8").split(",")]


def run_restore(directory):
    mesh, signers = Mesh(f"{directory}/mesh", len(NODES)), create_signers("eur")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    shutil.copytree(f"{mesh.directory}/nodes", f"{directory}/images")
    mesh.start_until_ready(NODES)
    if not os.environ.get("CONTROL"):
        mesh.register_committee("usd", 1, create_signers("usd"))
    certificates = [sign_certificate("eur", 1, mesh.find_round("eur", 1, NEWER[0] // 5, 1 + 100 * index), "first", signers) for index in range(3)]
    for certificate in certificates:
        mesh.require_verdict(NEWER[0], certificate, ACCEPT)
    time.sleep(1.5)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    if os.environ.get("MODE") == "salvage":
        for node in NEWER:
            open(f"{mesh.get_data_directory(node)}/CORRUPT", "w").close()
    else:
        mesh.create_snapshot(NEWER, "newer")
        mesh.start_until_ready(NODES)
        time.sleep(0.5)
        mesh.stop_nodes(NODES, signal.SIGTERM)
        mesh.restore_snapshot(NEWER, "newer")
    for node in set(NODES) - set(NEWER):
        shutil.rmtree(f"{mesh.directory}/nodes/node-{node}")
        shutil.copytree(f"{directory}/images/node-{node}", f"{mesh.directory}/nodes/node-{node}")
    if os.environ.get("IS_LATE", "1") == "1":
        mesh.start_nodes(set(NODES) - set(NEWER))
        if min(NEWER) >= 5:
            wait_after_rollback(mesh, range(5))
        mesh.start_nodes(NEWER)
    else:
        mesh.start_nodes(NODES)
    time.sleep(6)
    print("ready", [bool(mesh.get_status(node).get("ready")) for node in NODES], "set aside", glob.glob("*/data/set-aside-*", root_dir=f"{mesh.directory}/nodes"))
    if os.environ.get("SECOND_DIGEST"):
        print("second digest:", describe_response(mesh.decide_certificate(1, sign_certificate("eur", 1, int(certificates[0]["round"]), "second", signers), 2)))
    result = mesh.run_command("restore", "--all", "--json", "--timeout", "12s", must_succeed=False)
    if result.returncode != 0:
        return f"restore exits with status {result.returncode}: {result.stderr.strip().splitlines()[-1]}"
    responses = [mesh.decide_certificate(1, certificate | {"signatures": certificate["signatures"][:1]}) for certificate in certificates]
    print(*map(describe_response, responses), sep="\n")
    lost_count = sum(not response.get("possiblyAcceptedDigests") for response in responses)
    return lost_count and f"{lost_count} of 3 acceptances on the newer backup are lost"


run_rollback_variants(run_restore)
