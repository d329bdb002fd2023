#!/usr/bin/env python3
# client/revoked-nodes.json is empty, as after a failed copy. Group 0 is down, and node-9 is revoked.
# Expected (docs/operations.md): the revocation stops the node, although it is unconfirmed, and the command writes that file again. CONTROL=1 leaves the file whole.
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory, 10)
    mesh.stop_nodes([8])
    mesh.run_command("topology", "replace", "node-8")
    mesh.start_until_ready([8])
    if not IS_CONTROL:
        open(f"{mesh.directory}/client/revoked-nodes.json", "w").close()
    mesh.stop_nodes(NODES)
    results = [mesh.run_command(*arguments, must_succeed=False) for arguments in
               (["identity", "revoke", "node-9", "--force", "--without-quorum"], ["identity", "issue", "bank/payments", "--output", f"{work_directory}/bank"])]
    time.sleep(2)
    print([(result.returncode, result.stderr[-200:]) for result in results], mesh.get_exit_statuses())
    if "is not confirmed" not in results[0].stderr or results[1].returncode or mesh.get_exit_statuses().get(9) != 78:
        return f"revoke and issue exit {[result.returncode for result in results]}; node-9 has exit status {mesh.get_exit_statuses().get(9)}"


run_scenario(run_test)
