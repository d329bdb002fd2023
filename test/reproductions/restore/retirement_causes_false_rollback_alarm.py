#!/usr/bin/env python3
# A second copy of admin/ is in use, and the first copy retires group 1. data/ is then rolled back, and the first copy runs `restore --all`.
# Expected: the second copy's next registry change succeeds, as every group was restored. CONTROL=1 omits the retirement.
from storage.anchor_support import *


def check_second_copy(work_directory):
    mesh, nodes = Mesh(f"{work_directory}/mesh", 10), range(10)
    mesh.start_until_ready(nodes)
    mesh.run_command("topology", "drain", 1, "--yes")
    mesh.register_committee("eur", 1, create_signers("eur"))
    shutil.copytree(f"{mesh.directory}/admin", f"{work_directory}/copy/admin")

    def run_in_copy(*arguments, input_text=None):
        result = subprocess.run([QCMESH, *arguments, "--directory", f"{work_directory}/copy"], input=input_text, text=True, capture_output=True)
        print("second copy:", arguments, "exit status", result.returncode, result.stdout[-200:], result.stderr)
        return result.returncode
    if os.environ.get("CONTROL") != "1":
        mesh.run_command("topology", "retire", 1)
        mesh.stop_nodes(range(5, 10))
        nodes = range(5)
    mesh.create_snapshot(nodes, "backup")
    if run_in_copy("registry", "apply", "-", input_text=json.dumps({"committee": {"name": "eur", "epoch": 2, "threshold": 1, "members": ["eur/signer-0"]}})):
        raise RuntimeError("setup: the second copy cannot apply a file")
    time.sleep(0.5)
    mesh.stop_nodes(nodes)
    mesh.restore_snapshot(nodes, "backup")
    mesh.start_nodes(nodes)
    if not wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in nodes), 30):
        raise RuntimeError("setup: the mesh does not wait for a restore")
    run_restore_with_confirmation(mesh, "--all")
    run_in_copy("status")
    if run_in_copy("registry", "apply", "-", input_text='{"lineage": {"id": "second"}}'):
        return "after `restore --all`, the second copy reports a rollback and demands another `restore --all`"


run_scenario(check_second_copy)
