#!/usr/bin/env python3
"""Trigger: group 1 loses its disks and is restored. Later, retention exports and prunes the restored epoch, and one of its signers is revoked.
Expected: `evidence exposure` exits 3, because releases that the restore lost are in no export. Exit status 4 says that the exports have all the others.
CONTROL=1 omits the loss and the restore.
"""
import glob, json, os, signal
from harness import ACCEPT, Mesh, create_signers, run_scenario, sign_certificate

IS_CONTROL = os.environ.get("CONTROL") == "1"
ROUNDS, SECOND_GROUP = range(1, 21), range(6, 12)


def reconcile_after_retention(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 12, 6), create_signers("bank")
    mesh.start_until_ready(range(12))
    mesh.register_committee("eur", 1, signers)
    for round_number in ROUNDS:
        mesh.require_verdict(0, sign_certificate("eur", 1, round_number, "release", signers[:7]), ACCEPT)
    if not IS_CONTROL:
        mesh.stop_nodes(SECOND_GROUP, signal.SIGTERM)
        for node in SECOND_GROUP:
            mesh.replace_data(node, None)
        mesh.start_nodes(SECOND_GROUP)
        mesh.wait_until_held(SECOND_GROUP)
        mesh.run_command("restore", "--group", 1)
    mesh.register_committee("eur", 2, signers)
    mesh.run_command("registry", "prune", "--older-than", "0", "--export-directory", f"{work_directory}/exports")
    mesh.apply_registry([{"revoke": {"signer": signers[0].id}}])
    result = mesh.run_command("evidence", "exposure", "--all", must_succeed=False)
    print(result.stdout + result.stderr)
    exported = {int(json.loads(line)["round"]) for path in glob.glob(f"{work_directory}/exports/*") for line in open(path)}
    if result.returncode != 3 and (missing := set(ROUNDS) - exported):
        return f"expected exit status 3, because {len(missing)} of {len(ROUNDS)} accepted releases are in no export, but got {result.returncode}: {result.stdout.splitlines()[-1]}"


run_scenario(reconcile_after_retention)
