#!/usr/bin/env python3
# A thief's revocation of node-4 reaches only node-0 and node-1, which are stopped during the rotation and get its address book as a file.
# Expected: a second rotation with --reinstate succeeds and all nodes become ready.
# CONTROL=1 restarts node-0 and node-1 afterwards.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, operator, thief = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/operator", f"{work_directory}/thief"
    mesh.run_command("authority", "enroll", *key_arguments)
    for copy in (operator, thief):
        replace_tree(f"{mesh.directory}/admin", f"{copy}/admin")
    mesh.stop_nodes([2, 3, 4])
    revoke_without_quorum(thief, 4)
    mesh.stop_nodes([0, 1])
    mesh.start_nodes([2, 3, 4])
    wait_for_answers(mesh, [2, 3, 4])
    run_verbose(operator, "authority", "rotate", *key_arguments, "--yes", "--timeout", "2s")
    copy_book(mesh, operator, [0, 1])
    mesh.start_nodes([0, 1])
    wait_for_answers(mesh, [0, 1])
    time.sleep(3)
    result = run_verbose(operator, "authority", "rotate", *key_arguments, "--reinstate", "node-4", "--timeout", "8s")
    if IS_CONTROL:
        mesh.stop_nodes([0, 1])
        mesh.start_nodes([0, 1])
    if not mesh.is_declared:
        run_verbose(operator, "resume", "--yes")
    if not mesh.wait_until_ready(NODES, 30):
        describe_nodes(mesh, NODES)
        return f"the rotation exited {result.returncode}, and the nodes do not become ready although none reports a revocation"


run_with_both_anchor_settings(run_test)
