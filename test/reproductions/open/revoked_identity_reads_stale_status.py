#!/usr/bin/env python3
# An administrator is revoked while node-4 is stopped. node-4 then starts without peer links.
# Expected: that identity cannot read the node's status. CONTROL=1 lets the node recover first.
from scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory, use_proxy=True)
    mesh.run_command("identity", "issue", "administrator/former", "--output", f"{work_directory}/former")
    mesh.stop_nodes([4], signal.SIGTERM)
    mesh.run_command("identity", "revoke", "administrator/former")
    mesh.isolate_nodes([] if IS_CONTROL else [4])
    mesh.start_nodes([4])
    require_condition(lambda: mesh.get_status(4).get("ready" if IS_CONTROL else "nodeId"), "node-4")
    if "nodeId" in mesh.call_method(4, "GetStatus", {}, tls_context=mesh.load_tls_context(f"{work_directory}/former")):
        return "a node that is not ready gives its status to a revoked administrator"


run_scenario(run_test)
