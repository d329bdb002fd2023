#!/usr/bin/env python3
# A copy of admin/ with the stolen authority key revokes node-0 to node-2. The rotation names them in --reinstate, and no other node.
# Expected: node-3 and node-4, which answer and were never revoked, are not left without a key. CONTROL=1 revokes two nodes.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    key_arguments, copy = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/copy"
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{copy}/admin")
    revoked = range(2 if IS_CONTROL else 3)
    for node in revoked:
        run_verbose(copy, "identity", "revoke", f"node-{node}", "--force", "--yes")
    mesh.stop_nodes(revoked)
    result = mesh.run_command("authority", "rotate", *key_arguments, "--discard-address-book", "--timeout", "3s", "--without-quorum",
                              "--reinstate", ",".join(f"node-{node}" for node in revoked), must_succeed=False)
    print(result.returncode, result.stderr[:300], "...", result.stderr[-300:])
    if "[node-3 node-4] get no new key" in result.stderr:  # The command asks, and the operator adds them.
        mesh.run_command("authority", "rotate", *key_arguments, "--discard-address-book", "--yes", "--timeout", "3s", "--without-quorum",
                         "--reinstate", ",".join(f"node-{node}" for node in NODES), must_succeed=False)
    time.sleep(2)
    mesh.stop_nodes(NODES)
    mesh.start_nodes(NODES)
    is_ready = mesh.wait_until_ready(NODES, 10)
    if not is_ready:
        return f"the group is not ready; exit statuses {mesh.get_exit_statuses()}"


run_scenario(run_test)
