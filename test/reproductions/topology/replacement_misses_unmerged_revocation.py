#!/usr/bin/env python3
# An older backup of admin/ replaces node-3, whose new machine is lost before a merge. The current admin/ then replaces node-2.
# Expected: the new node-2 rejects the first key of node-3, as its peers do. CONTROL=1 merges the books in time.
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    backup = f"{work_directory}/backup"
    replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    revoked_context = mesh.load_tls_context(f"{mesh.directory}/nodes/node-3")
    mesh.stop_nodes([4])
    mesh.run_command("topology", "replace", "node-4")
    mesh.start_until_ready([4])
    mesh.stop_nodes(NODES)
    run_in_directory(backup, "topology", "replace", "node-3", "--without-quorum")
    replace_tree(f"{backup}/nodes/node-3", f"{mesh.directory}/nodes/node-3")
    mesh.start_until_ready(NODES)
    require_condition(lambda: "nodeId" not in mesh.call_method(0, "GetStatus", {}, tls_context=revoked_context), "the revocation at node-0")
    if IS_CONTROL:
        mesh.run_command("topology", "activate")
    mesh.stop_nodes([2, 3])
    shutil.rmtree(f"{mesh.directory}/nodes/node-3")
    mesh.run_command("topology", "replace", "node-2", "--yes")
    mesh.start_until_ready([2])
    if "nodeId" in mesh.call_method(2, "GetStatus", {}, tls_context=revoked_context):
        return "node-2 admits the first key of node-3"


run_scenario(run_test)
