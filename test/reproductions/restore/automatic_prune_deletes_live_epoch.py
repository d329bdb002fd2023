#!/usr/bin/env python3
"""No command prunes an epoch that was never pruned, unless the operator asks for it.

Group 1 is drained and retired. The machines and admin/ return to earlier images, and are restored without the backup, so the successor epoch
uses both groups and accepts releases. Later, all nodes lose power, and the operator follows the disaster steps: `backup import`, `restore --all`
and `registry apply` of the successors. Group 0 has lost no record, so its releases must stay listed.
With RETURNS_ADMIN=1 nothing is imported: the admin/ of the retirement has returned, and runs the second restore.
CONTROL=1 retires no group before the rollback.
"""
from late_import_support import *

NODES, ROUNDS = range(12), range(1, 13)


def list_rounds(mesh, epoch):
    lines = mesh.run_command("acceptances", "--since", "2020-01-01T00:00:00Z", must_succeed=False).stdout.splitlines()
    return sorted(int(line["round"]) for line in map(json.loads, lines) if int(line["epoch"]) == epoch)


def run_test(work_directory):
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
    shutil.copytree(f"{mesh.directory}/admin", f"{work_directory}/admin")

    revert_to_image(mesh, NODES)
    mesh.run_command("restore", "--all")
    epoch = apply_successors(mesh)["eur"]
    for number in ROUNDS:
        mesh.require_verdict(0, sign_certificate("eur", epoch, number, "release", signers), ACCEPT)
    mesh.run_command("backup", "create", backup)

    mesh.stop_nodes(NODES)
    if os.environ.get("RETURNS_ADMIN"):
        shutil.rmtree(f"{mesh.directory}/admin")
        shutil.move(f"{work_directory}/admin", f"{mesh.directory}/admin")
    else:
        import_backup(mesh, backup)
    mesh.start_nodes(NODES)
    mesh.wait_until_held(range(6))
    if run_printed_command(mesh, "restore", "--all", "--confirm-log", ",".join(f"node-{node}" for node in range(6))).returncode != 0:
        raise RuntimeError("setup: the second restore has failed")
    rounds_before = list_rounds(mesh, epoch)
    run_printed_command(mesh, "registry", "apply", f"{mesh.directory}/admin/successor-epochs.jsonl")
    if not rounds_before:
        raise RuntimeError("setup: no release is listed after the restore")
    if (rounds_after := list_rounds(mesh, epoch)) != rounds_before:
        response = mesh.decide_certificate(0, sign_certificate("eur", epoch, rounds_before[0], "release", signers))
        return f"expected `registry apply` of the successors to keep the releases {rounds_before}; the mesh lists {rounds_after}, and one of them gets {describe_response(response)}"


run_scenario(run_test)
