#!/usr/bin/env python3
# A copy of admin/ that lacks one revocation replaces two nodes while none runs. On the running mesh it then replaces node-6.
# Expected: that command fails, or the old key of node-6 stops working. CONTROL=1 uses a current copy.
from harness import *


def check_replacement_revokes(work_directory):
    mesh, nodes, copy_directory = Mesh(f"{work_directory}/mesh", 10), range(10), f"{work_directory}/copy"

    def replace_from_copy(node):
        return subprocess.run([QCMESH, "topology", "replace", f"node-{node}", "--without-quorum", "--adopt", ",".join(f"node-{other}" for other in nodes), "--directory", copy_directory], text=True, capture_output=True)

    mesh.start_until_ready(nodes)
    shutil.copytree(f"{mesh.directory}/admin", f"{copy_directory}/admin")
    if not os.environ.get("CONTROL"):
        mesh.stop_nodes([4])
        mesh.run_command("topology", "replace", "node-4")
        mesh.start_until_ready([4])
    mesh.stop_nodes(nodes)
    for node in (3, 8):
        replace_from_copy(node).check_returncode()
        shutil.rmtree(f"{mesh.directory}/nodes/node-{node}")
        shutil.copytree(f"{copy_directory}/nodes/node-{node}", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_until_ready(nodes)
    mesh.stop_nodes([6])
    result = replace_from_copy(6)
    print("exit status", result.returncode, "stderr", repr(result.stderr))
    mesh.start_nodes([6])
    if result.returncode == 0 and mesh.wait_until_ready([6], 10):
        return "`topology replace node-6` exited 0, and the old machine is a ready owner"


run_scenario(check_replacement_revokes)
