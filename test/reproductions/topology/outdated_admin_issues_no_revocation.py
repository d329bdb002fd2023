#!/usr/bin/env python3
# node-4 is replaced. An older backup of admin/, without client/, issues an identity.
# Expected: its revoked-nodes.json names node-4. CONTROL=1 uses a current backup.
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    backup, path = f"{work_directory}/backup", f"{work_directory}/bank/revoked-nodes.json"
    replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    mesh.stop_nodes([4])
    mesh.run_command("topology", "replace", "node-4")
    if IS_CONTROL:
        replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    subprocess.run([QCMESH, "identity", "issue", "bank/payments", "--output", os.path.dirname(path), "--directory", backup], check=True, capture_output=True)
    if not os.path.exists(path) or "node-4" not in open(path).read():
        return "revoked-nodes.json lacks node-4"


run_scenario(run_test)
