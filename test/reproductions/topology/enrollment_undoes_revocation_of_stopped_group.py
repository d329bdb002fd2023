#!/usr/bin/env python3
# node-14 is replaced, which fails while only its group runs, and succeeds with a majority of group 0. Group 2 then stops, groups 0 and 1 start,
# and a backup of admin/ from before the revocation runs `authority enroll`. Then group 2 starts.
# Expected: the key stays revoked. CONTROL=1 starts group 2 before the enrollment.
from topology.revoke_support import *


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", 15)
    mesh.start_until_ready(range(15))
    # The administrator's machine has no directory of a node.
    for name in ("current", "backup"):
        replace_tree(f"{mesh.directory}/admin", f"{work_directory}/{name}/admin")
    mesh.stop_nodes([*range(10), 14])
    if run_verbose(f"{work_directory}/current", "topology", "replace", "node-14", "--yes", "--timeout", "2s").returncode == 0:
        return "the replacement succeeded without group 0"
    mesh.start_nodes(range(3))
    run_in_directory(f"{work_directory}/current", "topology", "replace", "node-14", "--yes")
    mesh.stop_nodes(range(3))
    replace_tree(f"{mesh.directory}/nodes/node-14", f"{work_directory}/revoked")
    replace_tree(f"{work_directory}/current/nodes/node-14", f"{mesh.directory}/nodes/node-14")
    mesh.start_nodes([14])
    require_condition(lambda: all("node-14" in str(mesh.get_status(node).get("keyRevocations")) for node in range(10, 15)), "the revocation in group 2")
    time.sleep(1)
    mesh.stop_nodes(range(10, 15), signal.SIGTERM)
    mesh.start_nodes(range(15 if IS_CONTROL else 10))
    require_condition(lambda: all(mesh.get_status(node).get("ready") for node in NODES), "group 0")
    result = subprocess.run([QCMESH, "authority", "enroll", "--yes", "--adopt", "node-14", "--recovery-key", f"{mesh.directory}/recovery-key.pem", "--directory", f"{work_directory}/backup"], text=True, capture_output=True)
    print(result.returncode, result.stdout[:300], result.stderr[:300])
    result.check_returncode()
    if not IS_CONTROL:
        mesh.start_nodes(range(10, 15))
    require_condition(lambda: all(mesh.get_status(node).get("ready") for node in range(15)), "all groups")
    time.sleep(2)
    print("revocations:", [mesh.get_status(node).get("keyRevocations") for node in (0, 10)])
    mesh.stop_nodes([14], signal.SIGTERM)
    for node in range(10, 14):
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.start_until_ready([node])
    replace_tree(f"{work_directory}/revoked", f"{mesh.directory}/nodes/node-14")
    mesh.start_nodes([14])
    if wait_until(lambda: mesh.get_exit_statuses() or mesh.get_status(14).get("ready"), 20) and not mesh.get_exit_statuses():
        return "node-14 is ready with its revoked key"
    print(mesh.get_exit_statuses(), mesh.get_status(14).get("waitingFor"))


run_scenario(run_test)
