#!/usr/bin/env python3
"""A late `backup import` and the steps that it prints retire no group that has unpruned epochs.
Group 1 is drained and retired. The machines and admin/ return to earlier images, and are restored while the backup is not at hand,
so the successor epoch uses both groups. The operator imports the backup later, and runs the command that it names.
CONTROL=1 retires no group before the rollback.
"""
from late_import_support import *

NODES, ROUNDS = range(12), range(1, 13)


def run_late_import(work_directory):
    mesh, backup, signers = Mesh(f"{work_directory}/mesh", 12, 6, is_declared=False), f"{work_directory}/backup", create_signers("bank")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    save_image(mesh, NODES)
    mesh.run_command("topology", "drain", 1, "--yes")
    mesh.register_committee("eur", 2, signers)
    mesh.apply_registry([{"seal": {"committee": "eur", "epoch": 1}}, {"prune": {"committee": "eur", "epoch": 1}}])
    if not IS_CONTROL:
        mesh.run_command("topology", "retire", 1)
    mesh.run_command("backup", "create", backup)

    revert_to_image(mesh, NODES)
    mesh.run_command("restore", "--all")
    epoch = apply_successors(mesh)["eur"]
    certificates = [sign_certificate("eur", epoch, number, "release", signers) for number in ROUNDS]
    for certificate in certificates:
        mesh.require_verdict(0, certificate, ACCEPT)
    mesh.run_command("backup", "create", backup)

    if "qcmesh topology activate" in import_backup(mesh, backup).stdout:
        if run_printed_command(mesh, "topology", "activate").returncode == 0:
            wait_until(lambda: len(mesh.get_exit_statuses()) == 6, 10)
    responses = [mesh.decide_certificate(0, certificate, 3) for certificate in certificates]
    if undecided := [response for response in responses if response.get("verdict") != ACCEPT]:
        status = run_printed_command(mesh, "status")
        return (f"expected {len(ROUNDS)} accepted keys of the open epoch to stay accepted, but {len(undecided)} get {describe_response(undecided[0])[:31]}; "
                f"the nodes' exit statuses are {mesh.get_exit_statuses()}, and `status` exits {status.returncode}")


run_scenario(run_late_import)
