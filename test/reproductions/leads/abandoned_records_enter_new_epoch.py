#!/usr/bin/env python3
# All machines and admin/ return to a backup; after `restore --all`, one node starts on its newer data/, which has one flipped bit. MODE=survivor keeps that disk in the restore.
# Expected: records of the lost epoch usd/1 do not appear in the new epoch eur/2. CONTROL=1 flips no bit.
# KEEP_JOURNAL=1 keeps the current admin/, whose journal gives the lost epoch its ID again.
from rollback_support import *

IS_SURVIVOR, DAMAGED_NODE, ROUNDS = os.environ.get("MODE") == "survivor", 9, range(1, 61)


def scenario(work_directory):
    mesh, nodes, signers, usd_signers = Mesh(f"{work_directory}/mesh", 10), range(10), create_signers("eur"), create_signers("usd")
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    save_machines(mesh, nodes, "backup")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin-backup")
    mesh.start_until_ready(nodes)
    mesh.register_committee("usd", 1, usd_signers)
    usd_rounds = {mesh.find_round("usd", 1, 1, first_round) for first_round in ROUNDS}
    for round_number in usd_rounds:
        mesh.require_verdict(DAMAGED_NODE, sign_certificate("usd", 1, round_number, "usd release", usd_signers[:7]), ACCEPT)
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
    mesh.register_committee("eur", 2, signers)
    rounds = sorted(usd_rounds & {mesh.find_round("eur", 2, 1, first_round) for first_round in ROUNDS})
    if not IS_SURVIVOR:
        mesh.require_verdict(5, sign_certificate("eur", 2, rounds[0], "eur release", signers[:7]), ACCEPT)
        mesh.stop_nodes([DAMAGED_NODE], signal.SIGTERM)
        mesh.restore_snapshot([DAMAGED_NODE], "newer")
        mesh.start_until_ready([DAMAGED_NODE])
    time.sleep(12)  # anti-entropy
    mesh.stop_nodes([DAMAGED_NODE], signal.SIGTERM)
    print("nodes that set their stores aside:", list_set_aside_nodes(mesh, nodes))

    violations, usd_digest = [], sign_certificate("usd", 1, 1, "usd release", [])["headDigest"]
    exposure = json.loads(mesh.run_command("evidence", "exposure", "--signer", signers[0].id, "--json", must_succeed=False).stdout)
    if row_count := sum(row["headDigest"] == usd_digest for row in exposure["releases"]):
        violations.append(f"exposure lists {row_count} usd releases under eur/2")
    for round_number, signer_count in zip(rounds, (7, 11, 7)):
        response = mesh.decide_certificate(5, sign_certificate("eur", 2, round_number, "eur release", signers[:signer_count]), 4)
        print(f"eur/2/{round_number} with {signer_count} honest signers: {describe_response(response)}")
        if response.get("verdict") != ACCEPT:
            violations.append(f"eur/2/{round_number} gets {response.get('verdict')} {response.get('reason')}")
    direct = mesh.run_command("verify", "-", "--timeout", "4s", must_succeed=False, input_text=json.dumps(sign_certificate("eur", 2, rounds[3], "eur release", signers)))
    print(f"verify eur/2/{rounds[3]} exits {direct.returncode}: {direct.stdout[:300]}{direct.stderr[:300]}")
    return "; ".join(violations)


run_with_both_anchor_settings(scenario)
