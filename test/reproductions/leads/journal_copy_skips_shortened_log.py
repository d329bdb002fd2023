#!/usr/bin/env python3
# Another copy of admin/ restores the mesh, which shortens the log, and registers epoch 3. This copy runs `status` and `evidence export`; all machines are rolled back again.
# Expected: those commands copy the update or warn, so epoch 3 is not reopened. CONTROL=1 omits the evidence that makes the first log the longer one.
from rollback_support import *


def scenario(work_directory):
    mesh, nodes, signers, other_directory = Mesh(f"{work_directory}/mesh"), range(5), create_signers("eur"), f"{work_directory}/other"
    evidence_path = f"{work_directory}/evidence.json"
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    mesh.register_committee("usd", 1, usd_signers := create_signers("usd"))
    mesh.stop_nodes(nodes, signal.SIGTERM)
    save_machines(mesh, nodes, "backup")
    mesh.start_until_ready(nodes)
    for signer in [] if IS_CONTROL else usd_signers:  # Each equivocation takes two log entries; a restore imports all proofs together.
        for text in ("first", "second"):
            mesh.require_verdict(0, sign_certificate("usd", 1, 1, text, [signer]), REFUSE)
    mesh.register_committee("eur", 2, signers)
    mesh.run_command("evidence", "export", "--output", evidence_path)

    def roll_back_mesh():
        print("log size before the rollback:", mesh.get_status(0)["checkpoint"]["size"])
        mesh.stop_nodes(nodes)
        roll_back_machines(mesh, nodes, "backup")
        start_after_rollback(mesh, nodes)

    replace_tree(f"{mesh.directory}/admin", f"{other_directory}/admin")
    roll_back_mesh()
    run_in_directory(other_directory, "restore", "--all", "--evidence", evidence_path)
    line = build_epoch_line("eur", 3, signers)
    run_in_directory(other_directory, "registry", "apply", "--yes", "--assume-unused-epochs", "-", lines=[line])
    mesh.require_verdict(0, sign_certificate("eur", 3, 1, "first", signers[:7]), ACCEPT)
    for arguments in (["status"], ["evidence", "export", "--output", evidence_path]):
        if "journal" in mesh.run_command(*arguments).stderr:
            return None
    roll_back_mesh()
    print(mesh.run_command("restore", "--all", "--evidence", evidence_path).stdout)
    mesh.apply_registry([line], must_succeed=False)
    second = mesh.decide_certificate(0, sign_certificate("eur", 3, 1, "second", signers[:7]))
    print("second digest:", describe_response(second))
    if second.get("verdict") == ACCEPT:
        return "`status` and `evidence export` on a healthy mesh copied no update and did not warn, and the reopened epoch 3 accepted a second digest"


run_with_both_anchor_settings(scenario)
