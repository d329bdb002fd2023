#!/usr/bin/env python3
# node-4 is revoked. While no node runs, a copy of admin/ from before that replaces node-3, and the replacement starts.
# Expected: it rejects the key of node-4. CONTROL=1 uses the current admin/.
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin")
    revoked_context = mesh.load_tls_context(f"{mesh.directory}/nodes/node-4")
    mesh.run_command("identity", "revoke", "node-4", "--force")
    mesh.stop_nodes(NODES, signal.SIGTERM)
    if not IS_CONTROL:
        replace_tree(f"{work_directory}/admin", f"{mesh.directory}/admin")
    shutil.rmtree(f"{mesh.directory}/nodes")  # They are on their hosts.
    mesh.run_command("topology", "replace", "node-3", "--without-quorum")
    mesh.start_nodes([3])
    require_condition(lambda: "nodeId" in mesh.get_status(3), "node-3")
    if "nodeId" in mesh.call_method(3, "GetStatus", {}, tls_context=revoked_context):
        return "the replacement admits the revoked key of node-4"


run_scenario(run_test)
