#!/usr/bin/env python3
# An older backup of admin/ replaces node-3 while no node runs. Every node meets the new machine, and stores the revocation. That machine then stops,
# and the current admin/ runs `authority enroll`. The nodes restart in turn.
# Expected: the first key of node-3 stays revoked, as after `authority rotate`. CONTROL=1 omits the enrollment.
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    backup, others = f"{work_directory}/backup", [0, 1, 2, 4]
    replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    mesh.stop_nodes([4])
    mesh.run_command("topology", "replace", "node-4")
    mesh.start_until_ready([4])
    mesh.stop_nodes(NODES)
    replace_tree(f"{mesh.directory}/nodes/node-3", f"{work_directory}/revoked")
    run_in_directory(backup, "topology", "replace", "node-3", "--without-quorum")
    replace_tree(f"{backup}/nodes/node-3", f"{mesh.directory}/nodes/node-3")
    mesh.start_until_ready(NODES)
    require_condition(lambda: all("node-3" in str(mesh.get_status(node).get("keyRevocations")) for node in others), "the revocation at every node")
    mesh.stop_nodes([3])
    shutil.rmtree(f"{mesh.directory}/nodes/node-3")
    if not IS_CONTROL:
        result = mesh.run_command("authority", "enroll", "--recovery-key", f"{work_directory}/recovery.pem", must_succeed=False)
        print(result.returncode, result.stdout, result.stderr)
    for node in others:
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.start_until_ready([node])
    replace_tree(f"{work_directory}/revoked", f"{mesh.directory}/nodes/node-3")
    mesh.start_nodes([3])
    is_ready = wait_until(lambda: mesh.get_exit_statuses() or mesh.get_status(3).get("ready"), 25) and not mesh.get_exit_statuses()
    print(mesh.get_exit_statuses(), mesh.get_status(0).get("keyRevocations"), mesh.get_status(3).get("waitingFor"))
    if "nodeId" in mesh.call_method(0, "GetStatus", {}, tls_context=mesh.load_tls_context(f"{work_directory}/revoked")):
        return f"node-0 admits the replaced key of node-3; that machine is ready: {is_ready}"


run_scenario(run_test)
