#!/usr/bin/env python3
# A node is replaced while none runs, all nodes get an anchorDirectory, and the group accepts a release. Later the operator removes that setting from all nodes.
# Expected: after each change the group needs only `resume`, and it keeps the acceptance. CONTROL=1 omits the replacement.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    if not IS_CONTROL:
        mesh.run_command("topology", "replace", "node-4", "--without-quorum", "--yes")
    set_anchor_directory(mesh, NODES, f"{work_directory}/anchor-volume")
    mesh.start_with_resume(NODES)
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES)
    set_anchor_directory(mesh, NODES, None)
    mesh.start_with_resume(NODES)
    return check_refusal(mesh, signers, node=4)


run_with_both_anchor_settings(run_test)
