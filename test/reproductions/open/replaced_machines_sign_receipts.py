#!/usr/bin/env python3
# Every node is replaced, which revokes its key, and a release is accepted. The old machines then run at their addresses instead of the new ones.
# Expected: no JSON client or new Go client takes their verdict, and their receipt is invalid. CONTROL=1 restarts the new machines.
from scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "machines")
    for node in NODES:
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.run_command("topology", "replace", f"node-{node}", "--yes")
        mesh.start_until_ready([node])
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    if not IS_CONTROL:
        roll_back_machines(mesh, NODES, "machines")
    mesh.start_until_ready(NODES)
    if violation := check_second_digest(mesh, signers):
        receipt_path = f"{work_directory}/receipt.json"
        mesh.run_command("verify", "-", "--receipt", receipt_path, input_text=json.dumps(sign_second_digest(signers)), must_succeed=False)
        result = mesh.run_command("receipt", "verify", receipt_path, "--ca", f"{mesh.directory}/admin/ca.pem", must_succeed=False)
        return f"with revoked keys, {violation}; `receipt verify` exits {result.returncode} for the second"


run_scenario(run_test)
