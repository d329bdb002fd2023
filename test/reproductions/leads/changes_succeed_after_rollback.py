#!/usr/bin/env python3
# Whole machines are rolled back, but one later disk of node-4 is kept. Before `restore --all`, the operator runs `authority rotate`, as after a break-in. The kept disk has the only copy of a proof.
# Expected (OPS-19, OPS-21): changes fail until `restore --all`, which then uses every surviving disk. CONTROL=1 omits the rotation.
from rollback_support import *

NODES = range(5)


def scenario(work_directory):
    mesh, signers, key_arguments = Mesh(f"{work_directory}/mesh"), create_signers("eur"), ("--recovery-key", f"{work_directory}/recovery.pem")
    mesh.start_until_ready(NODES)
    mesh.run_command("authority", "enroll", *key_arguments)
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    save_machines(mesh, NODES, "backup")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 2, signers)
    for text in "first", "second":
        mesh.require_verdict(0, sign_certificate("eur", 2, 1, text, signers[:1]), REFUSE)
    wait_until(lambda: mesh.get_status(4).get("storedEvidenceCount"), 5)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    save_machines(mesh, [4], "latest")
    roll_back_machines(mesh, NODES, "backup")
    start_after_rollback(mesh, NODES)
    print("registry apply exits with", mesh.register_committee("eur", 3, signers, "--timeout", "5s", must_succeed=False).returncode)
    if not IS_CONTROL:
        rotation = mesh.run_command("authority", "rotate", *key_arguments, "--timeout", "5s", must_succeed=False)
        print("authority rotate exits with", rotation.returncode, rotation.stderr.strip())
    mesh.stop_nodes(NODES, signal.SIGTERM)
    roll_back_machines(mesh, [4], "latest")
    mesh.start_nodes(NODES)
    time.sleep(3)
    restore = mesh.run_command("restore", "--all", "--timeout", "8s", must_succeed=False)
    print(restore.stdout, "stored proofs:", mesh.get_status(0).get("storedEvidenceCount"))
    if restore.returncode != 0:
        return f"restore --all exits with {restore.returncode}: {restore.stderr.strip().splitlines()[-1]}"


run_with_both_anchor_settings(scenario)
