#!/usr/bin/env python3
# Three releases are accepted, all machines are rolled back, and `evidence exposure --json` runs from the admin/ whose journal detects that rollback.
# Expected: it lists the releases, or sets incomplete, or fails. CONTROL=1 restarts the machines without a rollback.
from rollback_support import *


def scenario(work_directory):
    mesh, nodes, signers = Mesh(f"{work_directory}/mesh"), range(5), create_signers("eur")
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    save_machines(mesh, nodes, "backup")
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 2, signers)
    for epoch, round_number in ((1, 1), (1, 2), (2, 1)):
        mesh.require_verdict(0, sign_certificate("eur", epoch, round_number, "first", signers[:7]), ACCEPT)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    if IS_CONTROL:
        mesh.start_until_ready(nodes)
    else:
        roll_back_machines(mesh, nodes, "backup")
        start_after_rollback(mesh, nodes)
    result = mesh.run_command("evidence", "exposure", "--signer", signers[0].id, "--json", "--timeout", "5s", must_succeed=IS_CONTROL)
    print(f"exit status {result.returncode}: {result.stderr}")
    if result.returncode == 0 and not (exposure := json.loads(result.stdout))["incomplete"] and len(exposure["releases"]) < 3:
        return f"exposure lists {len(exposure['releases'])} of 3 releases with incomplete=false and exit status 0"


run_with_both_anchor_settings(scenario)
