#!/usr/bin/env python3
# All machines and admin/ return to a backup from before a since-pruned epoch. One newer data/, with one flipped bit, takes part in `restore --all` (MODE=later: starts after it).
# Expected: with that node ready and only one disk ever damaged, a key of the new epoch accepts one digest. CONTROL=1 flips no bit.
# KEEP_JOURNAL=1 keeps the current admin/, whose journal gives the lost epoch its ID again.
from rollback_support import *

IS_SURVIVOR, DAMAGED_NODE = os.environ.get("MODE") != "later", 9


def scenario(work_directory):
    mesh, nodes, signers, usd_signers = Mesh(f"{work_directory}/mesh", 10, use_proxy=True), range(10), create_signers("eur"), create_signers("usd")
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    save_machines(mesh, nodes, "backup")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin-backup")
    mesh.start_until_ready(nodes)
    mesh.register_committee("usd", 1, usd_signers)
    mesh.require_verdict(DAMAGED_NODE, sign_certificate("usd", 1, 1, "usd release", usd_signers[:7]), ACCEPT)
    mesh.apply_registry([{kind: {"committee": "usd", "epoch": 1}} for kind in ("seal", "prune")])
    time.sleep(2)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    mesh.create_snapshot([DAMAGED_NODE], "newer")
    if not IS_CONTROL:
        flip_bit(f"{mesh.directory}/newer-{DAMAGED_NODE}", usd_signers[0].id.encode())

    roll_back_machines(mesh, nodes, "backup")
    if not os.environ.get("KEEP_JOURNAL"):
        replace_tree(f"{work_directory}/admin-backup", f"{mesh.directory}/admin")
    if IS_SURVIVOR:
        mesh.restore_snapshot([DAMAGED_NODE], "newer")
    mesh.start_nodes(nodes)
    wait_until(lambda: all("nodeId" in mesh.get_status(node) for node in nodes), 30)
    mesh.run_command("restore", "--all", *list_confirmation_flags(mesh))
    mesh.register_committee("eur", 100, signers)
    if not IS_SURVIVOR:
        mesh.stop_nodes([DAMAGED_NODE], signal.SIGTERM)
        mesh.restore_snapshot([DAMAGED_NODE], "newer")
        mesh.start_until_ready([DAMAGED_NODE])
    time.sleep(2)
    print(mesh.run_command("status").stdout)

    round_number = mesh.find_round("eur", 100, 1)
    mesh.isolate_nodes([7, 8])
    mesh.require_verdict(5, sign_certificate("eur", 100, round_number, "first", signers[:7]), ACCEPT)
    time.sleep(1)
    mesh.isolate_nodes([5, 6])
    second = mesh.decide_certificate(7, sign_certificate("eur", 100, round_number, "second", signers[:7]), 15)
    print("second digest:", describe_response(second))
    if second.get("verdict") == ACCEPT:
        return f"two digests were accepted for eur/100/{round_number}: the salvaged store applies the lost epoch's prune to the new epoch with the same ID"


run_with_both_anchor_settings(scenario)
